package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplicaClientTest {
  private static final Shard SHARD =
      new Shard(
          0, 0, 0, Shard.KEY_COUNT, List.of("a", "b"), List.of(), 0, Shard.NO_PARENT, 0, false);

  private final Set<String> silent = new HashSet<>();
  private final List<String> asked = new ArrayList<>();
  private final Network network =
      new Network() {
        @Override
        public String self() {
          return "gateway";
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          throw new UnsupportedOperationException();
        }

        @Override
        public void serve(Service service, Handler handler) {}

        @Override
        public boolean isSilent(String node) {
          return silent.contains(node);
        }
      };

  @Test
  void aNodeThatFallsSilentIsNotWaitedFor() {
    String answering =
        ReplicaClient.onSome(
            network,
            SHARD,
            turn -> {
              asked.add(turn.node());
              if (asked.size() == 1) {
                silent.add(turn.node());
                turn.await(new CompletableFuture<>());
              }
              return turn.node();
            });
    assertEquals(asked.get(1), answering);
  }

  @Test
  void aSilentNodeIsAskedOnlyOnceTheOthersHaveFailed() {
    silent.add("a");
    for (int shuffle = 0; shuffle < 20; shuffle++) {
      asked.clear();
      ReplicaClient.onSome(
          network,
          SHARD,
          turn -> {
            asked.add(turn.node());
            if (turn.node().equals("b")) {
              throw new HindsightException(ErrorCode.NOT_READY, "b is not ready");
            }
            return turn.await(CompletableFuture.completedFuture(new byte[0]));
          });
      assertEquals(List.of("b", "a"), asked);
    }
  }
}
