package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Links;
import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.NodeFolder;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Faults in which most of the ledger loses data while the replicas keep theirs. Each ends in a
 * rebuild.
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
    wipe(status.withRole("ledger"));
    rebuild(victims);
  }

  /** The members and gateways start first, and are asked what an old ledger can answer alone. */
  void rollBack() throws IOException, InterruptedException {
    List<String> members = status.withRole("ledger");
    for (String member : members) {
      cluster().pause(member, true);
      cluster().backup(member + "-ledger").copyFrom(folderOf(member));
      cluster().pause(member, false);
    }
    workload.crowd(0);
    kill(Fault.ROLLED_BACK_LEDGER, status.names());
    for (String member : members) {
      folderOf(member).copyFrom(cluster().backup(member + "-ledger"));
    }
    cluster().start(ledgerAndGateways());
    Nemesis.await(
        cluster(), ledgerAndGateways()::contains, node -> !node.state().equals("unreachable"));
    for (int question = 0; question < QUESTIONS; question++) {
      workload.askOfNoStore();
      Thread.sleep(500);
    }
    rebuild(status.names());
  }

  private void kill(Fault fault, List<String> nodes) throws IOException, InterruptedException {
    operator.victims().addAll(nodes);
    operator.log().accept(fault.label() + " " + String.join(",", nodes));
    cluster().kill(nodes);
  }

  private void wipe(List<String> members) throws IOException, InterruptedException {
    for (String member : members) {
      folderOf(member).empty();
    }
  }

  private void rebuild(List<String> stopped) throws IOException, InterruptedException {
    cluster().start(stopped);
    // Clients meet the members, once those listen.
    Nemesis.await(cluster(), _ -> true, node -> !node.state().equals("unreachable"));
    Thread.sleep(random.nextInt(5000));
    operator.log().accept(operator.run("ledger-rebuild").replace('\n', ' '));
  }

  private List<String> ledgerAndGateways() {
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
