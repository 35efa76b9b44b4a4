package dev.hindsight.views;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.operators.Deadline;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ORDER BY with a LIMIT: every row that comes before some boundary, which at first lies
 * well past the limit. A row is the selected variables, the sort keys, and the residual's
 * dimensions.
 */
final class Ranking implements Form {
  private static final int MOST_NEEDED = 2000;
  private static final int LEAST_SPARE_ROWS = 32;

  /** In the order that the engine gives: by the keys, and then by the bytes of each column. */
  private record Row(byte[] place, List<@Nullable Term> values) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
      int order = Arrays.compareUnsigned(place, other.place);
      for (int i = 0; order == 0 && i < values.size(); i++) {
        Term own = values.get(i);
        Term theirs = other.values.get(i);
        order =
            own == null || theirs == null
                ? Boolean.compare(own != null, theirs != null)
                : own.compareTo(theirs);
      }
      return order;
    }
  }

  private final List<Integer> slots;
  private final int selected;
  private final int shown;
  private final List<Algebra.SortKey> keys;
  private final List<Evaluator> conditions;
  private final boolean distinct;
  private final int needed;
  private final int depth;
  private final List<Aggregate> counts;
  private final DerivedQuery first;
  private final DerivedQuery firstPassing;

  /**
   * For an order whose keys are variables.
   *
   * @param selected in the order in which they break ties
   */
  Ranking(
      Algebra.Order order,
      List<Integer> selected,
      boolean distinct,
      int needed,
      List<Expression> residual,
      Numbering numbering) {
    keys = order.keys();
    this.selected = selected.size();
    this.distinct = distinct;
    this.needed = needed;
    List<Integer> columns = columns(selected, keys);
    shown = columns.size();
    slots =
        Stream.concat(columns.stream(), residual.stream().flatMapToInt(Expression::slots).boxed())
            .distinct()
            .toList();
    conditions = residual.stream().map(Evaluator::compile).toList();
    depth = 2 * needed + LEAST_SPARE_ROWS;
    counts = List.of(Grouping.countOfAll(numbering));
    first = firstOf(order, numbering);
    firstPassing =
        residual.isEmpty()
            ? first
            : firstOf(
                new Algebra.Order(new Algebra.Filter(order.input(), residual), keys), numbering);
  }

  private DerivedQuery firstOf(Algebra.Order order, Numbering numbering) {
    return new DerivedQuery(
        new Algebra.Window(new Algebra.Project(order, slots), 0, depth), slots, numbering);
  }

  /** How many of its input's first rows a window needs, or 0 if they are too many to keep. */
  static int rowsNeededBy(Algebra.Window window) {
    return Math.max(window.offset(), window.limit()) > MOST_NEEDED
        ? 0
        : (int) (window.offset() + window.limit());
  }

  /** The variables of the rows that it gives. */
  static List<Integer> columns(List<Integer> selected, List<Algebra.SortKey> keys) {
    return Stream.concat(
            selected.stream(), keys.stream().flatMapToInt(key -> key.value().slots()).boxed())
        .distinct()
        .toList();
  }

  @Override
  public List<Integer> inputSlots() {
    return slots;
  }

  @Override
  public List<Aggregate> counts() {
    return counts;
  }

  private final class Leaders implements Partition {
    final TreeMap<Row, Long> rows = new TreeMap<>();

    /** Null if it has all rows. */
    @Nullable Row boundary;

    long bytes = 200;
    boolean spent;

    /** Of a narrow one, the constants whose filters all its rows pass. */
    Term @Nullable [] passing;

    @Override
    public void add(List<@Nullable Term> values, long[] times, Growth growth) {
      if (passing != null
          && !new Constants(passing, Deadline.afterMillis(Long.MAX_VALUE))
              .holds(conditions, slots, values::get)) {
        return;
      }
      Encoder place = new Encoder(32);
      for (Algebra.SortKey key : keys) {
        TermOrder.write(
            place,
            values.get(slots.indexOf(((Operand.Variable) key.value()).slot())),
            key.descending());
      }
      Row row = new Row(place.toBytes(), values);
      if (boundary == null || row.compareTo(boundary) < 0) {
        int before = rows.size();
        rows.merge(row, times[0], (known, more) -> known + more == 0 ? null : known + more);
        bytes += (rows.size() - before) * bytesOf(row);
        if (rows.size() > depth) {
          dropLast();
        }
      }
    }

    void dropLast() {
      boundary = rows.pollLastEntry().getKey();
      bytes -= bytesOf(boundary);
    }

    @Override
    public boolean isSpent() {
      return spent;
    }

    @Override
    public long bytes() {
      return bytes;
    }
  }

  private static long bytesOf(Row row) {
    return 120 + row.place.length + DerivedQuery.bytesOf(row.values);
  }

  @Override
  public Partition fill(Runner runner, boolean narrow, Dictionary dictionary, LongConsumer bytes) {
    Leaders leaders = new Leaders();
    int[] count = {0};
    (narrow ? firstPassing : first)
        .run(
            runner,
            depth,
            row -> {
              leaders.add(row, new long[] {1}, runner.growth());
              count[0]++;
            });
    if (count[0] == depth) {
      leaders.dropLast(); // The limit may have cut off rows that equal it.
    }
    leaders.passing = narrow ? runner.parameters() : null;
    bytes.accept(leaders.bytes);
    return leaders;
  }

  @Override
  public @Nullable Rows read(
      List<Partition> partitions, Constants constants, Dictionary dictionary) {
    Leaders leaders = (Leaders) partitions.getFirst();
    Rows.Builder rows = new Rows.Builder(shown);
    Set<List<@Nullable Term>> seen = new HashSet<>();
    long missing = needed;
    for (Map.Entry<Row, Long> entry : leaders.rows.entrySet()) {
      List<@Nullable Term> values = entry.getKey().values;
      if ((conditions.isEmpty()
              || leaders.passing != null
              || constants.holds(conditions, slots, values::get))
          && (!distinct || seen.add(values.subList(0, selected)))) {
        for (long left = Math.min(missing, distinct ? 1 : entry.getValue());
            left > 0;
            left--, missing--) {
          values.subList(0, shown).forEach(rows::add);
        }
      }
      if (missing == 0) {
        return rows.build();
      }
    }
    leaders.spent = leaders.boundary != null && leaders.rows.size() < depth - 1;
    return leaders.boundary == null ? rows.build() : null;
  }
}
