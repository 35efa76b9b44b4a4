package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class LookUpTest {
  /** The limit is far above a look-up's patience, and below half of its wait. */
  @Test
  @Timeout(12)
  void aPausedMemberIsPassedOverHoweverLongTheCallerWouldWaitForACommit() {
    ShardCommits commits = new ShardCommits(List.of(), 7, 7, 1, 0, 0, 0, Map.of());
    AtomicInteger asked = new AtomicInteger();
    Network firstIsPaused =
        new Network() {
          @Override
          public String self() {
            return "replica";
          }

          @Override
          public CompletableFuture<byte[]> call(
              String node, Service service, byte[] request, long timeoutMillis) {
            return asked.getAndIncrement() == 0
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(
                    Codec.commits(new Encoder(), commits).toBytes());
          }
        };

    assertEquals(
        commits,
        Fiber.await(
            RemoteLedger.connect(firstIsPaused, List.of("l0", "l1", "l2"))
                .commits(0, 0, 1, Limits.MAX_WAIT_MILLIS)));
  }
}
