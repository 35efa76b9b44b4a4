package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Folders;
import dev.hindsight.gateway.sources.Source;
import dev.hindsight.gateway.sources.SourceOrder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running gateway, with store b in its copy and its cache, as that store is waived. */
@Timeout(240)
class OutagesTest {
  private static final String ALL = "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o";
  private static final String OF_A = "SELECT ?o FROM <urn:store:a> { ?s <urn:p> ?o }";
  private static final String NEW_GRAPH = "INSERT DATA { GRAPH <urn:new> { <urn:s> <urn:p> 3 } }";

  @TempDir Path folder;
  private SmallCluster cluster;
  private Client client;

  @BeforeEach
  void waiveB() {
    cluster = new SmallCluster(folder);
    client = cluster.gateway();
    client
        .update("INSERT DATA { <urn:s> <urn:p> 1 GRAPH <urn:store:b> { <urn:s> <urn:p> 2 } }")
        .ok();
    client.awaitCopy(ALL);
    SmallCluster.await(() -> "cache".equals(client.query(ALL).header("Hindsight-Served")));
    cluster.networks.isolate("b");
    cluster.waive("b");
    SmallCluster.await(() -> client.get("/ready?stores=any").status() == 200);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void whateverMayNeedItFailsAndNamesItUntilItIsBack() {
    for (Client.Reply reply :
        List.of(
            client.query(ALL),
            client.query("ASK { ?s <urn:in-no-summary> ?o }"),
            client.query("SELECT ?g { GRAPH ?g {} }"),
            client.query("DESCRIBE <urn:s>"),
            client.get("/explain?analyze=true&query=" + Client.encode(ALL)),
            client.get("/data?graph=urn:unknown"),
            client.get("/data?graph=urn:store:b"),
            client.send("DELETE", "/data?graph=urn:unknown"),
            client.update("DELETE DATA { <urn:s> <urn:in-no-summary> 1 }"),
            client.update("DROP SILENT GRAPH <urn:unknown>"),
            client.update("CLEAR ALL"),
            client.update(NEW_GRAPH),
            client.get("/ready"))) {
      assertEquals(503, reply.status(), reply::body);
      assertTrue(reply.body().contains("store b is unreachable: it was waived"), reply::body);
    }
    assertEquals(List.of("1"), client.rows(OF_A));
    assertTrue(client.get("/metrics").body().contains("store_out_of_service{store=\"b\"} 1"));

    cluster.networks.heal();
    SmallCluster.await(() -> client.get("/ready").status() == 200);
    client.awaitCopy(ALL);
    assertEquals(List.of("1", "2"), client.rows(ALL));
  }

  @Test
  void aTokenThatMayNotReadItIsServedAndNeverHearsItsName() {
    String order = "{\"name\": \"ann\", \"admin\": [\"a\"]}";
    Client ann = client.token(client.issue(order));
    assertEquals(List.of("1"), ann.rows(ALL));
    for (Client.Reply reply : List.of(ann.update(NEW_GRAPH), ann.get("/ready"))) {
      assertEquals(503, reply.status(), reply::body);
      assertFalse(reply.body().contains("store b"), reply::body);
    }
  }

  /** The timeline that it is salvaged from may have removed the source, and then written to it. */
  @Test
  void aSalvageEndsItsSourceAndNoOther() throws IOException {
    LedgerClient ledger = cluster.ledger();
    SourceOrder order =
        SourceOrder.read("{\"dump\": \"http://source.invalid/all.nt\"}".getBytes(UTF_8));
    for (String store : List.of("a", "b")) {
      ledger.amend(Source.ordered(store, order, null, "none").asSetting()).join();
    }
    fenceB(ledger);

    WriteId id = new WriteId(ledger.snapshot().join().version(), 1, 0);
    ledger.submit(new Command.Salvage(id, 1, List.of(), true)).join();

    assertEquals(List.of("a"), client.get("/sources").ok().json().findValuesAsText("store"));
  }

  private void fenceB(LedgerClient ledger) throws IOException {
    cluster.stopReplica("b");
    Folders.delete(folder.resolve("b"));
    cluster.networks.heal();
    cluster.startReplica("b");
    SmallCluster.await(() -> ledger.snapshot().join().outages().equals(new Outages(0, 0b10)));
  }

  @Test
  void onceItIsFencedOnlyTheLoadOfASalvageReplacesIt() throws IOException {
    LedgerClient ledger = cluster.ledger();
    fenceB(ledger);
    Supplier<Client.Reply> load =
        () ->
            client.send(
                "POST",
                "/load?store=b&replace=true&timeout=5",
                "text/turtle",
                "<urn:s> <urn:p> 4 .");
    assertNotEquals(200, load.get().status());

    WriteId id = new WriteId(ledger.snapshot().join().version(), 1, 0);
    ledger.submit(new Command.Salvage(id, 1, List.of(), true)).join();
    assertEquals("503 STORE_UNREACHABLE", client.query(ALL).problem());
    Client.Reply claim = client.send("POST", "/claim?store=b&prefix=urn:doc:");
    assertEquals(503, claim.status(), "the load would release it");
    assertEquals("WRITE_NOT_APPLIED", claim.json().get("outcome").asText());
    load.get().ok();
    assertEquals(List.of("1", "4"), client.rows(ALL));
  }
}
