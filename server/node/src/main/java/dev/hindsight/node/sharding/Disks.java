package dev.hindsight.node.sharding;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.replica.ShardSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How large the shards are, and how full the disks of the nodes that answer.
 *
 * <p>Free room swings with every merge and load. So a disk's fill is its shards' data over all the
 * room that they could have, which only writes and moves change.
 */
public final class Disks {
  /** The nodes on one disk. */
  static final class Disk {
    final List<String> nodes = new ArrayList<>();
    long freeBytes;
    long heldBytes;
    long keptBytes;
    long dataBytes;

    long capacity() {
      return Math.max(1, freeBytes + heldBytes);
    }

    /** Once the files that pass are gone. What is still kept by now will not give way then. */
    long roomToCome() {
      return capacity() - dataBytes - keptBytes;
    }

    double fill() {
      return fillWith(0);
    }

    double fillWith(long moreBytes) {
      return (double) (dataBytes + moreBytes) / capacity();
    }
  }

  private final Map<String, DiskReport> reports;
  private final Map<String, Disk> disks = new TreeMap<>();
  private final long[] shardBytes;
  private final List<Shard> live;
  private final Map<String, List<Shard>> liveByNode = new HashMap<>();

  public Disks(Layout layout, Map<String, DiskReport> reports) {
    this.reports = reports;
    reports.forEach(
        (node, report) -> {
          Disk disk = disks.computeIfAbsent(report.disk(), _ -> new Disk());
          disk.nodes.add(node);
          disk.freeBytes = report.freeBytes();
          disk.heldBytes += report.heldBytes();
          disk.keptBytes += report.keptBytes();
        });
    shardBytes = new long[layout.shards().size()];
    for (Shard shard : layout.shards()) {
      long[] sizes =
          shard.nodes().stream()
              .flatMap(node -> size(shard, node).stream())
              .filter(ShardSize::serving)
              .mapToLong(size -> size.inRange() ? size.bytes() : size.bytes() / 2)
              .sorted()
              .toArray();
      if (sizes.length > 0) {
        shardBytes[shard.id()] = sizes[(sizes.length - 1) / 2];
      } else if (shard.parent() != Shard.NO_PARENT) {
        shardBytes[shard.id()] = shardBytes[shard.parent()] / 2;
      }
    }
    live =
        layout.shards().stream()
            .filter(shard -> !shard.retired())
            .sorted(Comparator.comparingLong(shard -> -bytes(shard)))
            .toList();
    for (Shard shard : live) {
      for (String node : holders(shard).toList()) {
        of(node).dataBytes += bytes(shard);
        liveByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
      }
    }
  }

  /** The live shards. */
  List<Shard> largestFirst() {
    return live;
  }

  /** In the same order. */
  List<Shard> shardsOn(String node) {
    return liveByNode.getOrDefault(node, List.of());
  }

  Stream<Shard> shardsOn(Disk disk) {
    return disk.nodes.stream().flatMap(node -> shardsOn(node).stream());
  }

  /** From 0 to about 1. A node that does not answer counts as full. */
  public double fill(String node) {
    return answers(node) ? of(node).fill() : 1;
  }

  boolean answers(String node) {
    return reports.containsKey(node);
  }

  Set<String> nodes() {
    return reports.keySet();
  }

  /** Those of a shard's nodes that answer. */
  Stream<String> holders(Shard shard) {
    return shard.nodes().stream().filter(this::answers);
  }

  DiskReport report(String node) {
    return requireNonNull(reports.get(node));
  }

  Disk of(String node) {
    return requireNonNull(disks.get(report(node).disk()));
  }

  List<Disk> fullestFirst() {
    return disks.values().stream()
        .sorted(Comparator.comparingDouble(disk -> -disk.fill()))
        .toList();
  }

  /** The median of its replicas, which merge at different times. */
  long bytes(Shard shard) {
    return shardBytes[shard.id()];
  }

  boolean serves(Shard shard, String node) {
    return size(shard, node).filter(ShardSize::serving).isPresent();
  }

  /** Whether a node has yet to drop the other half of a split shard. */
  boolean rewrites(Shard shard, String node) {
    return size(shard, node).filter(size -> !size.inRange()).isPresent();
  }

  private Optional<ShardSize> size(Shard shard, String node) {
    return Optional.ofNullable(reports.get(node)).map(report -> report.shards().get(shard.id()));
  }
}
