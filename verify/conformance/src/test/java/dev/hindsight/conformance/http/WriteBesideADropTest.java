package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class WriteBesideADropTest {
  /** The patch's first look at store b drops that, and is answered as by a replica that knows. */
  @Test
  void aPatchThatReadsAStoreWhileThatIsDroppedTakesANewSnapshot(@TempDir Path folder)
      throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      LedgerClient ledger = cluster.ledger();
      AtomicBoolean armed = new AtomicBoolean();
      CompletableFuture<Void> asked = new CompletableFuture<>();
      CompletableFuture<?> dropped =
          asked.thenCompose(_ -> ledger.amend(new LayoutChange.DropStore("b")));
      cluster.toShards =
          shards ->
              (shard, history, version, lastCommit) -> {
                if (!armed.get()) {
                  return shards.open(shard, history, version, lastCommit);
                }
                asked.complete(null);
                return dropped.thenApply(
                    _ -> {
                      throw new HindsightException(ErrorCode.VERSION_GONE, "it is gone");
                    });
              };
      cluster.startReplica("b");
      cluster.awaitLedger();
      Client client = cluster.gatewayNotCopying("b");
      client
          .send("POST", "/load?store=a&format=nt", "text/plain", "<urn:s> <urn:p> \"0\" .\n")
          .ok();
      client
          .send("POST", "/load?store=b&format=nt", "text/plain", "<urn:s> <urn:p> \"0\" .\n")
          .ok();

      armed.set(true);
      String patch = "D <urn:s> <urn:p> \"0\" .\nA <urn:s> <urn:p> \"1\" .\n";
      client.send("POST", "/load", "application/rdf-patch", patch).ok();
      assertTrue(asked.isDone());
      assertEquals(List.of("s,p,1,store:a"), client.quads());
    }
  }
}
