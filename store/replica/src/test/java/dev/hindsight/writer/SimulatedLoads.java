package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.writer.protocol.SegmentFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The last steps of a {@link BulkLoad}, for simulated disks, which read no files. */
public final class SimulatedLoads {
  private static final long LIMIT_MILLIS = 1_800_000;

  private SimulatedLoads() {}

  public static CompletableFuture<Long> commit(Committer committer, Write write, Shard shard) {
    return committer.commit(
        write,
        split -> split.addSegment(shard.id(), false, SegmentFile.sound(1, 1, 1)),
        BulkLoad.PATIENCE_MILLIS,
        LIMIT_MILLIS,
        Runnable::run);
  }

  public static CompletableFuture<?> awaitVoters(Committer committer, Catalog began, Shard shard) {
    return committer.laggingVoters.await(began, List.of(shard), () -> true);
  }
}
