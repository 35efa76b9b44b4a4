package dev.hindsight.replica;

import dev.hindsight.storage.DiskReserve;
import java.io.File;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One shard's part of the room that a process gives to retained changes. For any thread. */
final class ChangeBudget implements AutoCloseable {
  /** The most that they take of a disk. */
  private static final int PERCENT = Integer.getInteger("hindsight.changesDiskPercent", 10);

  /** They give way long before loads, merges and kept states run short. */
  private static final int FREE_PER_BYTE = 4;

  /** Even on a full disk, so that a reader who keeps up can go on. */
  static final long LEAST_BYTES = 16 << 20;

  private static final Map<ChangeBudget, Long> IN_PROCESS = new ConcurrentHashMap<>();

  private final File disk;
  private final Map<ChangeBudget, Long> used;

  ChangeBudget(File disk) {
    this(disk, IN_PROCESS);
  }

  ChangeBudget(File disk, Map<ChangeBudget, Long> used) {
    this.disk = disk;
    this.used = used;
  }

  /**
   * Hears what the shard's changes take, and says what they may. The largest logs give way first.
   */
  long allowance(long bytes) {
    used.put(this, bytes);
    long[] all = used.values().stream().mapToLong(Long::longValue).toArray();
    long diskBytes = disk.getTotalSpace();
    long room = disk.getUsableSpace() - DiskReserve.bytes(diskBytes) + Arrays.stream(all).sum();
    long left = Math.min(diskBytes / 100 * PERCENT, room / (FREE_PER_BYTE + 1));
    long[] others =
        used.entrySet().stream()
            .filter(each -> each.getKey() != this)
            .mapToLong(Map.Entry::getValue)
            .sorted()
            .toArray();
    int sharing = others.length + 1;
    for (long other : others) {
      if (other < left / sharing) {
        left -= other;
        sharing--;
      }
    }
    return Math.max(LEAST_BYTES, left / sharing);
  }

  @Override
  public void close() {
    used.remove(this);
  }
}
