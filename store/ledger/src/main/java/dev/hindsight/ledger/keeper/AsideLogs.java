package dev.hindsight.ledger.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The logs that a keeper has set aside, for a salvage. Methods block. */
public final class AsideLogs {
  private AsideLogs() {}

  static Path folderOf(Path keeper) {
    return keeper.resolve("aside");
  }

  /** Those in a keeper's folder. Each is named for its {@linkplain Fence#log number}. */
  public static List<Path> in(Path keeper) throws IOException {
    return KeeperLog.numbersIn(folderOf(keeper)).stream()
        .map(number -> folderOf(keeper).resolve(number.toString()))
        .toList();
  }

  /** Passes on the records of a copy of one, up to any damage. It may change the copy. */
  public static void read(Path copy, Consumer<byte[]> reader) throws IOException {
    try (LogFolder log = new LogFolder(copy)) {
      log.readAll(reader);
    }
  }
}
