package dev.hindsight.node.sharding;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.Moves.Move;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.node.sharding.Disks.Disk;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The split or move to begin next, and the nodes for which loads must wait meanwhile. See
 * journal/sharding.md for the numbers.
 *
 * <p>A move leaves both disks emptier than the fuller one was, so moves come to an end, and none is
 * undone unless the data changes.
 */
final class ShardPlan {
  /** Smaller shards spread evenly enough, and each further one costs queries a request. */
  private static final int DISK_PER_SPREAD_SHARD = 8;

  /** An emptier disk is left alone. Merges, loads and kept states need as much again, and more. */
  private static final double FILLING = 0.25;

  private static final double NEARLY_FULL = 0.7;

  /** A target ends no fuller than this part of what its source was. */
  private static final double WORTHWHILE = 0.85;

  /** The same if a shard must be split for it. */
  private static final double WORTH_A_SPLIT = 0.7;

  private static final int DISK_PER_LEAST_MOVE = 200;
  private static final int DISK_PER_SLACK = 16;
  private static final int MOST_MOVES = 16;

  /** What to begin. */
  sealed interface Action {}

  record Split(Shard shard, String reason) implements Action {}

  record Begin(Move move) implements Action {}

  /** A move that is worthwhile, and how full the fuller of its two disks would be. */
  private record Option(Shard shard, String from, String to, double peak) {}

  private final Layout layout;
  private final ShardingSettings settings;
  private final Disks disks;
  private final PlacementRules rules;
  private final SplitRules splits;
  private final List<Move> moves;
  private final List<Shard> live;

  private final Set<Disk> moving = new HashSet<>();
  private final Set<Disk> rewriting = new HashSet<>();

  /** Those that are to get room: by what is under way, or by what waits for its turn. */
  private final Set<Disk> awaitingRelief = new HashSet<>();

  private @Nullable Action action;
  private String obstacle = "";

  ShardPlan(Catalog catalog, Disks disks, PlacementRules rules) {
    this.disks = disks;
    this.rules = rules.asOf(catalog);
    layout = catalog.layout();
    settings = new ShardingSettings(catalog);
    splits = new SplitRules(layout, disks, settings.boundBytes());
    moves = Moves.of(catalog).all();
    live = disks.largestFirst();
    noteWork();
    for (Shard shard : live) {
      if (isAtRest(shard) && disks.bytes(shard) > splits.bound(shard)) {
        split(
            shard,
            "it takes %,d MiB, and its bound is %,d"
                .formatted(disks.bytes(shard) >> 20, splits.bound(shard) >> 20));
      }
    }
    disks.fullestFirst().stream().filter(disk -> disk.fill() > FILLING).forEach(this::relieve);
  }

  @Nullable Action action() {
    return action;
  }

  /** What only an operator can remove, or the empty string. */
  String obstacle() {
    return obstacle;
  }

  /** The halves of splits that are still being rewritten. */
  List<Shard> halves() {
    return live.stream()
        .filter(shard -> disks.holders(shard).anyMatch(node -> disks.rewrites(shard, node)))
        .toList();
  }

  /** Whether a move or a rewrite is under way on a node's disk. */
  boolean isBeingRelieved(String node) {
    return moving.contains(disks.of(node)) || rewriting.contains(disks.of(node));
  }

  /** The nodes where further loads might take the room that their relief needs. */
  List<String> crowded() {
    return disks.fullestFirst().stream()
        .filter(this::isCrowded)
        .flatMap(disk -> disk.nodes.stream())
        .sorted()
        .toList();
  }

  /**
   * A shard whose split is held up, as by a move or a dead voter, must not outgrow the room for it.
   */
  private boolean isCrowded(Disk disk) {
    long largest = disks.shardsOn(disk).mapToLong(disks::bytes).max().orElse(0);
    long needed = disk.capacity() / DISK_PER_SLACK + largest * (rewriting.contains(disk) ? 4 : 2);
    return (awaitingRelief.contains(disk) && disk.freeBytes < needed)
        || disks.shardsOn(disk).anyMatch(shard -> splits.isUrgent(shard, disk));
  }

  private void noteWork() {
    for (Shard shard : live) {
      for (String node : disks.holders(shard).toList()) {

        if (disks.rewrites(shard, node)) {
          rewriting.add(disks.of(node));
        }
      }
    }
    for (Move move : moves) {
      Stream.of(move.from(), move.to()).filter(disks::answers).map(disks::of).forEach(moving::add);
    }
    awaitingRelief.addAll(moving);
    awaitingRelief.addAll(rewriting);
    for (String node : disks.nodes()) {
      if (disks.report(node).shards().keySet().stream()
          .anyMatch(id -> id < layout.shards().size() && layout.shard(id).retired())) {
        awaitingRelief.add(disks.of(node));
      }
    }
  }

  private boolean isAtRest(Shard shard) {
    return moves.stream().noneMatch(move -> move.shard() == shard.id())
        && shard.nodes().stream()
            .allMatch(
                node ->
                    disks.serves(shard, node)
                        && !disks.rewrites(shard, node)
                        && !settings.isDrained(node));
  }

  private void split(Shard shard, String reason) {
    if (!splits.isDivisible(shard)) {
      return;
    }
    if (splits.canSplit(shard)) {
      disks.holders(shard).map(disks::of).forEach(awaitingRelief::add);
    }
    List<String> full = splits.tooFullToSplit(shard);
    if (!full.isEmpty() && !splitsInTurns(shard, full)) {
      obstacle = "%s has no room to split %s".formatted(full.getFirst(), layout.nameOf(shard));
    } else if (action == null
        && disks.holders(shard).map(disks::of).noneMatch(rewriting::contains)) {
      action = new Split(shard, reason);
    }
  }

  /**
   * Whether nodes with no room for both halves can rewrite one, move it away, and then rewrite the
   * other. Each needs a disk of its own to move it to. A shard that can leave whole does that.
   */
  private boolean splitsInTurns(Shard shard, List<String> full) {
    Set<Disk> taken = new HashSet<>();
    for (String from : full) {
      if (disks.fill(from) <= FILLING
          || options(shard, from, 1, WORTHWHILE, 1).findAny().isPresent()) {
        return false;
      }
      options(shard, from, 2, WORTHWHILE, 1)
          .map(option -> disks.of(option.to))
          .filter(target -> !taken.contains(target))
          .findFirst()
          .ifPresent(taken::add);
    }
    return taken.size() == full.size() && splits.hasRoomForOneHalf(shard);
  }

  /** A shard is split only if none can leave whole, and a half can. */
  private void relieve(Disk disk) {
    if (moving.contains(disk)) {
      return;
    }
    String reason =
        "shards fill %.0f%% of the disk of %s".formatted(100 * disk.fill(), disk.nodes.getFirst());
    List<Option> options =
        options(disk, 1)
            .filter(
                option ->
                    disks.bytes(option.shard) <= splits.bound(option.shard)
                        || !splits.isDivisible(option.shard)
                        || !splits.tooFullToSplit(option.shard).isEmpty())
            .toList();
    if (!options.isEmpty()) {
      awaitingRelief.add(disk);
      if (action == null && moves.size() < MOST_MOVES) {
        action =
            options.stream()
                .filter(option -> !moving.contains(disks.of(option.to)))
                .min(
                    Comparator.comparingDouble(Option::peak)
                        .thenComparingDouble(option -> disks.fill(option.to)))
                .map(
                    best -> new Begin(new Move(best.shard.id(), best.from, best.to, false, reason)))
                .orElse(null);
      }
    } else if (!awaitingRelief.contains(disk) && disks.shardsOn(disk).allMatch(this::isAtRest)) {
      long least = Math.max(SplitRules.LEAST_SPLIT_BYTES, disk.capacity() / DISK_PER_SPREAD_SHARD);
      Optional<Shard> coarse =
          options(disk, 2)
              .map(Option::shard)
              .filter(shard -> disks.bytes(shard) > least && splits.isDivisible(shard))
              .findFirst();
      if (coarse.isPresent() && moves.isEmpty()) {
        split(coarse.get(), reason + ", and only a half fits elsewhere");
      } else if (coarse.isEmpty() && disk.fill() > NEARLY_FULL && obstacle.isEmpty()) {
        obstacle =
            "the disk of %s is nearly full, and no other can take its shards%s"
                .formatted(
                    disk.nodes.getFirst(),
                    disks
                            .shardsOn(disk)
                            .anyMatch(
                                shard ->
                                    rules
                                        .confinement()
                                        .stores()
                                        .contains(layout.store(shard.store()).name()))
                        ? "; a --no-copy store moves only by 'cluster drain --on'"
                        : "");
      }
    }
  }

  /**
   * For one of so many parts of each shard. Free room passes, so a lack of it is no reason to
   * split.
   */
  private Stream<Option> options(Disk source, int parts) {
    double gain = parts == 1 ? WORTHWHILE : WORTH_A_SPLIT;
    return source.nodes.stream()
        .flatMap(
            from ->
                disks.shardsOn(from).stream()
                    .flatMap(shard -> options(shard, from, parts, gain, parts)));
  }

  /**
   * For one of so many parts of a replica.
   *
   * @param gain a target ends no fuller than this part of what its source is
   * @param roomFor how many such parts must fit on the target, each with its merge
   */
  private Stream<Option> options(Shard shard, String from, int parts, double gain, int roomFor) {
    Disk source = disks.of(from);
    double limit = gain * source.fill();
    long bytes = disks.bytes(shard) / parts;
    if (bytes <= source.capacity() / DISK_PER_LEAST_MOVE
        || shard.isMirror(from)
        || !isAtRest(shard)) {
      return Stream.empty();
    }
    Stream.Builder<Option> options = Stream.builder();
    for (String to : disks.nodes()) {
      Disk target = disks.of(to);
      if (target.fill() >= limit || settings.isDrained(to)) {
        continue;
      }
      long arriving = bytes + mirroredBytes(shard, from, to);
      if (target.fillWith(arriving) <= limit
          && target.freeBytes >= 2L * roomFor * arriving
          && rules.allow(layout, disks, shard, from, to)) {
        options.add(
            new Option(
                shard, from, to, Math.max(source.fillWith(-bytes), target.fillWith(arriving))));
      }
    }
    return options.build();
  }

  /** Of the mirrors that would follow a voter of their host. */
  private long mirroredBytes(Shard host, String from, String to) {
    return disks.shardsOn(from).stream()
        .filter(
            shard ->
                shard.store() != host.store()
                    && shard.followers().contains(new Shard.Follower(from, host.store()))
                    && !shard.nodes().contains(to)
                    && shard.fromKey() < host.toKey()
                    && host.fromKey() < shard.toKey())
        .mapToLong(disks::bytes)
        .sum();
  }
}
