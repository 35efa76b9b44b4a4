package dev.hindsight.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.NodeState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BalanceTest {
  private static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("a", List.of(List.of("a1", "a2"))))
          .with(new LayoutChange.AddStore("b", List.of(List.of("b1", "b2"))));
  private static final Map<String, Double> NODES =
      Map.of("a1", 0.0, "a2", 0.0, "b1", 0.0, "b2", 0.0);

  @Test
  void aHotShardSpreadsOverIdleNodes() {
    Balance balance = new Balance(LAYOUT, Map.of(0, 4.0, 1, 0.2), NODES);
    assertEquals(
        List.of(new Balance.Addition(0, "b1"), new Balance.Addition(0, "b2")),
        balance.plan(10, _ -> true));
    assertEquals(1.1, Collections.max(balance.loads().values()), 1e-9);
  }

  private static NodeReport report(long cpuNanos, int shard, long reads) {
    return new NodeReport(
        NodeState.READY, "", 1, List.of(), cpuNanos, Map.of(shard, reads), 1000, 0, 0, 0, 0);
  }

  @Test
  void historyFindsAShardThatWasBusyBeforeTheWatch() {
    ReplicaLoad quietNow =
        new ReplicaLoad(
            Map.of("a1", report(0, 0, 900), "b1", report(0, 1, 10)),
            Map.of("a1", report(5, 0, 901), "b1", report(5, 1, 11)),
            100);
    List<String> cell = List.of("a1", "b1");

    assertEquals(List.of(), quietNow.balance(LAYOUT, cell, List.of(), false).plan(10, _ -> true));
    assertEquals(
        List.of(new Balance.Addition(0, "b1")),
        quietNow.balance(LAYOUT, cell, List.of(), true).plan(10, _ -> true));
  }

  @Test
  void evenOrIdleTrafficAddsNothing() {
    assertEquals(List.of(), new Balance(LAYOUT, Map.of(0, 2.0, 1, 1.9), NODES).plan(10, _ -> true));
    assertEquals(List.of(), new Balance(LAYOUT, Map.of(), NODES).plan(10, _ -> true));
  }

  @Test
  void aConfinedStoreGetsNoReplicaOnOtherNodes() {
    Confinement confinement = new Confinement(List.of("a"));

    assertEquals(
        List.of(),
        new Balance(LAYOUT, Map.of(0, 4.0, 1, 0.2), NODES)
            .plan(10, more -> confinement.allows(LAYOUT, LAYOUT.shard(more.shard()), more.node())));
  }
}
