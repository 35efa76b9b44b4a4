package dev.hindsight.replica;

import dev.hindsight.storage.DiskReserve;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One shard's part of the room that a process gives to retained changes. For any thread. */
final class ChangeBudget implements AutoCloseable {

  /** The operator's limit on their share of the disk. */
  private static final int MOST_PERCENT = Integer.getInteger("hindsight.changesDiskPercent", 100);

  /** Even on a full disk, so that a reader who keeps up can go on. */
  static final long LEAST_BYTES = 16 << 20;

  private static final Pool IN_PROCESS = new Pool();

  /** What some shards use together. */
  static final class Pool {
    private final Map<ChangeBudget, Long> used = new ConcurrentHashMap<>();

    /** How many of them have each file. The halves of a split shard share their parent's. */
    private final Map<Object, Integer> holders = new ConcurrentHashMap<>();
  }

  private final File disk;
  private final LongSupplier assuredBytes;
  private final Map<ChangeBudget, Long> used;
  private final Map<Object, Integer> holders;
  private Set<Object> held = Set.of();

  ChangeBudget(File disk) {
    this(disk, IN_PROCESS);
  }

  ChangeBudget(File disk, Pool pool) {
    this(disk, pool, () -> new SharedDisk(disk.toPath()).assuredBytes(disk.getTotalSpace()));
  }

  ChangeBudget(File disk, Pool pool, LongSupplier assuredBytes) {
    this.assuredBytes = assuredBytes;
    this.disk = disk;
    used = pool.used;
    holders = pool.holders;
  }

  /** The sizes of some files, by their identities on the disk. It blocks. */
  static Map<Object, Long> sizesOf(Stream<Path> files) {
    Map<Object, Long> found = new HashMap<>();
    for (Path file : files.toList()) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        found.put(attributes.fileKey(), attributes.size());
      } catch (IOException _) {
        // It has just been deleted.
      }
    }
    return found;
  }

  /** Takes over the sizes of all the shard's files, and gives its part of them. */
  synchronized long charge(Map<Object, Long> files) {
    held.stream()
        .filter(file -> !files.containsKey(file))
        .forEach(
            file -> holders.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1));
    long bytes = 0;
    for (Map.Entry<Object, Long> file : files.entrySet()) {
      bytes +=
          file.getValue()
              / holders.merge(file.getKey(), held.contains(file.getKey()) ? 0 : 1, Integer::sum);
    }
    held = files.keySet();
    return bytes;
  }

  /** How much of its last charge was for these. */
  synchronized long partOf(Map<Object, Long> files) {
    return files.entrySet().stream()
        .filter(file -> held.contains(file.getKey()))
        .mapToLong(file -> file.getValue() / holders.getOrDefault(file.getKey(), 1))
        .sum();
  }

  /**
   * Hears what the shard's changes take, and says what they may. The largest logs give way first.
   */
  long allowance(long bytes) {
    used.put(this, bytes);
    long all = used.values().stream().mapToLong(Long::longValue).sum();
    long diskBytes = disk.getTotalSpace();
    // They may take as much as they leave free, for loads and merges.
    long room = (disk.getUsableSpace() - DiskReserve.bytes(diskBytes) + all) / 2;
    if (room < diskBytes / SharedDisk.DISK_PER_ASSURED) {
      room = Math.max(room, assuredBytes.getAsLong());
    }
    long left = Math.min(diskBytes / 100 * MOST_PERCENT, room);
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
    charge(Map.of());
    used.remove(this);
  }
}
