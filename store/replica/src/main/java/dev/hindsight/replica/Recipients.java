package dev.hindsight.replica;

import dev.hindsight.core.Clock;
import dev.hindsight.ledger.keeper.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hands a delivery to a node's replicas. */
final class Recipients {
  /**
   * One slow shard holds up the word of the others no longer. Its writers then ask it themselves.
   */
  private static final long SYNC_MILLIS = 80;

  private static final CompletableFuture<int[]> NONE =
      CompletableFuture.completedFuture(new int[0]);

  private Recipients() {}

  /** See {@link dev.hindsight.ledger.keeper.Replicas#deliver}. */
  static CompletableFuture<int[]> deliver(
      Delivery delivery, Function<Integer, @Nullable Replica> replicas, Clock timers) {
    Map<Integer, List<Delivery.Item>> byShard = new TreeMap<>();
    for (Delivery.Item item : delivery.items()) {
      byShard.computeIfAbsent(item.shard(), _ -> new ArrayList<>()).add(item);
    }
    Map<Integer, CompletableFuture<Boolean>> synced = new TreeMap<>();
    byShard.forEach(
        (shard, items) -> {
          Replica replica = replicas.apply(shard);
          if (replica != null && replica.answers(delivery.history())) {
            replica.deliver(items, delivery.way() == Delivery.Way.BATCHED);
            if (delivery.way() == Delivery.Way.PASSED_ON) {
              synced.put(shard, replica.secure(items.getLast().link().version()));
            }
          }
        });
    if (synced.isEmpty()) {
      return NONE;
    }
    CompletableFuture<Void> over =
        CompletableFuture.allOf(synced.values().toArray(CompletableFuture<?>[]::new));
    Runnable cancel = timers.afterMillis(SYNC_MILLIS, () -> over.complete(null));
    return over.thenApply(
        _ -> {
          cancel.run();
          return synced.entrySet().stream()
              .filter(shard -> shard.getValue().getNow(false))
              .mapToInt(Map.Entry::getKey)
              .toArray();
        });
  }
}
