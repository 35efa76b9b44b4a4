package dev.hindsight.replica;

import dev.hindsight.storage.DiskReserve;
import java.io.IOException;
import java.nio.file.Path;

/** History cannot be fetched for now. Its source must keep it, since it may be the last copy. */
final class NoRoom extends IOException {
  private NoRoom(long bytes) {
    super("the disk has no room for %d more bytes of history".formatted(bytes));
  }

  static void check(Path folder, long bytes) throws NoRoom {
    if (bytes > DiskReserve.spareBytes(folder.toFile())) {
      throw new NoRoom(bytes);
    }
  }
}
