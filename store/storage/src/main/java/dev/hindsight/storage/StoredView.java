package dev.hindsight.storage;

import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** A view of a shard that lies in segments. Its own methods block. */
public interface StoredView extends ShardView {
  /**
   * Writes some of the quads as a new segment file, unless there are none. It takes about as long
   * as a merge. It fails as {@code OVERLOADED} if it would have to wait for another, since some
   * other replica may be free.
   */
  Optional<Path> extract(Extract wanted, Path directory) throws IOException;

  /**
   * Its segments as they are. They outlast the view.
   *
   * @param scratch a folder in which what is still in memory is written out for a moment
   */
  LentSegments lend(Path scratch) throws IOException;
}
