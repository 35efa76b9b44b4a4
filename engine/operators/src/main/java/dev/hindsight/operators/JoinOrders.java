package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The steps that the rows of one join took in an analysis, where it may have tried several orders.
 */
final class JoinOrders {
  private record Turn(long placed, int member) {}

  private record Taken(JoinStep step, long rows) {}

  private final JoinStep planned;
  private final Map<Turn, Taken> taken = new HashMap<>();

  JoinOrders(JoinStep planned) {
    this.planned = planned;
  }

  void took(JoinStep step, long rows) {
    taken.merge(
        new Turn(step.placed(), step.member()),
        new Taken(step, rows),
        (old, more) -> new Taken(more.step, old.rows + more.rows));
  }

  JoinOrders plus(JoinOrders other) {
    other.taken.values().forEach(each -> took(each.step, each.rows));
    return this;
  }

  /** The counted items, in the order that most rows took. */
  List<Integer> items() {
    List<Integer> items = new ArrayList<>();
    for (JoinStep step = planned; step != null; step = step.next()) {
      long placed = step.placed();
      step =
          taken.values().stream()
              .filter(each -> each.step.placed() == placed && each.rows > 0)
              .max(
                  Comparator.comparingLong(Taken::rows)
                      .thenComparingInt(each -> each.step.member()))
              .map(Taken::step)
              .orElse(step);
      if (step.counter() != Plan.Stage.UNCOUNTED) {
        items.add(step.counter());
      }
    }
    return items;
  }
}
