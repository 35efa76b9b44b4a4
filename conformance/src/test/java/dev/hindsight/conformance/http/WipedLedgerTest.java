package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class WipedLedgerTest {
  @Test
  void isNotTakenForAnEmptyClusterWhileTheReplicasAreSilent(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }").ok();
    }
    Files.move(folder.resolve("ledger"), folder.resolve("lost"));
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      Client client = cluster.unreadyGateway(null, List.of(), List.of());
      assertEquals("503 NOT_READY", client.query("ASK { ?s ?p ?o }").problem());
      // A write to the store that never had one must not make the ledger look sound.
      assertEquals(503, client.update("INSERT DATA { <urn:s> <urn:p> 2 }").status());
      assertEquals("503 NOT_READY", client.get("/data").problem());
      assertEquals("503 NOT_READY", client.get("/ready?stores=any").problem());
    }
  }
}
