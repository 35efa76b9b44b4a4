package dev.hindsight.replica.folder;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Where the stored data and the rollback states lie in any shard's folder. */
public final class FolderLayout {
  public static final String ROLLBACK_STATES = "kept";

  private static final String DATA = "data-";

  private FolderLayout() {}

  /** All folders of stored data, of which only the highest-numbered counts. */
  public static Stream<Path> storesIn(Path shard) {
    return SharedDisk.children(shard).filter(path -> path.toFile().getName().startsWith(DATA));
  }

  public static Path dataIn(Path shard, long number) {
    return shard.resolve(DATA + number);
  }

  /** The folder of stored data that counts. It may not exist. */
  public static Path currentIn(Path shard) throws IOException {
    return dataIn(shard, newestNumberIn(shard));
  }

  public static long newestNumberIn(Path shard) throws IOException {
    return numbersIn(shard).max(Long::compare).orElse(0L);
  }

  public static Stream<Long> numbersIn(Path shard) throws IOException {
    return Folders.list(shard).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches(DATA + "\\d{1,18}"))
        .map(name -> Long.parseLong(name.substring(DATA.length())));
  }
}
