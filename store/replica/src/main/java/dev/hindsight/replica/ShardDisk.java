package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What a {@link Replica} keeps, and the ways in which whole files reach it. No method blocks. Only
 * one {@link #apply} or {@link #copy} runs at a time.
 */
interface ShardDisk {
  /** The last commit that the stored data holds. */
  long applied();

  /** Hands over, once, the batches that were staged when the disk was opened. */
  Map<WriteId, WritePart> takeStaged();

  /**
   * Completes once the batch and its files are durable; one without files waits for the next {@link
   * #sync}. Missing files come from the peers.
   */
  CompletableFuture<Void> stage(WriteId id, WritePart batch, List<String> peers);

  void drop(WriteId id);

  /** Applies the next commit, a small one before it returns. Missing files come from the peers. */
  CompletableFuture<Void> apply(Commit commit, List<String> peers);

  /** Completes once all that was staged and applied before the call is durable. */
  CompletableFuture<Void> sync();

  /**
   * Like {@link #sync}, for a replica that has caught up. One that began empty first takes over the
   * files of running loads from the peers.
   */
  CompletableFuture<Void> syncCaughtUp(List<String> peers);

  /** The first commits after a version, or none if they are no longer kept. */
  CompletableFuture<List<Commit>> history(long afterVersion);

  /**
   * Durably replaces the stored data with a node's.
   *
   * @param source this shard, or the one that it was split from
   */
  CompletableFuture<Void> copy(String node, int source, ReplicaRequest.Borrow request);
}
