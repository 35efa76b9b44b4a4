package dev.hindsight.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares out a process's memory for segments, which is as much again as its heap limit. A segment
 * is copied whole while the copies fit in three quarters of that. The others share a cache of pages
 * in the rest. Nothing is mapped, because a mapping shows whatever happens to its file.
 */
final class SegmentMemory {
  static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory();
  static final AtomicLong COPIED_BYTES = new AtomicLong();

  private static final PageCache PAGES =
      new PageCache(
          NativeMemory.allocate(BUDGET_BYTES, Arena.global()),
          bytes -> bytes + COPIED_BYTES.get() <= BUDGET_BYTES);

  private SegmentMemory() {}

  /** Makes durable, and opens, a file that was found to have this checksum. */
  static SegmentBytes open(Path path, int checksum) throws IOException {
    FileChannel channel = FileChannel.open(path);
    SegmentBytes opened = null;
    try {
      channel.force(true);
      long bytes = channel.size() - StoredFile.FOOTER_BYTES;
      opened =
          reserve(bytes)
              ? CopiedFile.read(path, channel, checksum, bytes)
              : new PagedFile(path, channel, checksum, PAGES);
      return opened;
    } finally {
      if (!(opened instanceof PagedFile)) {
        channel.close();
      }
    }
  }

  private static synchronized boolean reserve(long bytes) {
    if (COPIED_BYTES.get() + bytes > BUDGET_BYTES / 4 * 3) {
      return false;
    }
    PAGES.shrinkTo(BUDGET_BYTES - COPIED_BYTES.addAndGet(bytes));
    return true;
  }
}
