package dev.hindsight.quads;

import java.util.concurrent.CompletableFuture;

/** The shards that a node can read. */
public interface ShardViews {
  /**
   * Opens a shard as of a version. The future is already complete when the shard has applied {@code
   * lastCommit}, its last commit at or below that version; otherwise it waits for a bounded time,
   * and may complete on any thread. It fails as {@code NOT_READY} or {@code VERSION_GONE}.
   *
   * @param history the name of the one that the version is of. A node answers only its own
   */
  CompletableFuture<? extends ShardView> open(
      int shard, long history, long version, long lastCommit);

  /** Hears that a fragment has ended, and for how long it computed. */
  default void served(int shard, long nanos) {}
}
