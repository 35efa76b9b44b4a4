package dev.hindsight.simulation;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.keeper.KeptOutlines;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.replica.SimulatedNode;
import dev.hindsight.simulation.Branch.Written;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Knows all that any member has committed, and checks each step that members and replicas take. */
final class Chronicle implements SimulatedRaft.Observer, SimulatedNode.Observer {
  final List<String> broken = new ArrayList<>();

  /** How often each kind of thing has happened. */
  final Map<String, Integer> counts = new TreeMap<>();

  /** By era. */
  final Map<Long, Branch> branches = new LinkedHashMap<>();

  /** By store, the keepers that any layout has given it. */
  final Map<String, Set<List<String>>> keeperSets = new TreeMap<>();

  /** The share of steps at which the keepers' disks are read. */
  double inspectedShare = 1;

  private final SimulatedCluster cluster;
  private final Map<Position, Entry> entries = new HashMap<>();
  private final Map<Long, LogOutline> furthestByHistory = new HashMap<>();
  private final Map<String, Set<Written>> byName = new HashMap<>();
  private final Map<WriteId, Set<Written>> byId = new HashMap<>();
  private final Map<String, List<Lineage>> everHeld = new HashMap<>();
  private Branch newest;
  private boolean replaying;

  Chronicle(SimulatedCluster cluster) {
    this.cluster = cluster;
    newest = new Branch(this, cluster.plan.layout());
  }

  /** The one that committed last. */
  Branch newest() {
    return newest;
  }

  void count(String event) {
    counts.merge(event, 1, Integer::sum);
  }

  @Override
  public void failed(String promise) {
    cluster.simulator.note("BROKEN: " + promise);
    broken.add(promise);
  }

  @Override
  public void copied() {
    count("copy of a shard");
  }

  @Override
  public void founded(long era, List<byte[]> image) {
    if (!branches.containsKey(era)) {
      KeptLog seed = KeptLog.of(image);
      seed.unsettled().forEach(entry -> entries.putIfAbsent(entry.position(), entry));
      Branch branch = new Branch(this, cluster.plan.layout());
      replaying = true;
      LongStream.rangeClosed(1, seed.outline().last().index())
          .mapToObj(seed.outline().lineage()::at)
          .map(entries::get)
          .forEach(branch::append);
      replaying = false;
      branches.put(era, branch);
      boolean forced = seed.outline().ancestry().name() == era;
      cluster.costs.founded(forced);
      count(forced ? "forced start" : "cold start");
      cluster.simulator.note(
          "founded " + seed.outline().lineage() + " " + seed.outline().ancestry());
    }
    if (!branches.get(era).outline().lineage().contains(KeptLog.of(image).outline().last())) {
      failed("two logs began era " + era);
    }
  }

  @Override
  public void committed(Proposal proposal, LogStateMachine machine) {
    Position position = machine.view().outline().last();
    Branch branch = branches.get(position.era());
    if (position.index() > branch.outline().last().index()) {
      Entry entry = new Entry(position, proposal);
      entries.put(position, entry);
      newest = branch;
      branch.append(entry);
      checkOneHistory(branch);
      if (position.index() % 16 == 0 && !branch.hasImage(machine.image())) {
        failed("a member's state is not what its log leads to, at " + position);
      }
    } else if (!branch.outline().lineage().contains(position)
        || entries.get(position).content().id() != proposal.id()) {
      failed("two entries were committed at " + position);
    }
  }

  private void checkOneHistory(Branch branch) {
    long history = cluster.costs.isLedgerIntact() ? -1 : branch.catalog().timeline().name();
    for (long name : List.of(history, branch.catalog().timeline().name())) {
      LogOutline own = branch.outline();
      LogOutline other = furthestByHistory.getOrDefault(name, own);
      furthestByHistory.put(name, other.settled() > own.settled() ? other : own);
      long both = Math.min(own.settled(), other.settled());
      if (!own.lineage().at(both).equals(other.lineage().at(both))) {
        failed(
            "two histories were executed: "
                + other.lineage().at(both)
                + " and "
                + own.lineage().at(both));
      }
    }
  }

  void executed(Branch branch, Entry entry, Command command, Catalog before, Catalog after) {
    if (replaying) {
      return;
    }
    if (before.timeline().name() == branch.outline().ancestry().name() && inspects()) {
      Collection<List<String>> stores =
          Roster.of(before.layout(), before.outages().waived()).keepers().values();
      if (2 * stores.stream().filter(keepers -> mostHaveHeld(keepers, entry.position())).count()
          < stores.size()) {
        failed("fewer than half of the stores held " + entry.position() + " when it was executed");
      }
    }
    if (after.version() > before.version() || command instanceof Command.HandedOver) {
      Object what = command instanceof Command.Amend amend ? amend.change() : command;
      count(
          command instanceof Command.Commit commit && commit.isUnstaged()
              ? "unstaged Commit"
              : what.getClass().getSimpleName());
      cluster.simulator.note(
          "%s gives version %d to %s"
              .formatted(
                  entry.position(),
                  after.version(),
                  command instanceof Command.Commit commit
                      ? Request.nameIn(commit.record()) + Arrays.toString(commit.record().shards())
                      : what));
      for (Store store : after.layout().liveStores()) {
        keeperSets
            .computeIfAbsent(store.name(), _ -> new LinkedHashSet<>())
            .add(Roster.keepersOf(after.layout(), store.id()));
      }
      if (command instanceof Command.Fence fence && isNeedless(fence, branch, before)) {
        failed("a store was fenced, though nothing was lost: " + command);
      }
    }
  }

  /**
   * A fence needs an entry that names the store and that this branch lacks, or else a majority of
   * keepers that have lost or given up their logs.
   */
  private boolean isNeedless(Command.Fence fence, Branch branch, Catalog before) {
    String store = before.layout().store(fence.store()).name();
    if (cluster.costs.isFenceNeedless()) {
      return true;
    }
    if (fence.lost().equals(Position.NONE)
        && keeperSets.get(store).stream()
            .anyMatch(keepers -> isMost(keepers, cluster.costs::hasLostData))) {
      return false;
    }
    return entries.values().stream()
        .filter(entry -> entry.index() >= fence.lost().index())
        .filter(entry -> !branch.outline().lineage().contains(entry.position()))
        .noneMatch(entry -> names(entry, store));
  }

  private boolean names(Entry entry, String store) {
    List<Store> stores = branches.get(entry.position().era()).layout().stores();
    // An entry that was never executed may name a store that it would have added.
    return Store.idsIn(entry.content().stores())
        .anyMatch(id -> id >= stores.size() || stores.get(id).name().equals(store));
  }

  Stream<String> keepersThatHeld(String store, Written written) {
    return keeperSets.get(store).stream()
        .flatMap(List::stream)
        .filter(keeper -> hasHeld(keeper, written.position()));
  }

  int timesSent(String name) {
    return cluster.clients.timesSent.getOrDefault(name, 0);
  }

  void wrote(String name, Written written) {
    byName.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(written);
    byId.computeIfAbsent(written.id(), _ -> new LinkedHashSet<>()).add(written);
  }

  @Override
  public void applies(String store, ShardCommits.Link link) {
    if (inspects()
        && byId.getOrDefault(link.id(), Set.of()).stream()
            .noneMatch(written -> hasHeld(store, written))) {
      failed("a replica applied version " + link.version() + " before store " + store + " held it");
    }
  }

  /** Gives the execution that a client has been told of. */
  Optional<Written> acknowledged(String name, long version) {
    List<Written> told =
        byName.getOrDefault(name, Set.of()).stream()
            .filter(written -> written.version() == version)
            .toList();
    if (told.isEmpty() || (inspects() && told.stream().noneMatch(this::isDurable))) {
      failed(name + " was acknowledged before its stores and shards had it on disk");
    }
    return told.stream().findFirst();
  }

  private boolean isDurable(Written written) {
    return written.stores().keySet().stream()
            .allMatch(store -> hasHeld(store, written) || wasDropped(store, written))
        && written.shards().stream()
            .allMatch(
                shard ->
                    hasChanged(shard)
                        || isMost(
                            shard.voters(),
                            voter ->
                                cluster.costs.hasLostData(voter)
                                    || cluster.node(voter).disk().lastCommit(shard.id())
                                        >= written.version()
                                    || hasHeld(voter, written.position())));
  }

  private boolean hasChanged(Shard shard) {
    return branches.values().stream()
        .flatMap(branch -> branch.layout().shards().stream())
        .anyMatch(
            other ->
                other.id() == shard.id() && (other.retired() || other.epoch() > shard.epoch()));
  }

  /** Whether an era, up to that of the first history, has known of both. */
  boolean hadMet(Timeline timeline, Timeline other) {
    return branches.entrySet().stream()
        .filter(branch -> branch.getKey() <= timeline.era())
        .map(branch -> branch.getValue().outline().ancestry())
        .anyMatch(both -> both.covers(timeline.ancestry()) && both.covers(other.ancestry()));
  }

  boolean wasDropped(String store, Written written) {
    return branches.values().stream()
        .anyMatch(
            branch ->
                branch.executions.contains(written)
                    && !written.stores().get(store).equals(branch.births.get(store)));
  }

  private boolean inspects() {
    return cluster.simulator.random.nextDouble() < inspectedShare;
  }

  private boolean hasHeld(String store, Written written) {
    return keeperSets.get(store).stream()
        .anyMatch(keepers -> mostHaveHeld(keepers, written.position()));
  }

  private boolean hasHeld(String node, Position position) {
    BooleanSupplier known =
        () ->
            everHeld.getOrDefault(node, List.of()).stream().anyMatch(log -> log.contains(position));
    if (!known.getAsBoolean()) {
      inspect(node);
    }
    return known.getAsBoolean();
  }

  private boolean mostHaveHeld(List<String> keepers, Position position) {
    return isMost(keepers, keeper -> hasHeld(keeper, position));
  }

  private static boolean isMost(List<String> nodes, Predicate<String> test) {
    return 2 * nodes.stream().filter(test).count() > nodes.size();
  }

  /** Notes and gives the logs that a node would have after a power cut. */
  List<LogOutline> inspect(String node) {
    List<LogOutline> found = KeptOutlines.in(cluster.copyOf(node).keeperFolder());
    List<Lineage> known = everHeld.computeIfAbsent(node, _ -> new ArrayList<>());
    for (LogOutline log : found) {
      known.removeIf(shorter -> log.lineage().contains(shorter.last()));
      known.add(log.lineage());
    }
    return found;
  }
}
