package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.Client.encode;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.LedgerClient;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads with {@code version=V}. */
class EarlierVersionsTest extends OnSmallCluster {
  private static final String QUADS = "application/n-quads";
  private static final String VALUES = target("SELECT ?o { <urn:s> <urn:p> ?o } ORDER BY ?o");
  private static final List<String> READS =
      List.of(
          VALUES,
          target("SELECT ?g { GRAPH ?g {} }"),
          target("SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p"),
          target("SELECT * FROM <http://doc/1> { ?s ?p ?o }"),
          "/sparql?format=nt&query=" + encode("DESCRIBE <urn:s>"),
          "/data?format=nt&graph=http://doc/1",
          "/data?only-store=b");

  private static String target(String query) {
    return "/sparql?format=csv&query=" + encode(query);
  }

  private static String version(Client.Reply reply) {
    return reply.ok().header("Hindsight-Version");
  }

  private static List<String> answers(Client gateway, String more) {
    return READS.stream()
        .map(read -> gateway.get(read + more))
        .map(reply -> reply.status() + " " + reply.body().lines().sorted().toList())
        .toList();
  }

  private static String set(Client gateway, String store, int value) {
    return version(
        gateway.send(
            "PUT", "/data?store=" + store, "text/turtle", "<urn:s> <urn:p> " + value + " ."));
  }

  private static List<String> values(Client.Reply reply) {
    return reply.ok().body().lines().skip(1).toList();
  }

  @Test
  void eachVersionAnswersAsItDidWhateverCameAfter(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client writer = own.gateway();
      Client idle = own.gateway();
      LedgerClient ledger = own.ledger();
      String document = "<urn:s> <urn:p> <urn:%s> <http://doc/1> .";
      List<Runnable> writes =
          List.of(
              () -> set(writer, "a", 1),
              () -> writer.send("POST", "/claim?store=b&prefix=http://doc/").ok(),
              () -> writer.send("POST", "/load?store=b", QUADS, document.formatted("first")).ok(),
              () -> set(writer, "a", 2),
              () -> writer.send("POST", "/load?store=a", QUADS, numbered(3000)).ok(),
              () -> ledger.amend(new LayoutChange.SplitShard(0)).join(),
              () ->
                  writer
                      .send(
                          "POST", "/load?store=b&replace=true", QUADS, "<urn:s> <urn:q> <urn:o> .")
                      .ok(),
              () -> writer.send("POST", "/load?store=a", QUADS, document.formatted("moved")).ok(),
              () -> ledger.amend(new LayoutChange.AddStore("c", List.of(List.of("a")))).join(),
              () -> set(writer, "c", 3),
              () -> writer.update("DROP ALL").ok());
      Map<String, List<String>> seen = new LinkedHashMap<>();
      for (Runnable write : writes) {
        write.run();
        seen.put(version(writer.get(VALUES)), answers(writer, ""));
      }
      seen.forEach(
          (version, then) -> {
            for (String more : List.of("", "", "", "&cache=off", "&cache=off&copies=off")) {
              assertEquals(then, answers(writer, "&version=" + version + more), version + more);
            }
            assertEquals(then, answers(idle, "&version=" + version), version);
            assertEquals(version, version(idle.get(VALUES + "&version=" + version)));
            assertEquals(List.of(), values(writer.get(VALUES)));
          });
    }
  }

  @Test
  void aCopyAndTheCacheServeAnEarlierVersion() {
    set(client, "a", 1);
    SmallCluster.await(
        () -> client.get(VALUES + "&cache=off").header("Hindsight-Served").equals("copy"));
    String then = VALUES + "&version=" + version(client.get(VALUES));
    set(client, "a", 2);
    for (String source : List.of("copy", "cache")) {
      SmallCluster.await(
          () -> {
            Client.Reply reply = client.get(then + (source.equals("copy") ? "&cache=off" : ""));
            assertEquals(List.of("1"), values(reply));
            return reply.header("Hindsight-Served").equals(source);
          });
    }
    assertEquals(List.of("2"), values(client.get(VALUES)));
  }

  @Test
  void rightsAreTodaysAndAGatewayNeedNotHaveHeardOfTheVersion() {
    set(client, "a", 1);
    String then = VALUES + "&version=" + set(client, "b", 2);
    set(client, "b", 3);
    Client guarded = cluster.gateway("root", List.of(), List.of());
    Client root = guarded.token("root");
    String order = "{\"name\": \"ann\", \"read\": [\"b\"]}";
    Client ann = guarded.token(root.issue(order));
    for (int round = 0; round < 3; round++) {
      assertEquals(List.of("1", "2"), values(root.get(then)));
      assertEquals(List.of("2"), values(ann.get(then)));
    }
    assertEquals(403, ann.get(then + "&store=a").status());
    assertEquals(403, ann.get(then + "&store=none").status());
    String allowed = VALUES + "&version=" + version(ann.get(VALUES));
    root.send("DELETE", "/tokens/ann").ok();
    assertEquals(401, ann.get(allowed).status());
  }

  @Test
  void aVersionThatNoReplicaHasIsGone(@TempDir Path folder) throws Exception {
    String then;
    try (SmallCluster first = new SmallCluster(folder)) {
      Client gateway = first.gateway();
      then = "&version=" + set(gateway, "b", 1);
      set(gateway, "b", 2);
      gateway.send("POST", "/load?store=b", QUADS, numbered(3000)).ok();
    }
    try (SmallCluster again = new SmallCluster(folder)) {
      Client gateway = again.gateway();
      assertEquals("503 VERSION_GONE", gateway.get(VALUES + then).problem());
      assertEquals("503 VERSION_GONE", gateway.get("/data?store=b" + then).problem());
      String beforeDrop = "&version=" + version(gateway.get(VALUES));
      again.ledger().amend(new LayoutChange.DropStore("b")).join();
      assertEquals("503 VERSION_GONE", gateway.get(VALUES + beforeDrop).problem());
    }
  }
}
