package dev.hindsight.node.sharding;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.sharding.Disks.Disk;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * When a shard is too large, and whether it can be split.
 *
 * @param chosenBound an operator's, or 0
 */
record SplitRules(Layout layout, Disks disks, long chosenBound) {
  /** A merge needs tables for all of a shard's terms in memory. */
  private static final int MEMORY_PER_SHARD = 4;

  /** It also writes a second copy, while a state that is kept for a rollback may pin a third. */
  private static final int DISK_PER_SHARD = 6;

  /** Rows and terms are numbered in 31 bits. */
  private static final long MOST_BOUND_BYTES = 8L << 30;

  /** A split cannot be undone, so a disk that something else has filled must not cause many. */
  static final long LEAST_SPLIT_BYTES = 16 << 20;

  /** The rest are left for new stores and salvages. */
  private static final int MOST_SHARDS = Layout.MAX_SHARDS / 8 * 5;

  long bound(Shard shard) {
    return disks.holders(shard).mapToLong(this::bound).min().orElse(MOST_BOUND_BYTES);
  }

  private long bound(String node) {
    long suited =
        Math.min(
            disks.report(node).memoryBytes() / MEMORY_PER_SHARD,
            disks.of(node).capacity() / DISK_PER_SHARD);
    return chosenBound > 0 ? chosenBound : Math.clamp(suited, LEAST_SPLIT_BYTES, MOST_BOUND_BYTES);
  }

  /** Now, or once the files that pass are gone. Otherwise nothing waits for it. */
  boolean canSplit(Shard shard) {
    return isDivisible(shard) && tooFullToSplit(shard, Disk::roomToCome).isEmpty();
  }

  /** A subject is never divided, so two splits that left most of the data together end it. */
  boolean isDivisible(Shard shard) {
    if (layout.shards().size() >= MOST_SHARDS) {
      return false;
    }
    int grandparent =
        shard.parent() == Shard.NO_PARENT ? Shard.NO_PARENT : layout.shard(shard.parent()).parent();
    return grandparent == Shard.NO_PARENT
        || 3 * disks.bytes(shard)
            <= 2 * layout.heirsOf(layout.shard(grandparent)).stream().mapToLong(disks::bytes).sum();
  }

  List<String> tooFullToSplit(Shard shard) {
    return tooFullToSplit(shard, disk -> disk.freeBytes);
  }

  boolean hasRoomForOneHalf(Shard shard) {
    return tooFullToSplit(shard, disk -> 2 * disk.freeBytes).isEmpty();
  }

  /**
   * The nodes whose disks could not take the halves beside the whole. Other shards' merges get no
   * room set aside, since they are put off when there is none.
   */
  private List<String> tooFullToSplit(Shard shard, ToLongFunction<Disk> room) {
    List<Disk> used = disks.holders(shard).map(disks::of).toList();
    return disks
        .holders(shard)
        .filter(
            node -> {
              Disk disk = disks.of(node);
              long halves = disks.bytes(shard) * Collections.frequency(used, disk);

              return room.applyAsLong(disk) < halves + halves / 4;
            })
        .toList();
  }

  /**
   * Whether a shard on this disk is past its bound, and more loads might leave no room to split it.
   */
  boolean isUrgent(Shard shard, Disk disk) {
    return disks.bytes(shard)
            > Math.max(disk.capacity() / DISK_PER_SHARD, bound(disk.nodes.getFirst()))
        && canSplit(shard);
  }
}
