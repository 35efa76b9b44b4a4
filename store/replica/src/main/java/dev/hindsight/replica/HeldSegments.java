package dev.hindsight.replica;

import dev.hindsight.quads.ShardViews;
import dev.hindsight.storage.StoredView;
import dev.hindsight.writer.protocol.SegmentFile;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** The segments on a node: those of its shards, and those of running and recent loads. */
public interface HeldSegments extends ShardViews {
  @Override
  CompletableFuture<StoredView> open(int shard, long history, long version, long lastCommit);

  /** Where a load's file is, if the shard has it. It then stays for a while. */
  Path loadFile(int shard, SegmentFile file);
}
