package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaClientTest {
  private static final Shard SHARD =
      new Shard(
          0, 0, 0, Shard.KEY_COUNT, List.of("a", "b"), List.of(), 0, Shard.NO_PARENT, 0, false);

  private final Set<String> silent = new HashSet<>();
  private final Map<String, String> states = new HashMap<>();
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
          return switch (states.get(node)) {
            case "opening" -> failed(ErrorCode.NOT_READY);
            case "dead" -> failed(ErrorCode.NODE_UNREACHABLE);
            case "paused" -> new CompletableFuture<>();
            case String applied ->
                CompletableFuture.completedFuture(
                    new Encoder().number(Long.parseLong(applied)).toBytes());
          };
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

  private static CompletableFuture<byte[]> failed(ErrorCode code) {
    return CompletableFuture.failedFuture(new HindsightException(code, "no answer"));
  }

  /** A number is the commit that a replica has applied, and commit 5 is wanted. */
  @ParameterizedTest
  @CsvSource({"4, dead, true", "paused, opening, true", "4, 5, false", "dead, paused, false"})
  void aShardIsWorthWaitingForOnlyWhileItCatchesUp(String a, String b, boolean expected) {
    states.putAll(Map.of("a", a, "b", b));
    states.keySet().stream().filter(node -> states.get(node).equals("paused")).forEach(silent::add);

    assertEquals(expected, new ReplicaClient(network).isCatchingUp(SHARD, 5));
  }
}
