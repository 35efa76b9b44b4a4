package dev.hindsight.simulation;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.replica.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Wipes disks and puts old ones back: any number of the members', and a minority of any shard's.
 */
final class DiskLosses {
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final List<Map<String, SimulatedRaft.Disk>> ledgerBackups = new ArrayList<>();
  private final Map<String, SimulatedNode.Disk> nodeBackups = new HashMap<>();

  /** The voters of each shard, in every layout that has been asked for. */
  private final Set<List<String>> voterSets = new LinkedHashSet<>();

  /** The nodes that have lost data, and not yet caught up. */
  private final Set<String> failed = new TreeSet<>();

  private boolean replaced;

  /**
   * Whether some nodes ask the old members, who could name their era to one that has lost its
   * promise.
   */
  private boolean nodesAreSplit;

  DiskLosses(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.simulator;
    ledgerBackups.add(cluster.emptyLedger());
    admits(cluster.plan.layout());
  }

  /** Whether a layout keeps the failed nodes a minority. If so, later losses do too. */
  boolean admits(Layout layout) {
    List<List<String>> sets =
        layout.shards().stream().filter(shard -> !shard.isDropped()).map(Shard::voters).toList();
    boolean safe = sets.stream().allMatch(this::isMostlySound);
    if (safe) {
      voterSets.addAll(sets);
    }
    return safe;
  }

  private boolean isMostlySound(List<String> voters) {
    return 2 * voters.stream().filter(failed::contains).count() < voters.size();
  }

  void backUp() {
    simulator.note("backup " + ledgerBackups.size());
    ledgerBackups.add(cluster.copyOfLedger());
    String node = simulator.pick(cluster.plan.nodes());
    nodeBackups.put(node, cluster.copyOf(node));
  }

  void loseNode() {
    if (nodesAreSplit) {
      return;
    }
    cluster.chronicle.branches.values().forEach(branch -> admits(branch.layout()));
    failed.removeIf(this::hasCaughtUp);
    String node = simulator.pick(cluster.plan.nodes());
    if (failed.add(node) && !voterSets.stream().allMatch(this::isMostlySound)) {
      failed.remove(node);
      return;
    }
    int kind = simulator.random.nextInt(3);
    simulator.note(List.of("wipe ", "damage ", "put back ").get(kind) + node);
    cluster.chronicle.count("lost disk of a node");
    cluster.putBack(
        node,
        switch (kind) {
          case 0 -> new SimulatedNode.Disk();
          case 1 -> cluster.node(node).disk().damaged(simulator.random);
          default -> nodeBackups.getOrDefault(node, new SimulatedNode.Disk());
        });
  }

  /** Ends the excuses that their losses gave. */
  void noteCaughtUpNodes() {
    failed.stream().filter(this::hasCaughtUp).forEach(cluster.costs::nodeCaughtUp);
  }

  /** Nobody gives a node back what it had of another branch, or what it kept for a store before. */
  private boolean hasCaughtUp(String node) {
    LogState logState = cluster.node(node).metadata().logState();
    boolean hasKept =
        cluster.chronicle.keeperSets.values().stream()
            .flatMap(Set::stream)
            .anyMatch(keepers -> keepers.contains(node));
    return !cluster.costs.mayLeaveWritesBehind()
        && cluster.operator.isCaughtUp(node)
        && (!hasKept || logState == LogState.CURRENT || logState == LogState.RETIRED);
  }

  private Map<String, SimulatedRaft.Disk> anyBackup() {
    int backup =
        simulator.random.nextInt(3) == 0
            ? 0
            : Math.max(0, ledgerBackups.size() - 1 - simulator.random.nextInt(4));
    simulator.note("take backup " + backup);
    return ledgerBackups.get(backup);
  }

  void loseMembers() {
    do {
      String member = simulator.pick(cluster.members);
      simulator.note("put back member " + member);
      cluster.putBack(Map.of(member, anyBackup().get(member)));
    } while (simulator.random.nextInt(3) == 0);
  }

  void loseLedger() {
    simulator.note("put back the ledger");
    cluster.chronicle.count("lost ledger");
    cluster.putBack(anyBackup());
  }

  /** The old process runs on, and some machines go on taking it for the member. */
  void replaceMember() {
    if (!replaced
        && cluster.statuses().stream().filter(MemberStatus::serves).count()
            == cluster.members.size()) {
      String member = simulator.pick(cluster.members);
      simulator.note("replace member " + member + ", while the old one runs on");
      cluster.chronicle.count("replaced member");
      cluster.replaceMember(
          member,
          SimulatedCluster.GATEWAYS.stream().filter(_ -> simulator.random.nextBoolean()).toList());
    }
  }

  void replaceMembers() {
    if (!replaced) {
      replaced = true;
      simulator.note("replace the members, while the old ones run on");
      cluster.chronicle.count("two ledgers");
      List<String> unaware =
          cluster.machines().stream()
              .filter(name -> !cluster.members.contains(name) && simulator.random.nextBoolean())
              .toList();
      nodesAreSplit = simulator.random.nextBoolean();
      cluster.replaceMembers(
          anyBackup(),
          unaware.stream()
              .filter(name -> nodesAreSplit || !cluster.nodes.containsKey(name))
              .toList());
    }
  }
}
