package dev.hindsight.node.sharding;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.ShardSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nodes with disks of one size, whose data is spread evenly over the keys, and a ledger that is a
 * catalog.
 */
final class ModelCluster implements Sharder.Ledger {
  static final long GIB = 1L << 30;
  static final long DISK_BYTES = 20 * GIB;

  private static final int REWRITE_SECONDS = 10;

  final List<String> nodes;
  final Set<String> down = new HashSet<>();
  final Map<Integer, Long> storeBytes = new HashMap<>();
  final List<Change> changes = new ArrayList<>();
  final List<String> audited = new ArrayList<>();
  Function<String, String> zone = _ -> "";
  Function<String, String> disk = node -> node;
  PlacementRules rules = new PlacementRules(List.of(), false, Confinement.NONE);
  long memoryBytes = 32 * GIB;

  /** On each node, in files that will go by themselves. */
  long passingBytes;

  long keptBytes;

  /** Of one subject of each store, whose key is 0. */
  long hubBytes;

  int catchUpSeconds = 3;

  Runnable beforeChange = () -> {};
  Catalog catalog;
  int snapshots;
  private final long firstEpoch;
  private final Map<String, Long> arrivals = new HashMap<>();
  private long seconds;

  /** Its nodes are n0, n1 and so on. */
  ModelCluster(int count, LayoutChange... first) {
    nodes = IntStream.range(0, count).mapToObj(number -> "n" + number).toList();
    catalog = Catalog.of(Layout.EMPTY);
    Stream.of(first).forEach(this::operate);
    firstEpoch = layout().epoch();
    seconds = REWRITE_SECONDS;
  }

  Layout layout() {
    return catalog.layout();
  }

  Stream<Shard> live() {
    return layout().shards().stream().filter(shard -> !shard.retired());
  }

  Sharder planner() {
    return new Sharder(
        this, _ -> reports(), rules, firstEpoch, () -> TimeUnit.SECONDS.toNanos(seconds));
  }

  void run(Sharder planner, int rounds) {
    for (int round = 0; round < rounds; round++) {
      seconds++;
      try {
        planner.round(layout().epoch());
      } catch (HindsightException refusal) {
        assertEquals("the layout has changed meanwhile", refusal.getMessage());
      }
    }
  }

  @Override
  public Catalog snapshot() {
    snapshots++;
    return catalog;
  }

  @Override
  public void amend(Change change) {
    beforeChange.run();
    operate(change);
    changes.add(change);
  }

  @Override
  public void audit(String words) {
    audited.add(words);
  }

  void operate(Change change) {
    Encoder out = new Encoder();
    Change.encode(out, change);
    catalog = catalog.apply(Change.decode(new Decoder(out.toBytes())));
    List<String> replicas =
        live().flatMap(shard -> shard.nodes().stream().map(node -> shard.id() + node)).toList();
    arrivals.keySet().retainAll(Set.copyOf(replicas));
    replicas.forEach(replica -> arrivals.putIfAbsent(replica, seconds));
  }

  long bytes(Shard shard) {
    return (shard.fromKey() == 0 ? hubBytes : 0)
        + (long)
            (storeBytes.getOrDefault(shard.store(), 0L)
                * ((double) (shard.toKey() - shard.fromKey()) / Shard.KEY_COUNT));
  }

  long bytesOn(String node) {
    return live().filter(shard -> shard.nodes().contains(node)).mapToLong(this::bytes).sum();
  }

  private Map<String, DiskReport> reports() {
    Map<String, Long> used =
        nodes.stream()
            .collect(
                Collectors.toMap(
                    disk, node -> bytesOn(node) + passingBytes + keptBytes, Long::sum));
    Map<String, DiskReport> reports = new TreeMap<>();
    for (String node : nodes) {
      Map<Integer, ShardSize> sizes = new HashMap<>();
      live()
          .filter(shard -> shard.nodes().contains(node))
          .forEach(
              shard -> {
                long age = seconds - arrivals.getOrDefault(shard.id() + node, seconds);
                boolean inRange = shard.parent() == Shard.NO_PARENT || age >= REWRITE_SECONDS;
                sizes.put(
                    shard.id(),
                    new ShardSize(
                        shard.id(),
                        bytes(shard) * (inRange ? 1 : 2),
                        age >= catchUpSeconds,
                        inRange));
              });
      reports.put(
          node,
          new DiskReport(
              zone.apply(node),
              disk.apply(node),
              DISK_BYTES - used.getOrDefault(disk.apply(node), 0L),
              bytesOn(node) + passingBytes + keptBytes,
              keptBytes,
              memoryBytes,
              sizes));
    }
    reports.keySet().removeAll(down);
    return reports;
  }
}
