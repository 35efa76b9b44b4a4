package dev.hindsight.views;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.VariableLimit;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.query.ResultSink;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a GROUP BY. A subgroup's key is the group's, then the dimensions that residual filters
 * test, and then the one that they ask for a range of.
 */
final class Grouping implements Form {
  private static final int ROWS_PER_BREATH = 256;

  private final List<Integer> keys;
  private final List<Aggregate> aggregates;
  private final List<Integer> dimensions;
  private final List<Evaluator> conditions;
  private final Range.@Nullable Limits limits;
  private final List<Integer> inputSlots = new ArrayList<>();
  private final List<Aggregate> counts = new ArrayList<>();

  /** For each aggregate, its place among the counts, or else -1 less its place among the slots. */
  private final int[] places;

  private final Shortlist shortlist;
  private final DerivedQuery input;

  /**
   * For a group whose aggregates each have a variable as their argument, if any.
   *
   * @param additive a variable whose distinct values may be counted by adding, or negative
   */
  Grouping(
      Algebra.Group group,
      List<Expression> residual,
      int additive,
      Shortlist shortlist,
      Numbering numbering) {
    keys = group.keys();
    aggregates = group.aggregates();
    this.shortlist = shortlist;
    int ranged =
        residual.stream()
            .map(VariableLimit::of)
            .filter(Objects::nonNull)
            .mapToInt(VariableLimit::slot)
            .findFirst()
            .orElse(-1);
    Predicate<Expression> isLimit =
        it -> Stream.ofNullable(VariableLimit.of(it)).anyMatch(limit -> limit.slot() == ranged);
    limits = ranged < 0 ? null : Range.Limits.of(residual.stream().filter(isLimit).toList());
    List<Expression> others = residual.stream().filter(isLimit.negate()).toList();
    conditions = others.stream().map(Evaluator::compile).toList();
    dimensions = others.stream().flatMapToInt(Expression::slots).distinct().boxed().toList();
    inputSlots.addAll(keys);
    inputSlots.addAll(dimensions);
    if (limits != null) {
      inputSlots.add(ranged);
    }
    counts.add(countOfAll(numbering));
    places = new int[aggregates.size()];
    for (int i = 0; i < places.length; i++) {
      Aggregate aggregate = aggregates.get(i);
      int argument = argumentOf(aggregate);
      if (argument < 0) {
        places[i] = 0;
      } else if (aggregate.kind() == Aggregate.Kind.COUNT
          && (!aggregate.distinct() || argument == additive)) {
        places[i] = counts.size();
        counts.add(aggregate);
      } else {
        places[i] = -1 - inputSlots.size();
        inputSlots.add(argument);
      }
    }
    input =
        new DerivedQuery(
            counted(group.input(), inputSlots, counts), outputs(inputSlots, counts), numbering);
  }

  static Aggregate countOfAll(Numbering numbering) {
    return new Aggregate(numbering.newSlot(), Aggregate.Kind.COUNT, false, true, List.of(), " ");
  }

  /** An input, as algebra. */
  static Algebra counted(Algebra body, List<Integer> slots, List<Aggregate> counts) {
    List<Integer> distinct = slots.stream().distinct().toList();
    return new Algebra.Project(
        new Algebra.Group(body, distinct, counts), outputs(distinct, counts));
  }

  static List<Integer> outputs(List<Integer> slots, List<Aggregate> counts) {
    return Rewriting.joined(slots, counts.stream().map(Aggregate::slot).toList());
  }

  /** Negative for {@code COUNT(*)}. */
  static int argumentOf(Aggregate aggregate) {
    return aggregate.star() ? -1 : ((Operand.Variable) aggregate.arguments().getFirst()).slot();
  }

  /** The value of a count that a query gave. */
  static long countIn(byte[] term, int offset, int length) {
    long count = 0;
    for (int at = offset + 1; at < offset + length; at++) {
      count = 10 * count + (term[at] - '0');
    }
    return count;
  }

  @Override
  public List<Integer> inputSlots() {
    return inputSlots;
  }

  @Override
  public List<Aggregate> counts() {
    return counts;
  }

  /** Without the dimension of ranges. */
  int keyWidth() {
    return keys.size() + dimensions.size();
  }

  /** Subgroups that are not {@code lasting} are only merged into. */
  Subgroups newSubgroups(int width, Dictionary dictionary, boolean lasting) {
    Column[] columns = new Column[places.length];
    for (int i = 0; i < columns.length; i++) {
      Aggregate aggregate = aggregates.get(i);
      boolean average = aggregate.kind() == Aggregate.Kind.AVG;
      if (places[i] >= 0) {
        columns[i] = new Column.Count(places[i]);
      } else if (!aggregate.distinct() && (average || aggregate.kind() == Aggregate.Kind.SUM)) {
        columns[i] = new Column.Sum(-1 - places[i], average, dictionary);
      } else {
        columns[i] = new ValueColumn(aggregate, -1 - places[i], dictionary, lasting);
      }
    }
    return new Subgroups(width, columns);
  }

  /** All subgroups in one table, or with a range in a tree for each scale. */
  private final class Groups implements Partition {
    final Dictionary dictionary;
    final Subgroups subgroups;
    final Map<Integer, RangeTree> trees = limits == null ? Map.of() : new HashMap<>(2);
    final StandingRanges standing = new StandingRanges();
    boolean settled;

    Groups(Dictionary dictionary) {
      this.dictionary = dictionary;
      subgroups = newSubgroups(keyWidth(), dictionary, true);
    }

    @Override
    public void add(List<@Nullable Term> row, long[] times, Growth growth) {
      int[] ids = new int[row.size()];
      Arrays.setAll(ids, i -> dictionary.intern(row.get(i), growth));
      add(ids, times);
    }

    void add(int[] ids, long[] times) {
      if (limits == null) {
        subgroups.add(ids, times);
      } else if (ids[keyWidth()] != Terms.UNBOUND) {
        trees
            .computeIfAbsent(
                dictionary.scale(ids[keyWidth()]),
                scale -> new RangeTree(Grouping.this, dictionary, scale))
            .add(ids, times, settled);
        standing.add(ids[keyWidth()], ids, times);
      }
    }

    @Override
    public long bytes() {
      long bytes = subgroups.bytes() + standing.bytes();
      for (RangeTree tree : trees.values()) {
        bytes += tree.bytes();
      }
      return bytes;
    }
  }

  @Override
  public Partition fill(Runner runner, boolean narrow, Dictionary dictionary, LongConsumer bytes) {
    Groups[] groups = {new Groups(dictionary)};
    input.run(
        runner,
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            take(columns, count, terms, groups[0], runner.growth());
            bytes.accept(groups[0].bytes());
          }

          @Override
          public boolean reset() {
            groups[0] = new Groups(dictionary);
            return true;
          }
        });
    groups[0].trees.values().forEach(RangeTree::settle);
    groups[0].settled = true;
    return groups[0];
  }

  private void take(int[][] columns, int count, Terms terms, Groups into, Growth growth) {
    int[] ids = new int[inputSlots.size()];
    long[] times = new long[counts.size()];
    Slice term = new Slice();
    for (int row = 0; row < count; row++) {
      terms.readAhead(columns, row, count);
      for (int i = 0; i < columns.length; i++) {
        int id = columns[i][row];
        if (row > 0 && id == columns[i][row - 1]) {
          continue;
        }
        if (id == Terms.UNBOUND) {
          ids[i] = Terms.UNBOUND;
          continue;
        }
        terms.read(id, term);
        if (i < ids.length) {
          ids[i] = into.dictionary.intern(term.array(), term.offset(), term.length(), growth);
        } else {
          times[i - ids.length] = countIn(term.array(), term.offset(), term.length());
        }
      }
      if (times[0] != 0) {
        into.add(ids, times);
      }
      if (row % ROWS_PER_BREATH == ROWS_PER_BREATH - 1) {
        Fiber.maybeYield();
      }
    }
  }

  @Override
  public Rows read(List<Partition> partitions, Constants constants, Dictionary dictionary) {
    Subgroups subgroups = merged(partitions, constants, dictionary);
    if (!conditions.isEmpty()) {
      subgroups = filtered(subgroups, constants, dictionary);
    }
    // With no key there is one group, even of nothing.
    int[] chosen =
        keys.isEmpty()
            ? new int[] {subgroups.subgroupOf(new int[0], 0)}
            : shortlist.of(subgroups, constants, dictionary);
    Rows.Builder rows = new Rows.Builder(keys.size() + aggregates.size());
    for (int at = 0; at < chosen.length; at++) {
      for (int i = 0; i < keys.size(); i++) {
        rows.add(dictionary.term(subgroups.key(chosen[at], i)));
      }
      for (int i = 0; i < aggregates.size(); i++) {
        rows.add(subgroups.column(i).result(chosen[at]));
      }
      if (at % ROWS_PER_BREATH == ROWS_PER_BREATH - 1) {
        constants.checkpoint();
      }
    }
    return rows.build();
  }

  private Subgroups merged(List<Partition> partitions, Constants constants, Dictionary dictionary) {
    if (partitions.size() == 1) {
      return within((Groups) partitions.getFirst(), constants);
    }
    Subgroups sums = newSubgroups(keyWidth(), dictionary, false);
    partitions.forEach(partition -> sums.mergeAll(within((Groups) partition, constants)));
    return sums;
  }

  /** A partition's subgroups within the query's range, if it has one. */
  private Subgroups within(Groups groups, Constants constants) {
    Range.Limits asked = limits;
    if (asked == null) {
      return groups.subgroups;
    }
    return groups.standing.get(
        IntStream.of(asked.parameters()).mapToObj(constants::parameter).toList(),
        () -> new Range(asked, constants, groups.dictionary),
        (range, lasting) -> {
          Subgroups sums = newSubgroups(keyWidth(), groups.dictionary, lasting);
          groups.trees.values().forEach(tree -> tree.addTo(sums, range));
          return sums;
        });
  }

  private Subgroups filtered(Subgroups subgroups, Constants constants, Dictionary dictionary) {
    Subgroups sums = newSubgroups(keys.size(), dictionary, false);
    Subgroups combinations = new Subgroups(dimensions.size(), new Column[0]);
    BitSet passing = new BitSet();
    int[] ids = new int[dimensions.size()];
    for (int subgroup = 0; subgroup < subgroups.size(); subgroup++) {
      if (subgroups.isLive(subgroup)) {
        for (int i = 0; i < ids.length; i++) {
          ids[i] = subgroups.key(subgroup, keys.size() + i);
        }
        int known = combinations.size();
        int combination = combinations.subgroupOf(ids, 0);
        if (combination == known) {
          passing.set(
              combination, constants.holds(conditions, dimensions, i -> dictionary.term(ids[i])));
        }
        if (passing.get(combination)) {
          sums.merge(subgroups, subgroup);
        }
      }
      if (subgroup % ROWS_PER_BREATH == ROWS_PER_BREATH - 1) {
        constants.checkpoint();
      }
    }
    return sums;
  }
}
