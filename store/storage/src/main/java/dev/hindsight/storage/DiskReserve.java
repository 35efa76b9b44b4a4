package dev.hindsight.storage;

import java.io.File;
import java.io.IOException;
import java.time.Duration;

/**
 * The last free room of a disk. What is kept only for a minute or two, such as old versions, has no
 * part of it. The level depends on the disk alone, so processes that share one agree on it without
 * knowing of each other.
 */
public final class DiskReserve {
  /** Within this time of a disk's reaching its reserve, every process has given that room back. */
  public static final Duration YIELDING = PastVersions.TIDYING.multipliedBy(2);

  /** As much as a load or a merge writes in that time. */
  private static final long MOST_BYTES = 3L << 30;

  private DiskReserve() {}

  public static long bytes(long diskBytes) {
    return Math.min(diskBytes / 16, MOST_BYTES);
  }

  /**
   * Gives a check for a long write that can be put off, such as a merge. It fails once the write
   * would leave logs and flushes less than half of the reserve. On a disk that is fuller already, a
   * write may take half of what is free, since merging is also what frees the room of deleted data.
   */
  static Maintenance.Work guard(File disk) {
    long floor = Math.min(bytes(disk.getTotalSpace()), disk.getUsableSpace()) / 2;
    return () -> {
      if (disk.getUsableSpace() < floor) {
        throw new IOException("it would fill the disk");
      }
    };
  }

  /** What is free beyond the reserve. */
  public static long spareBytes(File disk) {
    return Math.max(0, disk.getUsableSpace() - bytes(disk.getTotalSpace()));
  }
}
