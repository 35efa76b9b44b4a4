package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Links;
import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.NodeFolder;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Faults in which most of the ledger loses data while the replicas keep theirs. Each ends in an
 * operator's command.
 */
record LedgerLosses(Operator operator, Workload workload, Status status, SplittableRandom random) {
  private static final int FAR_MILLIS = 20;
  private static final int QUESTIONS = 10;

  void lose(List<String> members) throws IOException, InterruptedException {
    kill(Fault.LOST_LEDGER, members);
    wipe(members);
    rebuild(members);
  }

  /** The replicas run on, but never hear of the last commits from a gateway. */
  void loseWithGateways() throws IOException, InterruptedException {
    loseAmidWrites(Fault.LOST_LEDGER_AND_GATEWAYS, ledgerAndGateways());
  }

  void loseInACrash() throws IOException, InterruptedException {
    loseAmidWrites(Fault.CRASH_AND_LOST_LEDGER, status.names());
  }

  private void loseAmidWrites(Fault fault, List<String> victims)
      throws IOException, InterruptedException {
    killAmidWrites(fault, victims);
    wipe(status.withRole("ledger"));
    rebuild(victims);
  }

  void killAmidWrites(Fault fault, List<String> victims) throws IOException, InterruptedException {
    List<String> gateways = status.withRole("gateway");
    List<String> replicas = status.withRole("replica");
    Rule far =
        Rule.delay(
            (from, to) ->
                (gateways.contains(from) && replicas.contains(to))
                    || (gateways.contains(to) && replicas.contains(from)),
            FAR_MILLIS);
    Links links = cluster().links();
    links.add(far);
    try {
      workload.crowd(random.nextInt(gateways.size()));
      // What is in flight at the kill never arrives.
      victims.forEach(links::holdOpenConnections);
      kill(fault, victims);
      links.resetHeldConnections();
    } finally {
      links.remove(far);
    }
  }

  /** The members and gateways start first, and are asked what an old ledger can answer alone. */
  void rollBack() throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    save(members);
    workload.crowd(0);
    kill(Fault.ROLLED_BACK_LEDGER, status.names());
    putBack(members);
    cluster().start(ledgerAndGateways());
    Nemesis.await(
        cluster(), ledgerAndGateways()::contains, node -> !node.state().equals("unreachable"));
    askOfNoStore();
    rebuild(status.names());
  }

  /**
   * Of a shard's voters, one is as old as the ledger, one is empty, and the one that knows better
   * returns late.
   */
  void rollBackWithAnEmptyVoter() throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    List<String> voters =
        Choices.shuffled(status.voters(Choices.any(status.shards(), random)), random);
    if (voters.size() < 3
        || !status.canSpare(voters.subList(0, 1))
        || !status.canSpare(voters.subList(1, 2))) {
      rollBack();
      return;
    }
    List<String> late = voters.subList(2, voters.size());
    kill(Fault.KILL, voters.subList(0, 1));
    save(members);
    workload.crowd(0);
    kill(Fault.OLD_LEDGER_AND_EMPTY_VOTER, status.names());
    operator.log().accept(Fault.EMPTY_DISK.label() + " " + voters.get(1) + ", late " + late);
    cluster().files(voters.get(1)).empty();
    putBack(members);
    start(without(status.names(), late), late);
    askOfNoStore();
    rebuild(late);
  }

  static List<String> without(List<String> nodes, List<String> absent) {
    return nodes.stream().filter(node -> !absent.contains(node)).toList();
  }

  void askOfNoStore() throws InterruptedException {
    for (int question = 0; question < QUESTIONS; question++) {
      workload.askOfNoStore();
      Thread.sleep(500);
    }
  }

  /** The gateways run on. What is lost is a split, or only what the clients did meanwhile. */
  void rollBackAlone(ShardChanges layout) throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    save(members);
    if (random.nextBoolean()) {
      layout.split();
    }
    workload.crowd(0);
    kill(Fault.OLD_LEDGER_UNDER_GATEWAYS, members);
    putBack(members);
    rebuild(members);
  }

  /**
   * If a majority can do without it, one member misses both, and returns with the first history.
   */
  void loseTwice() throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    List<String> absent = spare(members);
    List<String> present = without(members, absent);
    kill(Fault.TWO_REBUILDS, members);
    for (int round = 0; round < 2; round++) {
      cluster().kill(present);
      wipe(present);
      start(present, absent);

      run(
          absent.isEmpty()
              ? new String[] {"ledger-rebuild"}
              : new String[] {"ledger-rebuild", "--without", absent.getFirst()});
    }
    new ForcedStarts(this).startExcused(absent);
  }

  /** The member that is not waited for may have the longest log. */
  void override() throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    List<String> absent = spare(members);
    kill(Fault.OVERRIDE, members);
    start(without(members, absent), absent);
    // Four of five start by themselves.
    if (!absent.isEmpty() && members.size() == 3) {
      run("ledger-override");
    }
    Thread.sleep(random.nextInt(5000));
    cluster().start(absent);
  }

  /**
   * Rebuilds without the nodes that are late, and waives the stores that cannot do without them.
   */
  void rebuildWithout(List<String> late) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("ledger-rebuild"));
    late.forEach(node -> command.add("--without=" + node));
    status.storesSilencedBy(late).forEach(store -> command.add("--waive=" + store));
    run(command.toArray(String[]::new));
  }

  /** A majority of a shard's voters, with as few ledger members as can be. */
  List<String> mostVoters(Status.Shard shard) {
    List<String> voters = status.voters(shard);
    return voters.stream()
        .sorted(Comparator.comparing(status.withRole("ledger")::contains))
        .limit(voters.size() / 2 + 1)
        .toList();
  }

  /** Whether the ledger, a gateway and some store, as the ledger's witness, outlast these nodes. */
  boolean goesOnWithout(List<String> nodes) {
    return !nodes.containsAll(status.withRole("gateway"))
        && status.stores().stream().anyMatch(store -> status.canSpare(store, nodes));
  }

  /** One member, if there are three or more and the stores can do without its node. */
  List<String> spare(List<String> members) {
    return Choices.shuffled(members, random).stream()
        .filter(member -> status.canSpare(List.of(member)))
        .limit(members.size() < 3 ? 0 : 1)
        .toList();
  }

  void save(List<String> members) throws IOException, InterruptedException {
    for (String member : members) {
      cluster().pause(member, true);
      cluster().backup(member + "-ledger").copyFrom(folderOf(member));
      cluster().pause(member, false);
    }
  }

  void putBack(List<String> members) throws IOException, InterruptedException {
    for (String member : members) {
      folderOf(member).copyFrom(cluster().backup(member + "-ledger"));
    }
  }

  void kill(Fault fault, List<String> nodes) throws IOException, InterruptedException {
    operator.victims().addAll(nodes);
    operator.log().accept(fault.label() + " " + String.join(",", nodes));
    cluster().kill(nodes);
  }

  void wipe(List<String> members) throws IOException, InterruptedException {
    for (String member : members) {
      folderOf(member).empty();
    }
  }

  void rebuild(List<String> stopped) throws IOException, InterruptedException {
    start(stopped, List.of());
    run("ledger-rebuild");
  }

  void start(List<String> stopped, List<String> absent) throws IOException, InterruptedException {
    cluster().start(stopped);
    // Clients meet the members, once those listen.
    Nemesis.await(
        cluster(), node -> !absent.contains(node), node -> !node.state().equals("unreachable"));
    Thread.sleep(random.nextInt(5000));
  }

  void run(String... command) throws IOException, InterruptedException {
    operator.log().accept(operator.run(command).replace('\n', ' '));
  }

  List<String> ledgerAndGateways() {
    return status.names(
        node -> node.roles().contains("ledger") || node.roles().contains("gateway"));
  }

  private NodeFolder folderOf(String member) {
    return new NodeFolder(cluster().files(member).path().resolve("ledger"));
  }

  private Cluster cluster() {
    return operator.cluster();
  }
}
