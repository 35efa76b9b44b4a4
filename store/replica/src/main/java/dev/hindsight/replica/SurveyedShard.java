package dev.hindsight.replica;

import dev.hindsight.storage.ShardView;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.util.function.Consumer;

/** A shard's folder, as an {@link Inventory} reads it. Methods may block. */
interface SurveyedShard extends ShardDisk {

  /** Passes on every entry of the log. */
  void readLog(Consumer<LogEntry> reader);

  ShardView view(long version);

  /** Shows what a staged batch inserts, unless its files are not all here. */
  void preview(WritePart batch, Consumer<ShardView> reader) throws IOException;
}
