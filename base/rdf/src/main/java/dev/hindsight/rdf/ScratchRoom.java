package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * One scratch file's part of the disk. All such files of the process together take at most half of
 * what would be free without them. For one thread at a time.
 */
final class ScratchRoom implements AutoCloseable {
  /** The disk is asked each time that a file has grown by so much. */
  private static final long STEP_BYTES = 4 << 20;

  private static final AtomicLong ALL_BYTES = new AtomicLong();

  private final LongSupplier freeBytes;
  private long takenBytes;

  ScratchRoom(LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** Fails unless the file may grow to this size. */
  void require(long bytes) {
    if (bytes > takenBytes) {
      long all = ALL_BYTES.addAndGet(bytes + STEP_BYTES - takenBytes);
      takenBytes = bytes + STEP_BYTES;
      long free = freeBytes.getAsLong();
      if (all > free) {
        throw new HindsightException(
            ErrorCode.MEMORY_LIMIT,
            "comparing the old and the new data takes over half of the gateway's free disk, which is %,d MiB"
                .formatted((all + free) >> 20));
      }
    }
  }

  @Override
  public void close() {
    ALL_BYTES.addAndGet(-takenBytes);
    takenBytes = 0;
  }
}
