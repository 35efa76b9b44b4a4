package dev.hindsight.operators;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares a query's elapsed time among its steps. Each moment goes to the step that was entered
 * last, so a step's time includes its waits and what takes its rows, but no later step. It also
 * keeps the order in which joins took their steps.
 */
public final class StepClock {
  private final LongSupplier nanoTime;
  private final Map<Integer, Long> nanos = new HashMap<>();
  private final Map<Operator, JoinOrders> joins = new HashMap<>();
  private List<List<Integer>> detour = List.of();
  private int current = Plan.Stage.UNCOUNTED;
  private long sinceNanos;

  public StepClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Gives the time from now on to a step, and returns the one that had it. */
  int turnTo(int item) {
    long now = nanoTime.getAsLong();
    int former = current;
    nanos.merge(former, now - sinceNanos, Long::sum);
    current = item;
    sinceNanos = now;
    return former;
  }

  /** Null for a step that never ran here: a store may have run it along with the one before. */
  public @Nullable Long nanos(int item) {
    return nanos.get(item);
  }

  void joined(Operator join, JoinOrders orders) {
    joins.merge(join, orders, JoinOrders::plus);
  }

  /** Hears that another plan gave the answer, whose blocks have their items in these orders. */
  public void detoured(List<List<Integer>> blocks) {
    detour = blocks;
  }

  /** Forgets the joins of a plan that may be given up. */
  public void forgetJoins() {
    joins.clear();
  }

  /**
   * Orders of items that each amend those before them: the blocks of any detour, and then each join
   * that ran here, as most of its rows took it.
   */
  public List<List<Integer>> orders() {
    return Stream.concat(detour.stream(), joins.values().stream().map(JoinOrders::items)).toList();
  }
}
