package dev.hindsight.operators;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Expression;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.functions.Accumulator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** GROUP BY and aggregates, by hashing. */
final class GroupOperator implements Operator {
  private static final int ROWS_PER_STEP = 256;

  private final Operator source;
  private final int[] keys;
  private final List<Aggregate> aggregates;
  private final List<Supplier<Accumulator>> factories;
  private final boolean spills;
  private final int countSlot;
  private final ParallelAggregation aggregation;

  GroupOperator(Plan.Group group, boolean maySpill) {
    keys = group.keys();
    countSlot = group.countSlot();
    aggregates = group.aggregates();
    IntStream arguments =
        aggregates.stream()
            .flatMap(each -> each.arguments().stream())
            .flatMapToInt(Expression::slots);
    Operator counts = ObjectCounts.inputOf(group);
    source =
        counts != null
            ? counts
            : Operators.compileFor(
                group.input(), IntStream.concat(Arrays.stream(keys), arguments).toArray());
    factories =
        aggregates.stream()
            .map(each -> counts == null ? each : ObjectCounts.onRows(each))
            .map(Accumulator::compile)
            .toList();
    aggregation =
        new ParallelAggregation(
            group.input(), source, aggregates.stream().allMatch(Accumulator::merges));

    // One group of plain aggregates holds no ids.
    spills = maySpill && (keys.length > 0 || aggregates.stream().anyMatch(Aggregate::distinct));
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return run(run, input, sink, null);
  }

  /** This operator for a reader that needs only some groups. */
  Operator giving(TopGroups top) {
    return new Operator() {
      @Override
      public boolean run(Run run, Batch input, Sink sink) {
        return GroupOperator.this.run(run, input, sink, top);
      }

      @Override
      public void prefetch(Run run, Batch input) {
        source.prefetch(run, input);
      }
    };
  }

  /** Those that its rows bind. */
  BitSet slots() {
    BitSet slots = new BitSet();
    Arrays.stream(keys).forEach(slots::set);
    aggregates.forEach(each -> slots.set(each.slot()));
    return slots;
  }

  /** The place of the aggregate that binds a slot, or -1. */
  int aggregateIn(int slot) {
    return aggregates.stream().map(Aggregate::slot).toList().indexOf(slot);
  }

  private boolean run(Run run, Batch input, Sink sink, @Nullable TopGroups top) {
    int width = input.columns().length;
    try (Groups groups = new Groups(run, width)) {
      if (spills) {
        run.holding(
            groups, () -> aggregation.run(run, input, groups, helper -> new Groups(helper, width)));
      } else {
        aggregation.run(run, input, groups, helper -> new Groups(helper, width));
      }
      return groups.pushTo(sink, top);
    }
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }

  private final class Groups implements ParallelAggregation.Gatherer<Groups>, IdHolder {
    private final Run run;
    private final int width;
    private final Accumulator[] accumulators = new Accumulator[factories.size()];
    private TupleSet groups = TupleSet.roomy(keys.length);
    private long reservedBytes;
    private long rowsTaken;

    /** What all counted rows so far stand for. */
    private long solutions;

    private boolean shrinks = true;
    private @Nullable SpilledGroups spilled;

    Groups(Run run, int width) {
      this.run = run;
      this.width = width;
      Arrays.setAll(accumulators, i -> factories.get(i).get());
    }

    @Override
    public boolean accept(Batch batch) {
      int[] numbers = numbersOf(batch.columns(keys), batch.size());
      long[] counts = countsOf(batch);
      for (Accumulator accumulator : accumulators) {
        if (counts != null) {
          accumulator.addCounted(run, batch.columns(), numbers, counts);
        } else {
          accumulator.addAll(run, batch.columns(), numbers);
        }
      }
      took(batch.size());
      return true;
    }

    /** Null if each row is one solution. */
    private long @Nullable [] countsOf(Batch batch) {
      if (batch.columns().length > width) {
        int[] lengths = batch.columns()[width];
        long[] counts = new long[batch.size()];
        for (int row = 0; row < counts.length; row++) {
          counts[row] = lengths[row];
        }
        return counts;
      }
      if (countSlot == Plan.Group.UNCOUNTED || !RowCounts.areIn(batch, countSlot)) {
        return null;
      }
      long[] counts = RowCounts.of(batch, countSlot);
      long sum = 0;
      for (long count : counts) {
        sum = RowCounts.plus(sum, count);
      }
      standsFor(sum);
      return counts;
    }

    private void standsFor(long more) {
      solutions = RowCounts.plus(solutions, more);
      if (solutions == RowCounts.MOST) {
        throw new HindsightException(
            ErrorCode.LIMIT_EXCEEDED, "the query aggregates more than 2^62 solutions");
      }
    }

    @Override
    public void absorb(Groups other, HelperRun helper) {
      standsFor(other.solutions);
      int count = other.groups.size();
      int[][] keyColumns = new int[keys.length][count];
      for (int i = 0; i < keys.length; i++) {
        int[] theirs = other.groups.column(i);
        Arrays.setAll(keyColumns[i], group -> helper.inMain(theirs[group]));
      }
      int[] numbers = numbersOf(keyColumns, count);
      for (int i = 0; i < accumulators.length; i++) {
        accumulators[i].absorb(run, other.accumulators[i], helper, numbers);
      }
      took(other.rowsTaken);
    }

    private int[] numbersOf(int[][] keyColumns, int rows) {
      int[] numbers = new int[rows];
      // With no keys, every row is in the first one's group.
      int looked = keys.length == 0 ? Math.min(1, numbers.length) : numbers.length;
      groups.expect(looked / 2);
      for (int from = 0; from < looked; from += ROWS_PER_STEP) {
        int to = Math.min(looked, from + ROWS_PER_STEP);
        groups.addAll(keyColumns, from, to, numbers);
        run.spend(2L * (to - from));
      }
      return numbers;
    }

    private void took(long rows) {
      rowsTaken += rows;
      long bytes = groups.bytes(0);
      for (Accumulator accumulator : accumulators) {
        bytes += accumulator.bytesUsed();
      }
      // A table that has just grown fourfold may be past the limit, and must still get to spill.
      if (spills && run.passesLimit(bytes - reservedBytes)) {
        giveUpIds();
        return;
      }
      run.reserve(bytes - reservedBytes);
      reservedBytes = bytes;
      if (!shrinks || (spills && run.shouldSpill(bytes))) {
        giveUpIds();
      }
    }

    /** Where rows hardly repeat, a large table only costs cache misses and pauses. */
    @Override
    public boolean gathers() {
      return shrinks;
    }

    @Override
    public void giveUpIds() {
      if (groups.size() > 0) {
        spilled = spilled == null ? new SpilledGroups(run, keys, aggregates) : spilled;
        long records = spilled.add(groups, accumulators);
        shrinks &= 2 * records < rowsTaken * Math.max(1, accumulators.length);
        rowsTaken = 0;
        groups = TupleSet.roomy(keys.length);
        Arrays.setAll(accumulators, i -> factories.get(i).get());
        run.release(reservedBytes);
        reservedBytes = 0;
      }
    }

    boolean pushTo(Sink sink, @Nullable TopGroups top) {
      SpilledGroups onDisk = spilled;
      if (onDisk != null) {
        giveUpIds();
        return onDisk.pushTo(new TermRows(run, width, sink));
      }
      // With no keys there is one group, even of nothing.
      int all = keys.length == 0 ? 1 : groups.size();
      int[] chosen =
          (top == null || all <= top.needed()) ? null : top.among(run, accumulators, all);
      int count = chosen == null ? all : chosen.length;
      boolean wanted = true;
      for (int first = 0; wanted && first < count; first += run.batchRows()) {
        int size = Math.min(run.batchRows(), count - first);
        int[] numbers = new int[size];
        for (int row = 0; row < size; row++) {
          numbers[row] = chosen == null ? first + row : chosen[first + row];
        }
        int[][] columns = new int[width][];
        for (int i = 0; i < keys.length; i++) {
          columns[keys[i]] = Batch.gather(groups.column(i), numbers, size);
        }
        for (int i = 0; i < accumulators.length; i++) {
          int[] results = new int[size];
          for (int row = 0; row < size; row++) {
            results[row] = accumulators[i].result(run, numbers[row]);
          }
          columns[aggregates.get(i).slot()] = results;
        }
        wanted = sink.accept(new Batch(columns, size));
      }
      return wanted;
    }

    @Override
    public void close() {
      run.release(reservedBytes);
      if (spilled != null) {
        spilled.close();
      }
    }
  }
}
