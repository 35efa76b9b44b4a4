package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Workload;
import dev.hindsight.faults.model.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Changes to the set of stores and nodes. A new node has no proxies and no disk of its own, so it
 * is removed again before any fault could choose it.
 */
record NodeChanges(Operator operator, Workload workload, Status status, SplittableRandom random) {
  private static final Duration IN_USE = Duration.ofSeconds(8);

  void addStore() throws IOException, InterruptedException {
    String store = "added" + (status.stores().size() + 1);
    addStore(store);
    workload.requests().addStore(store);
  }

  /**
   * Adds a store, replaces its content, rolls that back, and drops it. A gateway is stopped over
   * the drop, so that it comes back to a serving copy which still has the store.
   */
  void storeLife() throws IOException, InterruptedException {
    if (status.stores().contains(Stock.STORE)) {
      workload
          .stock()
          .withoutSteps(
              () -> {
                useAndDropStock();
                addStore(Stock.STORE);
              });
    } else {
      addStore(Stock.STORE);
      useAndDropStock();
    }
  }

  private void useAndDropStock() throws IOException, InterruptedException {
    Nemesis.awaitReady(operator.cluster());
    workload.stock().loadWronglyAndUndo(random);
    String gateway = Choices.any(status.withRole("gateway"), random);
    operator.victims().add(gateway);
    operator.run("stop", gateway);
    workload.stock().drop(() -> operator.run("drop-store", Stock.STORE));
    operator.cluster().start(List.of(gateway));
    Nemesis.awaitReady(operator.cluster());
    workload.stock().readEverywhere();
  }

  private void addStore(String store) throws IOException, InterruptedException {
    int replicas = status.voters(status.shards().getFirst()).size();
    String nodes =
        String.join(",", Choices.shuffled(status.withRole("replica"), random).subList(0, replicas));
    operator.run("add-store", store, "--replicas", String.valueOf(replicas), "--on", nodes);
  }

  void addGateway() throws IOException, InterruptedException {
    String node = add("add-gateway");
    int gateway = workload.gateways().add(operator.cluster().status().gateways().getLast());
    Thread.sleep(IN_USE);
    workload.gateways().retire(gateway);
    operator.run("remove-node", node);
  }

  /** Moves all of a node's replicas to a new node, and back. */
  void drain() throws IOException, InterruptedException {
    String drained = Choices.any(status.names(node -> !node.shards().isEmpty()), random);
    String added = moveOff(drained);
    Thread.sleep(IN_USE);
    moveBack(drained, added);
  }

  /** Gives the new node that has taken its replicas. */
  String moveOff(String drained) throws IOException, InterruptedException {
    String added = add("add-node");
    operator.run("drain", drained, "--on", added);
    return added;
  }

  void moveBack(String drained, String added) throws IOException, InterruptedException {
    operator.run("drain", added, "--on", drained);
    operator.run("remove-node", added);
  }

  /** The new node is idle, so that there is something to even out. */
  void rebalance() throws IOException, InterruptedException {
    String added = add("add-node");
    long replicas = operator.run("rebalance", "--watch", "5s").lines().count() - 1;
    operator.log().accept(replicas + " replicas added");
    Thread.sleep(IN_USE);
    operator.run("drain", added);
    operator.run("remove-node", added);
  }

  /** Gives the name of the node that the command adds, which comes last. */
  private String add(String command) throws IOException, InterruptedException {
    operator.run(command);
    return operator
        .cluster()
        .status()
        .names(node -> !status.names().contains(node.name()))
        .getLast();
  }
}
