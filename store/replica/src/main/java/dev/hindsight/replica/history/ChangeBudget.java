package dev.hindsight.replica.history;

import dev.hindsight.replica.folder.SharedDisk;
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
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One shard's part of the room that a process gives to retained changes. When that runs short, the
 * changes that every following backup has read go first, in all shards. Rollback states go next,
 * and unread changes last. For any thread.
 */
public final class ChangeBudget implements AutoCloseable {

  /** The operator's limit on their share of the disk. */
  private static final int MOST_PERCENT = Integer.getInteger("hindsight.changesDiskPercent", 100);

  /** Even on a full disk, so that a reader who keeps up can go on. */
  public static final long LEAST_BYTES = 16 << 20;

  private static final Pool IN_PROCESS = new Pool(HistoryFill.PROCESS);

  /** What some shards use together. */
  public static final class Pool {
    private final HistoryFill fill;
    private final Map<ChangeBudget, Use> used = new ConcurrentHashMap<>();

    /** How many of them have each file. The halves of a split shard share their parent's. */
    private final Map<Object, Integer> holders = new ConcurrentHashMap<>();

    public Pool(HistoryFill fill) {
      this.fill = fill;
    }
  }

  /**
   * A shard's bytes: of changes, of those that a backup has yet to read, and of rollback states.
   */
  private record Use(long changes, long unread, long states) {
    static final Use NONE = new Use(0, 0, 0);

    long read() {
      return Math.max(0, changes - unread);
    }
  }

  /**
   * What all shards' changes may take.
   *
   * @param usual as much as they leave free, for loads and merges
   * @param besideStates what unread ones may take before a rollback state must go
   * @param widest what unread ones may take once no such state is left
   */
  private record Room(long usual, long besideStates, long widest) {}

  private final File disk;
  private final LongSupplier assuredBytes;
  private final HistoryFill fill;
  private final Map<ChangeBudget, Use> used;
  private final Map<Object, Integer> holders;
  private Set<Object> held = Set.of();

  public ChangeBudget(File disk) {
    this(disk, IN_PROCESS);
  }

  public ChangeBudget(File disk, Pool pool) {
    this(disk, pool, assuredOn(disk));
  }

  private static LongSupplier assuredOn(File disk) {
    SharedDisk shared = new SharedDisk(disk.toPath());
    return () -> shared.assuredBytes(disk.getTotalSpace());
  }

  public ChangeBudget(File disk, Pool pool, LongSupplier assuredBytes) {
    this.assuredBytes = assuredBytes;
    this.disk = disk;
    fill = pool.fill;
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
  public synchronized long charge(Map<Object, Long> files) {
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

  private synchronized void update(UnaryOperator<Use> change) {
    used.put(this, change.apply(used.getOrDefault(this, Use.NONE)));
  }

  private long sum(ToLongFunction<Use> part) {
    return used.values().stream().mapToLong(part).sum();
  }

  /** Hears how much of the shard's changes a following backup has yet to read. */
  public void noteUnread(long bytes) {
    update(use -> new Use(use.changes, bytes, use.states));
  }

  /** Hears what the shard's rollback states take, and says whether unread changes need the room. */
  public boolean statesMustYield(long bytes) {
    update(use -> new Use(use.changes, use.unread, bytes));
    return bytes > 0 && Math.min(sum(Use::unread), limit()) > room().besideStates;
  }

  /** Hears what the shard's changes take, and says what they may. */
  public long allowance(long bytes) {
    update(use -> new Use(bytes, use.unread, use.states));
    long own = used.getOrDefault(this, Use.NONE).unread;
    long unread = sum(Use::unread);
    long usual = Math.min(limit(), room().usual);
    return Math.max(
        LEAST_BYTES,
        unread <= usual
            ? own + share(usual - unread, Use::read)
            : Math.min(own, unreadAllowance()));
  }

  /** What the shard's unread changes may take, if all else gives way. */
  long unreadAllowance() {
    return share(Math.min(limit(), room().widest), Use::unread);
  }

  private long limit() {
    return disk.getTotalSpace() / 100 * MOST_PERCENT;
  }

  /** The room that the shard's changes have. Asking notes how full the budget is. */
  private Room room() {
    long diskBytes = disk.getTotalSpace();
    long free = disk.getUsableSpace();
    long changes = sum(Use::changes);
    long states = sum(Use::states);
    long fair = (free - DiskReserve.bytes(diskBytes) + changes) / 2;
    // Changes and states are each assured of a part, and unread changes may take both.
    long assured =
        fair < 2 * diskBytes / SharedDisk.DISK_PER_ASSURED ? assuredBytes.getAsLong() : 0;
    long usual = Math.max(fair, assured);
    fill.note(changes, usual);
    fill.note(states, Math.max(free, assured));
    fill.note(sum(Use::unread), Math.max(LEAST_BYTES, limit()));
    return new Room(
        usual, Math.max(usual, 2 * assured - states), Math.max(fair + states / 2, 2 * assured));
  }

  /** This shard's part of some room. The shards that take the most give way first. */
  private long share(long room, ToLongFunction<Use> part) {
    long left = room;
    long[] others =
        used.entrySet().stream()
            .filter(each -> each.getKey() != this)
            .mapToLong(each -> part.applyAsLong(each.getValue()))
            .sorted()
            .toArray();
    int sharing = others.length + 1;
    for (long other : others) {
      if (other < left / sharing) {
        left -= other;
        sharing--;
      }
    }
    return left / sharing;
  }

  @Override
  public void close() {
    charge(Map.of());
    used.remove(this);
  }
}
