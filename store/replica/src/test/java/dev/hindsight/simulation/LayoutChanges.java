package dev.hindsight.simulation;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.HindsightException;
import java.util.List;

/** An operator's random changes of the layout, each tried for some seconds. */
final class LayoutChanges {
  private static final int TRIES = 25;
  private static final int MOST_SHARDS = 12;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final DiskLosses losses;

  LayoutChanges(SimulatedCluster cluster, DiskLosses losses) {
    this.cluster = cluster;
    this.losses = losses;
    simulator = cluster.simulator;
  }

  void any() {
    Layout layout = cluster.layout();
    Store store = simulator.pick(layout.liveStores());
    String other = simulator.pick(layout.liveStores()).name();
    Shard shard = simulator.pick(layout.shardsOf(store.id()));
    String node =
        simulator.pick(simulator.random.nextBoolean() ? Plan.SPARES : cluster.plan.nodes());
    LayoutChange leave = new LayoutChange.DropNode(shard.id(), simulator.pick(shard.nodes()));
    List<LayoutChange> steps =
        switch (simulator.random.nextInt(12)) {
          case 0 -> List.of(new LayoutChange.SplitShard(shard.id()));
          case 1 ->
              List.of(
                  new LayoutChange.AddStore(
                      simulator.pick(Plan.letters("BCXY")), List.of(List.of(node))));
          case 2 ->
              List.of(
                  new LayoutChange.AddStore(
                      simulator.pick(Plan.letters("BCXY")), List.of(Plan.SPARES)));
          case 3 -> List.of(new LayoutChange.DropStore(store.name()));
          case 4, 5 -> List.of(new LayoutChange.AddMirror(store.name(), other));
          case 6 -> List.of(new LayoutChange.DropMirror(store.name(), other));
          case 7 -> List.of(leave);
          case 8 -> List.of(new LayoutChange.AddVoter(shard.id(), node), leave);
          default ->
              List.of(
                  new LayoutChange.AddFollower(shard.id(), node),
                  new LayoutChange.AddVoter(shard.id(), node),
                  leave);
        };
    cluster.revive(SimulatedCluster.OPERATOR);
    take(steps, TRIES);
    simulator.run(simulator.random.nextInt(600));
  }

  private void take(List<LayoutChange> steps, int tries) {
    if (steps.isEmpty() || tries == 0 || !isPossible(steps.getFirst())) {
      return;
    }
    Simulator.Host host = cluster.host(SimulatedCluster.OPERATOR);
    cluster
        .clients
        .amend(SimulatedCluster.OPERATOR, steps.getFirst())
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                take(steps.subList(1, steps.size()), TRIES);
              } else {
                host.afterMicros(100_000, () -> take(steps, tries - 1));
              }
            });
  }

  private boolean isPossible(LayoutChange change) {
    try {
      Layout next = cluster.layout().with(change);
      return next.shards().stream().filter(shard -> !shard.retired()).count() <= MOST_SHARDS
          && losses.admits(next);
    } catch (HindsightException impossible) {
      return false;
    }
  }
}
