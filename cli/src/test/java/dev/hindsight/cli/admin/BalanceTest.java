package dev.hindsight.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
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
        List.of(new Balance.Addition(0, "b1"), new Balance.Addition(0, "b2")), balance.plan(10));
    assertEquals(1.1, Collections.max(balance.loads().values()), 1e-9);
  }

  @Test
  void evenOrIdleTrafficAddsNothing() {
    assertEquals(List.of(), new Balance(LAYOUT, Map.of(0, 2.0, 1, 1.9), NODES).plan(10));
    assertEquals(List.of(), new Balance(LAYOUT, Map.of(), NODES).plan(10));
  }
}
