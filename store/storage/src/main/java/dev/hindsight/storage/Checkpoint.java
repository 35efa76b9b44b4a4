package dev.hindsight.storage;

import java.nio.file.Path;
import java.util.List;

/**
 * A shard's durable state, whose files stay in place until this is closed. To install it on a peer,
 * copy the files under the same names into an empty folder, and call {@link ShardStore#install}.
 */
public interface Checkpoint extends AutoCloseable {
  long version();

  List<Path> files();

  /** Names the version and the files. It is small, and checksummed. */
  byte[] manifest();

  @Override
  void close();
}
