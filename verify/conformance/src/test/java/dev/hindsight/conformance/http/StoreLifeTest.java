package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.cli.Main;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.RemoteLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replacing, rolling back, saving and restoring one store. */
class StoreLifeTest extends OnSmallCluster {
  private static final String QUADS =
      "<urn:s> <urn:p> <urn:o> .\n<urn:s> <urn:p> _:x <urn:named> .\n";

  private static Client.Reply replace(Client client, String target, String quads) {
    return client.send("POST", "/load?replace=true&" + target, "application/n-quads", quads);
  }

  private static int run(Client client, Object... arguments) {
    return Main.run(
        Stream.concat(Stream.of(arguments), Stream.of("--url", client.url()))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  @Test
  void filesTakeThePlaceOfAStoreOrAGraph() {
    load("a", "<urn:a> <urn:p> <urn:o> .");
    replace(client, "store=b", QUADS.replace("_:x", "<urn:x>")).ok();
    replace(client, "graph=urn:named", "<urn:new> <urn:p> <urn:o> .").ok();
    assertEquals(List.of("a,p,o,store:a", "new,p,o,named", "s,p,o,store:b"), client.quads());
    assertEquals("409 CONFLICT", replace(client, "store=a", QUADS).problem());
    assertEquals("400 BAD_DATA", replace(client, "store=b", QUADS + "bad").problem());
    assertEquals("400 BAD_REQUEST", replace(client, "store=b&delete=true", QUADS).problem());
    assertEquals("400 BAD_REQUEST", replace(client, "format=nq", QUADS).problem());
    assertEquals(3, client.quads().size());
    replace(client, "store=b", "<urn:last> <urn:p> <urn:o> .").ok();
    assertEquals(List.of("a,p,o,store:a", "last,p,o,store:b"), client.quads());
  }

  @Test
  void aFileWithNoStatementReplacesNothing(@TempDir Path folder) throws IOException {
    replace(client, "store=b", QUADS).ok();
    List<String> before = client.quads();
    for (String target : List.of("store=b", "graph=urn:named", "store=b&keep-labels=true")) {
      for (String file : List.of("", "\n# The export failed.\n")) {
        Client.Reply reply = replace(client, target, file);
        assertEquals("400 BAD_DATA", reply.problem());
        assertTrue(reply.body().contains("CLEAR"), reply.body());
      }
    }
    Path good = Files.writeString(folder.resolve("good.nt"), "<urn:s> <urn:p> <urn:new> .");
    Path bare = Files.writeString(folder.resolve("bare.ttl"), "@prefix : <urn:> .");
    assertNotEquals(0, run(client, "load", "--replace", "--store", "b", good, bare));
    assertEquals(before, client.quads());
    assertEquals(0, run(client, "load", "--store", "b", bare));
    client.send("PUT", "/data?graph=urn:named", "text/turtle", "").ok();
    assertEquals(List.of("s,p,o,store:b"), client.quads());
  }

  @Test
  void theBackupOfAnEmptyStoreIsRestored(@TempDir Path folder) {
    assertEquals(0, run(client, "backup", "--store", "b", folder));
    load("b", numbered(1));
    assertEquals(0, run(client, "restore", "--store", "b", folder));
    assertEquals(List.of(), client.quads());
  }

  @Test
  void aBadLoadIsRolledBackAfterARestartAndOtherStoresKeepTheirWrites(@TempDir Path folder)
      throws Exception {
    List<String> good;
    long bad;
    try (SmallCluster first = new SmallCluster(folder)) {
      Client own = first.gateway();
      replace(own, "store=b", QUADS + numbered(3000)).ok();
      own.update(
              "DELETE DATA { <urn:s7> <urn:p> '7' }; INSERT DATA { GRAPH <urn:named> { <urn:late> <urn:p> 1 } }")
          .ok();
      good = new ArrayList<>(own.quads());
      bad =
          replace(own, "store=b", "<urn:wrong> <urn:p> <urn:o> <urn:stray> .")
              .ok()
              .json()
              .path("version")
              .asLong();
      replace(own, "store=b", "<urn:worse> <urn:p> <urn:o> .").ok();
      own.update("INSERT DATA { <urn:later> <urn:p> <urn:o> }").ok();
    }
    try (SmallCluster again = new SmallCluster(folder)) {
      Client own = again.gateway();
      assertEquals("404 NOT_FOUND", own.send("POST", "/rollback?store=b&to=1").problem());
      assertEquals("404 NOT_FOUND", own.send("POST", "/rollback?store=b&to=999").problem());
      assertEquals(0, run(own, "rollback", "--store", "b", "--to", bad - 1));
      good.add("later,p,o,store:a");
      assertEquals(Set.copyOf(good), Set.copyOf(own.quads()));
      assertEquals(0, run(own, "rollback", "--store", "b", "--to", bad));
      assertEquals(List.of("later,p,o,store:a", "wrong,p,o,stray"), own.quads());
    }
  }

  @Test
  void oneStoreIsRestoredFromItsOwnBackupOrFromAWholeOne(@TempDir Path folder) {
    replace(client, "store=b", QUADS).ok();
    List<String> saved = new ArrayList<>(client.quads());
    load("a", "<urn:early> <urn:p> <urn:o> .");
    assertEquals(0, run(client, "backup", "--store", "b", folder.resolve("one")));
    assertEquals(0, run(client, "backup", folder.resolve("all")));
    client.update("CLEAR ALL; INSERT DATA { <urn:a> <urn:p> <urn:o> }").ok();
    saved.addFirst("a,p,o,store:a");
    for (String backup : List.of("one", "all")) {
      load("b", "<urn:junk> <urn:p> <urn:o> .");
      assertEquals(0, run(client, "restore", "--store", "b", folder.resolve(backup)));
      assertEquals(saved, client.quads());
    }
    assertNotEquals(0, run(client, "restore", "--store", "a", folder.resolve("one")));
  }

  @Test
  void aDroppedStoreIsGoneAndItsNameStartsEmpty(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder);
        LedgerClient ledger =
            RemoteLedger.connect(own.networks.start("operator"), List.of("hub"))) {
      Client gateway = own.gateway();
      replace(gateway, "store=b", QUADS).ok();
      replace(gateway, "store=a", "<urn:a> <urn:p> <urn:o> .").ok();
      assertEquals(3, gateway.quads().size());
      ledger.amend(new LayoutChange.DropStore("b")).join();
      assertEquals(List.of("a,p,o,store:a"), gateway.quads());
      assertEquals(1, gateway.get("/stores").json().path("stores").size());
      assertEquals(200, gateway.get("/ready").status());
      assertEquals(
          "400 UNKNOWN_STORE",
          gateway.update("INSERT DATA { GRAPH <urn:named> { <urn:a> <urn:p> 1 } }").problem());
      gateway.update("DELETE WHERE { ?s ?p ?o }; DROP ALL").ok();
      ledger.amend(new LayoutChange.AddStore("b", List.of(List.of("b")))).join();
      SmallCluster.await(() -> gateway.get("/ready").status() == 200);
      replace(gateway, "graph=urn:named", "<urn:new> <urn:p> <urn:o> .").ok();
      assertEquals("404 NOT_FOUND", gateway.send("POST", "/rollback?store=b&to=1").problem());
      assertEquals(List.of("new,p,o,named"), gateway.quads());
    }
  }

  @Test
  void aDroppedStoreKeepsItsPrefixesThroughDropAll(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client gateway = own.gateway();
      gateway.send("POST", "/claim?store=b&prefix=urn:patient:").ok();
      own.ledger().amend(new LayoutChange.DropStore("b")).join();
      gateway.update("DROP ALL").ok();

      assertEquals(
          "400 UNKNOWN_STORE",
          gateway.update("INSERT DATA { GRAPH <urn:patient:1> { <urn:a> <urn:p> 1 } }").problem());
    }
  }
}
