package dev.hindsight.bench.heavy;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.heavy.Element.Aggregate;
import dev.hindsight.bench.heavy.Element.Bind;
import dev.hindsight.bench.heavy.Element.Filter;
import dev.hindsight.bench.heavy.Element.Select;
import dev.hindsight.bench.heavy.Element.SortKey;
import dev.hindsight.bench.heavy.Element.Triple;
import dev.hindsight.bench.shape.Evaluator.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query, by joining its patterns in the order given. After each step it drops the
 * variables that nothing later needs, and merges equal rows into one with a count. A branch that
 * gives no needed variable is only counted. The entries that this reads are an upper bound on those
 * of the best plan.
 */
final class Model {
  private static final int MOST_ROWS = 1_000;

  private final long[] row;
  private final long constants;
  private final Values values;
  private final Matcher matcher;
  private final Expressions expressions;

  private Model(Graph graph, long[] row, long mostEntries) {
    this.row = row.clone();
    this.values = new Values(graph);
    this.matcher = new Matcher(graph, this.row, mostEntries);
    this.expressions = new Expressions(this.row, values, matcher);
    long given = 0;
    for (int slot = 0; slot < row.length; slot++) {
      given |= row[slot] != 0 ? 1L << slot : 0;
    }
    this.constants = given;
  }

  /**
   * The answer for a row of constants, or null if it takes more entries than allowed, has over a
   * thousand rows, or has a number above 2^48.
   */
  static @Nullable Outcome answer(
      Graph graph, Select query, List<String> names, long[] row, long mostEntries) {
    try {
      return new Model(graph, row, mostEntries).answer(query, names);
    } catch (Matcher.TooHeavy | ArithmeticException _) {
      return null;
    }
  }

  /**
   * The rows that joining in a plausible order would list if it merged none, up to a limit. The
   * model counts them without listing them.
   */
  static long rowsListed(
      Graph graph, Select query, long[] row, SplittableRandom random, long most) {
    Model model = new Model(graph, row, most);
    List<Element> order = Orders.plausible(query, model.constants, random);
    Bag rows = model.oneEmptyRow();
    long listed = 0;
    try {
      for (int step = 0; step < order.size() && listed < most; step++) {
        long later = Element.slots(order.subList(step + 1, order.size()));
        rows = model.run(order.subList(step, step + 1), rows, later, true);
        for (int index = 0; index < rows.size(); index++) {
          listed = Math.addExact(listed, rows.count(index));
        }
      }
      return Math.min(listed, most);
    } catch (Matcher.TooHeavy | ArithmeticException _) {
      return most;
    }
  }

  private @Nullable Outcome answer(Select query, List<String> names) {
    Bag result = select(query, oneEmptyRow());
    Fingerprint fingerprint = new Fingerprint();
    int[] columns = Bag.slotsOf(query.columns());
    int rows = 0;
    for (int index = 0; index < result.size(); index++) {
      for (long left = result.load(index, row); left > 0; left--) {
        if (++rows > MOST_ROWS) {
          return null;
        }
        for (int slot : columns) {
          if (row[slot] != 0) {
            values.addCell(fingerprint, Fingerprint.hash(names.get(slot).substring(1)), row[slot]);
          }
        }
        fingerprint.endRow();
      }
    }
    return new Outcome(fingerprint.answer(), (int) matcher.entries(), 0);
  }

  private Bag oneEmptyRow() {
    Bag bag = new Bag(0);
    bag.add(row, 1);
    return bag;
  }

  private Bag select(Select select, Bag seeds) {
    long wanted = select.columns();
    for (SortKey key : select.order()) {
      wanted |= 1L << key.slot();
    }
    Bag rows;
    if (select.grouped()) {
      long read = select.keys();
      for (Aggregate aggregate : select.aggregates()) {
        read |= aggregate.argument().slots();
      }
      boolean counting = !select.aggregates().stream().allMatch(Aggregate::ignoresRepeats);
      rows = group(select, run(select.where(), seeds, read, counting));
    } else {
      long read = wanted | Element.slots(select.afterGrouping());
      rows = run(select.where(), seeds, read, !select.distinct());
    }
    return first(select, run(select.afterGrouping(), rows, wanted, true));
  }

  private Bag group(Select select, Bag rows) {
    Bag groups = select.keys() == 0 ? oneEmptyRow() : new Bag(select.keys());
    List<Aggregate> aggregates = select.aggregates();
    List<Accumulator> states = aggregates.stream().map(it -> new Accumulator(it, values)).toList();
    List<LongSupplier> arguments =
        aggregates.stream().map(it -> expressions.compile(it.argument(), known(rows))).toList();
    for (int index = 0; index < rows.size(); index++) {
      long count = rows.load(index, row);
      int group = groups.add(row, 0);
      for (int i = 0; i < states.size(); i++) {
        states.get(i).add(group, arguments.get(i).getAsLong(), count);
      }
    }
    Bag results =
        new Bag(select.keys() | aggregates.stream().mapToLong(it -> 1L << it.slot()).sum());
    for (int group = 0; group < groups.size(); group++) {
      groups.load(group, row);
      for (int i = 0; i < states.size(); i++) {
        row[aggregates.get(i).slot()] = states.get(i).result(group);
      }
      results.add(row, 1);
    }
    return results;
  }

  /** Applies DISTINCT, ORDER BY and LIMIT. */
  private Bag first(Select select, Bag rows) {
    Comparator<Integer> order = (_, _) -> 0;
    for (SortKey key : select.order()) {
      Comparator<Integer> ascending =
          (a, b) -> values.compare(rows.cell(a, key.slot()), rows.cell(b, key.slot()));
      order = order.thenComparing(key.descending() ? ascending.reversed() : ascending);
    }
    long left = select.limit() > 0 ? select.limit() : Long.MAX_VALUE;
    PriorityQueue<Integer> kept = new PriorityQueue<>(order.reversed());
    for (int index = 0; index < rows.size(); index++) {
      if (kept.size() < left) {
        kept.add(index);
      } else if (order.compare(index, kept.element()) < 0) {
        kept.remove();
        kept.add(index);
      }
    }
    Bag first = new Bag(rows.columns);
    for (int index : kept.stream().sorted(order).toList()) {
      long count = rows.load(index, row);
      long taken = Math.min(left, select.distinct() ? 1 : count);
      first.add(row, taken);
      left -= taken;
    }
    return first;
  }

  /**
   * Joins the rows with a group.
   *
   * @param counting if not, the counts of the result mean nothing
   */
  private Bag run(List<Element> group, Bag input, long wanted, boolean counting) {
    List<Element> left = new ArrayList<>(group);
    Bag rows = input;
    while (!left.isEmpty()) {
      List<Element> branch = Expressions.branch(left, known(rows));
      boolean onlyCounted =
          (Element.slots(branch) & ~known(rows) & wanted) == 0
              && branch.stream().allMatch(it -> it instanceof Triple || it instanceof Filter);
      List<Element> step = onlyCounted ? branch : List.of(left.getFirst());
      step.forEach(left::remove);
      long given = rows.columns | (onlyCounted ? 0 : step.getFirst().slots());
      Bag output = new Bag(given & (wanted | Element.slots(left)) & ~constants);
      long shared = rows.columns & Element.slots(step);
      if (onlyCounted && shared != 0 && (step.getFirst().slots() & shared) == 0) {
        // This branch starts at a constant, so it is walked once, towards the rows.
        join(rows, run(step, oneEmptyRow(), shared, counting), false, output, counting);
      } else if (onlyCounted) {
        LongSupplier matches = expressions.matches(step, known(rows), counting);
        for (int index = 0; index < rows.size(); index++) {
          long count = rows.load(index, row);
          emit(output, count, matches.getAsLong(), counting);
        }
      } else {
        extend(rows, step.getFirst(), output, counting);
      }
      rows = output;
    }
    return rows;
  }

  private void extend(Bag rows, Element element, Bag output, boolean counting) {
    long shared = rows.columns & element.slots();
    switch (element) {
      case Triple triple -> {
        long[] count = {0};
        boolean onlyNewEnds = !counting && (output.columns & rows.columns) == 0;
        Runnable search =
            matcher.matching(
                triple, known(rows), onlyNewEnds, () -> emit(output, count[0], 1, counting));
        for (int index = 0; index < rows.size(); index++) {
          count[0] = rows.load(index, row);
          search.run();
        }
      }
      case Bind(Expression expression, int slot) -> {
        LongSupplier value = expressions.compile(expression, known(rows));
        for (int index = 0; index < rows.size(); index++) {
          long count = rows.load(index, row);
          row[slot] = value.getAsLong();
          emit(output, count, 1, counting);
        }
      }
      case Element.Union(List<List<Element>> branches) -> {
        for (List<Element> branch : branches) {
          Bag part = run(branch, rows, output.columns, counting);
          unbind(output.columns & ~part.columns);
          for (int index = 0; index < part.size(); index++) {
            emit(output, part.load(index, row), 1, counting);
          }
        }
      }
      case Element.Optional(List<Element> group) -> {
        long wanted = shared | (output.columns & element.slots());
        join(rows, run(group, keys(rows, shared), wanted, counting), true, output, counting);
      }
      case Select select -> {
        // A subquery that starts from a shared variable is answered only for the values at hand.
        boolean seeded = select.limit() == 0 && (select.where().getFirst().slots() & shared) != 0;
        join(rows, select(select, keys(rows, seeded ? shared : 0)), false, output, counting);
      }
      case Filter _ -> throw new IllegalStateException("a filter comes before its variables");
    }
  }

  /** The different values of some columns, each once. */
  private Bag keys(Bag rows, long columns) {
    Bag keys = new Bag(columns);
    for (int index = 0; index < rows.size(); index++) {
      rows.load(index, row);
      keys.add(row, keys.find(row) < 0 ? 1 : 0);
    }
    return keys;
  }

  private void join(Bag left, Bag right, boolean optional, Bag output, boolean counting) {
    Bag keys = new Bag(left.columns & right.columns);
    int[] first = new int[right.size()];
    int[] next = new int[right.size()];
    Arrays.fill(first, -1);
    for (int index = 0; index < right.size(); index++) {
      right.load(index, row);
      int key = keys.add(row, 0);
      next[index] = first[key];
      first[key] = index;
    }
    for (int index = 0; index < left.size(); index++) {
      long count = left.load(index, row);
      int key = keys.find(row);
      for (int match = key < 0 ? -1 : first[key]; match >= 0; match = next[match]) {
        emit(output, count, right.load(match, row), counting);
      }
      if (key < 0 && optional) {
        unbind(output.columns & ~left.columns);
        emit(output, count, 1, counting);
      }
    }
  }

  private boolean emit(Bag output, long count, long times, boolean counting) {
    if (times > 0) {
      output.add(row, counting ? Math.multiplyExact(count, times) : 1);
    }
    return true;
  }

  private void unbind(long slots) {
    for (long left = slots; left != 0; left &= left - 1) {
      row[Long.numberOfTrailingZeros(left)] = 0;
    }
  }

  private long known(Bag rows) {
    return rows.columns | constants;
  }
}
