package dev.hindsight.ledger.keeper;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A node's shards, as its {@link Keeper} sees them. No method blocks. */
public interface Replicas {
  /**
   * Has the shards apply commits. Unless they are journalled, it gives the shards that have applied
   * and synced all of theirs, well within {@link Fanout#PATIENCE_MILLIS}.
   */
  CompletableFuture<int[]> deliver(Delivery delivery);

  /** Those that have caught up, in ascending order. */
  int[] serving();

  /** Whether queries read them so often that they should get each commit at once. */
  boolean areRead();

  /** False while the disk is full, failing or frozen. */
  boolean diskTakesWrites();

  /** By shard, the last commit in each folder. It must not need the ledger. */
  CompletableFuture<Map<Integer, Long>> applied();

  /** By shard, the store that each of those folders says it is of, unless it is a mirror's. */
  default CompletableFuture<Map<Integer, String>> stores() {
    return CompletableFuture.completedFuture(Map.of());
  }

  /**
   * Hears that the node's folder is of another cluster, before the keeper forgets that. It
   * completes once no shard's folder of that cluster can pass for this one's.
   *
   * @param firstEra the other cluster's
   */
  default CompletableFuture<?> disown(long firstEra) {
    return CompletableFuture.completedFuture(null);
  }
}
