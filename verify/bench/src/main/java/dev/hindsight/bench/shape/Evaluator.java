package dev.hindsight.bench.shape;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.shape.Shape.Triple;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a query from the graph's model by backtracking. For each partial row it takes next the
 * pattern with the fewest actual matches, so the index entries that it counts stand for the best
 * plan's. A lookup that repeats within a query is counted once, as a batched join would.
 */
public final class Evaluator {
  /** No query of a workload has more rows. */
  public static final int MOST_ROWS = 5_000;

  private static final int MOST_SOLUTIONS = 30_000;
  private static final int MOST_STEPS = 120_000;

  private final Graph graph;
  private final Lookups lookups;
  private final Shape shape;
  private final long[] row;
  private final int @Nullable [] order;
  private final int mostSteps;
  private final int[] filtersOf;
  private final List<long[]> solutions = new ArrayList<>();
  private final HashSet64 lookedUp = new HashSet64();
  private int steps;
  private int entries;

  /** An answer, with the index entries read for it and its size as compact JSON. */
  public record Outcome(Answer answer, int entries, int jsonBytes) {}

  private Evaluator(
      Graph graph, boolean withBulk, Shape shape, long[] row, int @Nullable [] order, int steps) {
    this.graph = graph;
    this.lookups = new Lookups(graph, withBulk);
    this.shape = shape;
    this.row = row.clone();
    this.order = order;
    this.mostSteps = steps;
    this.filtersOf = new int[row.length];
    shape.filters().forEach(filter -> filtersOf[filter.variable()]++);
  }

  /** The outcome for the row's constants, or null if the query is too heavy for a workload. */
  public static @Nullable Outcome answer(Graph graph, boolean withBulk, Shape shape, long[] row) {
    Evaluator evaluator = new Evaluator(graph, withBulk, shape, row, null, MOST_STEPS);
    if (!evaluator.run() || evaluator.solutions.size() > MOST_SOLUTIONS) {
      return null;
    }
    Table table = new Table(evaluator.graph, shape, evaluator.solutions);
    return table.size() > MOST_ROWS ? null : table.outcome(evaluator.entries);
  }

  /**
   * The steps that a fixed join order takes, up to a bound. Of the core's patterns that have a
   * known end, the one with the lowest priority goes next.
   */
  public static int steps(
      Graph graph, boolean withBulk, Shape shape, long[] row, int[] priorities, int bound) {
    Evaluator evaluator = new Evaluator(graph, withBulk, shape, row, priorities, bound);
    evaluator.run();
    return evaluator.steps;
  }

  /** Like every method below, returns false to stop the search. */
  private boolean run() {
    int[] values = shape.values();
    for (int i = 1; i < values.length; i++) {
      row[values[0]] = row[values[i]];
      if (!match(shape.core(), this::union)) {
        return false;
      }
    }
    return values.length > 0 || match(shape.core(), this::union);
  }

  private boolean union() {
    for (List<Triple> branch : shape.union()) {
      if (!match(branch, this::unlessPresent)) {
        return false;
      }
    }
    return !shape.union().isEmpty() || unlessPresent();
  }

  private boolean unlessPresent() {
    boolean present = !shape.absent().isEmpty() && !match(shape.absent(), () -> false);
    return steps <= mostSteps && (present || optional(0));
  }

  private boolean optional(int index) {
    if (index == shape.optionals().size()) {
      return order != null || solutions.add(row.clone());
    }
    boolean[] matched = {false};
    BooleanSupplier next =
        () -> {
          matched[0] = true;
          return optional(index + 1);
        };
    return match(shape.optionals().get(index), next) && (matched[0] || optional(index + 1));
  }

  private boolean match(List<Triple> group, BooleanSupplier next) {
    return match(group, (1 << group.size()) - 1, next);
  }

  private boolean match(List<Triple> group, int remaining, BooleanSupplier next) {
    if (++steps > mostSteps) {
      return false;
    }
    if (remaining == 0) {
      return next.getAsBoolean();
    }
    int index = cheapest(group, remaining);
    Triple triple = group.get(index);
    int rest = remaining & ~(1 << index);
    long subject = row[triple.subject()];
    long object = row[triple.object()];
    boolean fresh =
        order == null
            && lookedUp.add(Dice.roll(Dice.roll(subject, triple.property().id()), object));
    entries += fresh ? 1 : 0;
    if (subject != 0 && object != 0) {
      return !lookups.holds(triple, subject, object) || match(group, rest, next);
    }
    boolean forward = subject != 0;
    int slot = forward ? triple.object() : triple.subject();
    int[] found = {0};
    boolean going =
        lookups.each(
            triple,
            forward,
            forward ? subject : object,
            term -> {
              found[0]++;
              row[slot] = term;
              return (filtersOf[slot] > 0 && !shape.passes(row, slot, term))
                  || match(group, rest, next);
            });
    row[slot] = 0;
    entries += fresh ? Math.max(0, found[0] - 1) : 0;
    return going;
  }

  private int cheapest(List<Triple> group, int remaining) {
    int best = -1;
    long least = Lookups.UNUSABLE;
    for (int bits = remaining; bits != 0; bits &= bits - 1) {
      int index = Integer.numberOfTrailingZeros(bits);
      long cost = cost(group.get(index));
      if (order != null && group == shape.core() && cost < Lookups.UNUSABLE) {
        cost = order[index];
      }
      if (cost < least) {
        best = index;
        least = cost;
      }
    }
    if (best < 0) {
      throw new IllegalStateException(shape.name() + " has a pattern that no constant leads to");
    }
    return best;
  }

  /** Twice the matches, less one for a filtered variable, so that filters come before labels. */
  private long cost(Triple triple) {
    long subject = row[triple.subject()];
    long object = row[triple.object()];
    if ((subject == 0) == (object == 0)) {
      return subject == 0 ? Lookups.UNUSABLE : 0;
    }
    long cost = 2L * lookups.size(triple, subject != 0, subject | object);
    return cost - filtersOf[triple.object()];
  }
}
