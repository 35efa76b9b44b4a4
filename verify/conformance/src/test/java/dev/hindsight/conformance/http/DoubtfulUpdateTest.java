package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DoubtfulUpdateTest {
  /** Its first commit gets no answer, and a rival changes what each later attempt has read. */
  @Test
  void anUpdateThatALostLogMayHaveIsNotSaidToHaveFailed(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client rival = cluster.gateway();
      AtomicInteger commits = new AtomicInteger();
      cluster.toLedger =
          network ->
              new BeforeCommits(
                  network,
                  () -> {
                    rival
                        .update(
                            "INSERT DATA { <urn:s> <urn:p> %d }"
                                .formatted(commits.incrementAndGet()))
                        .ok();
                    if (commits.get() == 1) {
                      throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "no reply in time");
                    }
                  });
      Client client = cluster.gateway();

      Client.Reply reply =
          client.update(
              "INSERT { <urn:s> <urn:count> ?n } WHERE { SELECT (COUNT(*) AS ?n) { <urn:s> <urn:p> ?o } }");

      assertEquals("WRITE_OUTCOME_UNKNOWN", reply.json().path("outcome").asText(), reply.body());
      assertTrue(commits.get() > 2, "it was run again");
    }
  }

  @Test
  void aUsedKeyIsRefusedThoughItsCommitWasSentTwice(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().with("Idempotency-Key", "k").update("INSERT DATA { [] a 1 }").ok();
      AtomicInteger commits = new AtomicInteger();
      Runnable loseFirst =
          () -> {
            if (commits.incrementAndGet() == 1) {
              throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "no reply in time");
            }
          };
      cluster.toLedger = network -> new BeforeCommits(network, loseFirst);
      Client keyed = cluster.gateway().with("Idempotency-Key", "k");
      assertEquals(400, keyed.update("INSERT DATA { [] a 2 }").status());
    }
  }
}
