package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Named queries travel with backups, to restored clusters and to standbys. */
class NamedQueriesInBackupsTest extends OnTwoClusters {
  private void put(Client at, String name, String text) throws IOException {
    assertEquals(
        0, run(at, "api", "put", name, Files.writeString(folder.resolve("query.rq"), text)));
  }

  private static String text(Client at, String name) {
    return at.get("/api/" + name + "/text").body();
  }

  @Test
  void aRestoreBringsThoseThatTheClusterLacksWithTheirOwners() throws IOException {
    write(primary, 1).ok();
    save();
    put(primary, "both", "ASK {} # old");
    NamedQueriesTest.put(primary, "owned?owner=token:ann", "ASK { ?s ?p $o }").ok();
    save();
    put(other, "both", "ASK {} # new");
    assertEquals(0, run(other, "restore", saved));
    assertEquals("ASK {} # new", text(other, "both"));
    assertTrue(other.get("/api/owned?o=1").json().get("boolean").asBoolean());
    assertEquals(
        "token:ann", other.get("/api").json().at("/paths/~1api~1owned/get/x-owner").asText());
    assertEquals(0, run(other, "api", "list", "--format=text"));
    assertEquals(0, run(other, "api", "stats", "--format=text"));
  }

  @Test
  void aStandbyFollowsThem() throws IOException {
    write(primary, 1).ok();
    put(primary, "kept", "ASK {} # 1");
    put(primary, "removed", "ASK {}");
    save();
    follow(other, "restore");
    SmallCluster.await(() -> text(other, "removed").equals("ASK {}"));
    put(primary, "kept", "ASK {} # 2");
    assertEquals(0, run(primary, "api", "remove", "removed"));
    save();
    SmallCluster.await(() -> text(other, "kept").endsWith("2"));
    assertEquals(404, other.get("/api/removed").status());
  }

  @Test
  void aKeyedChangeIsNotAppliedAgainAfterARestore() {
    write(primary, 1).ok();
    save();
    NamedQueriesTest.put(primary.with("Idempotency-Key", "put"), "panel", "ASK {} # 1").ok();
    NamedQueriesTest.put(primary, "panel", "ASK {} # 2").ok();
    save();
    assertEquals(0, run(other, "restore", saved));

    NamedQueriesTest.put(other.with("Idempotency-Key", "put"), "panel", "ASK {} # 1").ok();

    assertEquals("ASK {} # 2", text(other, "panel"));
  }

  @Test
  void theyOutliveAForcedStart() throws IOException {
    put(primary, "lasting", "ASK {}");
    first.isolate("b");
    first.waive("b");
    first.networks.heal();
    SmallCluster.await(() -> primary.get("/ready").status() == 200);
    assertEquals("ASK {}", text(primary, "lasting"));
  }
}
