package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes that were staged in a store that may not be copied, by a gateway that then crashed. */
@Timeout(500)
class OrphanedWritesTest {
  private static final int WRITES = 12;
  private static final int TRIPLES = 100;

  /** Nearly twice as long as a staged write may wait for its commit. */
  private static final Duration EXPIRED = Duration.ofSeconds(130);

  private static String insert(int write, int bytesEach) {
    Random random = new Random(write);
    byte[] bytes = new byte[bytesEach];
    StringBuilder text = new StringBuilder("INSERT DATA {");
    for (int triple = 0; triple < TRIPLES; triple++) {
      random.nextBytes(bytes);
      text.append(
          "<urn:s:%d> <urn:write:%d> '%s'."
              .formatted(triple, write, HexFormat.of().formatHex(bytes)));
    }
    return text + "}";
  }

  @Test
  void theyDoNotKeepAnIdleClusterFromTakingWrites(@TempDir Path folder) throws Exception {
    try (FailingCluster cluster = new FailingCluster(folder)) {
      cluster.up("--stores=a", "--no-copy=a", "--gateways=1");
      Endpoint gateway = cluster.gateway(1);
      for (int write = -3; write < 0; write++) {
        gateway.update(insert(write, 10_000), "").succeeded();
      }

      cluster.pause("ledger", true);
      for (int write = 0; write < 2 * WRITES; write++) {
        String text = insert(write, write % 2 == 0 ? 10_000 : 1);
        CompletableFuture<?> _ =
            CompletableFuture.runAsync(() -> gateway.update(text, ""), Thread::startVirtualThread);
      }
      Thread.sleep(2_500);
      cluster.kill("gateway", "ledger");
      cluster.start("gateway", "ledger");
      cluster.succeeds("up");

      assertTrue(Polling.await(EXPIRED, () -> gateway.update(insert(-4, 1), "").status() == 200));
      assertEquals(
          "n\r\n" + TRIPLES + "\r\n",
          gateway
              .query(
                  "SELECT DISTINCT (COUNT(*) AS ?n) { ?s ?write ?o } GROUP BY ?write",
                  "",
                  "text/csv")
              .text());
    }
  }
}
