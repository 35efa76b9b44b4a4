package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.TestFolders;
import dev.hindsight.core.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger that starts on an empty or an old folder. */
@Timeout(180)
class OldLedgerTest {
  private static final String ASK = "ASK { ?s <urn:new> ?o }";

  @TempDir Path folder;

  @Test
  void aCopyFromBeforeARevocationDoesNotBringItsTokenBack() throws Exception {
    Path ledger = folder.resolve("ledger");
    String order = "{\"name\": \"ann\", \"read\": [\"*\"]}";
    String token;
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client root = cluster.gateway("root-token", List.of(), List.of()).token("root-token");
      token = root.send("POST", "/tokens", "application/json", order).json().get("token").asText();
      TestFolders.copy(ledger, folder.resolve("old"));
      root.send("DELETE", "/tokens/ann").ok();
      assertEquals("{\"stores\":{\"a\":[],\"b\":[]}}", root.get("/predicates").body().strip());
    }
    Folders.delete(ledger);
    Files.move(folder.resolve("old"), ledger);

    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway("root-token", List.of(), List.of());
      assertEquals(401, client.token(token).query(ASK).status());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersNothingUntilMostStoresHaveBeenHeard(boolean wiped) throws Exception {
    Path ledger = folder.resolve("ledger");
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      TestFolders.copy(ledger, folder.resolve("old"));
      client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:new> 1 } }").ok();
    }
    Folders.delete(ledger);
    if (!wiped) {
      Files.move(folder.resolve("old"), ledger);
    }

    try (SmallCluster cluster = new SmallCluster(folder, wiped ? List.of() : List.of("a"))) {
      Client client = cluster.unreadyGateway(null, List.of(), List.of());
      assertEquals("503 STORE_UNREACHABLE", client.query(ASK).problem());
      assertTrue(client.query(ASK).body().contains("store b"));
      // A write to a store that has lost nothing must not make the ledger look sound.
      assertEquals(503, client.update("INSERT DATA { <urn:s> <urn:p> 2 }").status());
      assertEquals(503, client.get("/data").status());
      assertEquals("503 NOT_READY", client.get("/ready?stores=any").problem());
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      assertEquals(List.of("urn:s"), client.rows("SELECT ?s { ?s <urn:new> ?o }"));
    }
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      cluster.waive("b");
      Client client = cluster.partlyReadyGateway();
      assertEquals(List.of("1"), client.rows("SELECT ?o FROM <urn:store:a> { ?s <urn:p> ?o }"));
      assertEquals("503 STORE_UNREACHABLE", client.query("SELECT ?o { ?s <urn:p> ?o }").problem());
    }
  }
}
