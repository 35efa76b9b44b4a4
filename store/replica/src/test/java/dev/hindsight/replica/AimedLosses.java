package dev.hindsight.replica;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Losses of the ledger in states that a {@link LossStorm} would hardly ever meet by chance. */
record AimedLosses(LossStorm storm, Aim aim) {
  private static final String FIRST_NODE = "spare";
  private static final int MOST_TRIES = 100;

  enum Aim {
    NOTHING,
    FIRST_NODE_LOST,
    REBUILD_UNHEARD,
    COMMIT_DROPPED;

    List<String> firstVoters(int store) {
      return this == FIRST_NODE_LOST ? List.of(FIRST_NODE) : LossStorm.nodesOf(store);
    }
  }

  void before() {
    if (aim == Aim.FIRST_NODE_LOST) {
      loseTheFirstNode();
    }
  }

  /** The storm has healed. No write follows, which could cover up what these leave behind. */
  void after() {
    switch (aim) {
      case NOTHING, FIRST_NODE_LOST -> {}
      case REBUILD_UNHEARD -> loseARebuild();
      case COMMIT_DROPPED -> dropACommit();
    }
  }

  /** It held every store and was drained. It then starts empty and alone, like a new cluster. */
  private void loseTheFirstNode() {
    for (int store = 0; store < LossStorm.STORES; store++) {
      for (String node : LossStorm.nodesOf(store)) {
        amend(new LayoutChange.AddFollower(store, node));
        amend(new LayoutChange.AddVoter(store, node));
      }
      amend(new LayoutChange.DropNode(store, FIRST_NODE));
    }
    sendRequests();
    storm.nodes.values().forEach(SimulatedNode::kill);
    storm.ledger.putBack(null);
    storm.startEmpty(FIRST_NODE);
    storm.startGateways();
    sendRequests();
    rebuildFromTheFirstLayout();
    storm.nodes.values().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::start);
    rebuildFromTheFirstLayout();
  }

  /** As an operator whose folder has noted no later one. */
  private void rebuildFromTheFirstLayout() {
    storm.rebuild(
        LedgerRebuild.Absent.NONE,
        network -> NewestLayout.among(network, LossStorm.NODES, storm.firstLayout));
  }

  private void amend(LayoutChange change) {
    long epoch = storm.ledger.catalog().layout().epoch();
    for (int tries = 0; storm.ledger.catalog().layout().epoch() == epoch; tries++) {
      if (tries == MOST_TRIES) {
        throw new AssertionError("the ledger never takes " + change);
      }
      storm.gateways[0].ledger().amend(change);
      storm.simulator.run(300);
    }
  }

  private void sendRequests() {
    for (int left = 10; left > 0; left--) {
      storm.request(true);
      storm.simulator.run(300);
    }
  }

  /** Only gateways hear from the rebuilt ledger before it is lost again, and they die with it. */
  private void loseARebuild() {
    storm.simulator.lose =
        message ->
            message.to().equals(SimulatedClient.LEDGER)
                && LossStorm.NODES.contains(message.from())
                && !message.body().equals(Simulator.REPLY);
    long first = versionAfterARebuild();
    long second = versionAfterARebuild();
    if (second <= first) {
      storm.broken.add("a rebuild gave version " + second + " after " + first);
    }
    storm.heal();
  }

  private long versionAfterARebuild() {
    storm.ledger.putBack(null);
    storm.startGateways();
    storm.rebuild(LedgerRebuild.Absent.NONE, storm.firstLayout);
    storm.simulator.run(1_000);
    storm.gateways[0].ledger().snapshot();
    storm.simulator.run(100);
    return storm.gateways[0].ledger().latest().version();
  }

  /** One voter alone hears of a commit, misses the rebuild, and returns. */
  private void dropACommit() {
    Random random = storm.simulator.random;
    int store = random.nextInt(LossStorm.STORES);
    Shard shard = storm.ledger.catalog().layout().shardsOf(store).getFirst();
    String voter = shard.voters().get(random.nextInt(shard.voters().size()));
    storm.deafen(name -> LossStorm.NODES.contains(name) && !name.equals(voter));
    storm.record.write(random, IntStream.of(store), storm.gateways[0].committer());
    storm.simulator.run(1_500);
    storm.nodes.get(voter).kill();
    storm.ledger.putBack(null);
    storm.simulator.lose = _ -> false;
    storm.rebuild(new LedgerRebuild.Absent(Set.of(voter), Set.of()), storm.firstLayout);
    storm.simulator.run(random.nextInt(1_500));
    storm.heal();
  }
}
