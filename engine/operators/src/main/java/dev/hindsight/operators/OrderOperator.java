package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * ORDER BY. Under a LIMIT it sorts and cuts as it goes, so it holds few rows. It evaluates a key
 * many times, so none may draw a value.
 */
final class OrderOperator implements Operator {
  private static final int MIN_ROWS_BETWEEN_CUTS = 16_384;

  /** The first cut comes early, since it spares most later rows the sort. */
  private static final int MIN_ROWS_TO_CUT = 1000;

  /** Ranking a row costs about as much as hashing this many. */
  static final int EFFORT_TO_RANK = 8;

  private final Operator source;
  private final List<Algebra.SortKey> keys;
  private final List<Evaluator> evaluators;
  private final long needed;
  private final int[] firstKeySlots;
  private final long computedKeys;
  private final boolean spills;
  private final ParallelAggregation aggregation;
  private final @Nullable BestFirst bestFirst;

  OrderOperator(Plan.Order order, boolean spills) {
    this.spills = spills;
    source = sourceOf(order);
    keys = order.keys();
    evaluators = keys.stream().map(key -> Evaluator.memoized(key.value())).toList();
    needed = order.needed();
    aggregation = new ParallelAggregation(order.input(), source, needed <= MIN_ROWS_BETWEEN_CUTS);
    bestFirst = needed <= MIN_ROWS_BETWEEN_CUTS ? BestFirst.of(order) : null;
    computedKeys = keys.stream().filter(key -> key.value() instanceof Expression.Call).count();
    firstKeySlots = keys.stream().limit(1).flatMapToInt(key -> key.value().slots()).toArray();
  }

  private static Operator sourceOf(Plan.Order order) {
    Plan input = order.needed() <= MIN_ROWS_BETWEEN_CUTS ? TopGroups.inputOf(order) : order.input();
    return Plan.Cutoff.suits(order.keys(), order.needed()) && Cutoff.joins(input)
        ? new CutoffOperator(
            new Plan.Cutoff(
                input, order.keys().getFirst(), new int[0], (int) order.needed(), false),
            false)
        : Operators.compile(input);
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (bestFirst != null && run instanceof ShardRun local) {
      try (Rows rows = new Rows(run, input)) {
        if (gather(run, rows, () -> bestFirst.gather(local, input, rows, () -> rows.offered))) {
          return rows.pushTo(sink);
        }
      }
    }
    try (Rows rows = new Rows(run, input)) {
      gather(run, rows, () -> aggregation.run(run, input, rows, helper -> new Rows(helper, input)));
      return rows.pushTo(sink);
    }
  }

  private boolean gather(Run run, Rows rows, BooleanSupplier work) {
    return spills ? run.holding(rows, work) : work.getAsBoolean();
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }

  private record Sorted(Batch rows, int[] order) {}

  /** Ends a sort in memory while there is still room to move its rows to disk. */
  private static final class KeysTooLong extends RuntimeException {
    KeysTooLong() {
      super(null, null, false, false);
    }
  }

  private final class Rows implements ParallelAggregation.Gatherer<Rows>, IdHolder {
    private final Run run;
    private final Batch none;
    private final long rowBytes;
    private final List<Batch> held = new ArrayList<>();
    private long count;
    private long offered;
    private Batch lastKept;
    private @Nullable SpilledRows spilled;

    Rows(Run run, Batch input) {
      this.run = run;
      none = input.select(new int[0], 0);
      lastKept = none;
      rowBytes = JoinTable.bytes(input.columns().length / 2, 1);
    }

    @Override
    public boolean accept(Batch all) {
      offered += all.size();
      Batch batch = contenders(run, all, lastKept);
      if (batch.size() == 0) {
        return true;
      }
      held.add(batch);
      count += batch.size();
      run.reserve(rowBytes * batch.size());
      if ((count - (lastKept.size() == 0 ? MIN_ROWS_TO_CUT : MIN_ROWS_BETWEEN_CUTS)) / 2 > needed) {
        cut();
      }
      if (!gathers() || (spills && run.shouldSpill(rowBytes * count))) {
        giveUpIds();
      }
      return true;
    }

    @Override
    public void absorb(Rows other, HelperRun helper) {
      for (Batch batch : other.held) {
        int[][] columns = batch.columns().clone();
        for (int slot = 0; slot < columns.length; slot++) {
          if (columns[slot] != null) {
            columns[slot] =
                Arrays.stream(columns[slot], 0, batch.size()).map(helper::inMain).toArray();
          }
        }
        accept(new Batch(columns, batch.size()));
      }
    }

    private void cut() {
      Sorted sorted = sortOrSpill();
      if (sorted != null) {
        held.clear();
        lastKept = sorted.rows.select(sorted.order, (int) needed);
        held.add(lastKept);
        run.release(rowBytes * (count - needed));
        count = needed;
      }
    }

    /** The rows held and their order, or null if ranking them took more memory than there is. */
    private @Nullable Sorted sortOrSpill() {
      // Each computed key becomes a term, which may be as long as its row, and cannot be taken
      // back.
      if (spills && computedKeys > 0 && run.bytesHeld() * (1 + computedKeys) > run.spillBytes()) {
        giveUpIds();
        return null;
      }
      try {
        Batch all = Fiber.offload(count / EFFORT_TO_RANK, () -> Buffer.concatenate(held));
        return new Sorted(all, sort(run, all));
      } catch (KeysTooLong _) {
        giveUpIds();
        return null;
      } catch (HindsightException failure) {
        boolean lacksMemory =
            failure.code() == ErrorCode.MEMORY_LIMIT || failure instanceof MemoryAccount.Spent;
        if (!spills || !lacksMemory) {
          throw failure;
        }
        giveUpIds();
        return null;
      }
    }

    /** Once rows are on disk, others gain from waiting in memory only if a cut may drop them. */
    @Override
    public boolean gathers() {
      return spilled == null || needed <= MIN_ROWS_BETWEEN_CUTS;
    }

    @Override
    public void giveUpIds() {
      for (Batch batch : held) {
        spilled = spilled == null ? new SpilledRows(run, keys, evaluators) : spilled;
        spilled.add(batch);
      }
      held.clear();
      lastKept = none;
      run.release(rowBytes * count);
      count = 0;
    }

    boolean pushTo(Sink sink) {
      Sorted sorted = spilled == null && count > 0 ? sortOrSpill() : null;
      if (spilled != null) {
        giveUpIds();
        return spilled.pushTo(new TermRows(run, none.columns().length, sink), needed);
      }
      boolean wanted = true;
      int end = (int) Math.min(needed, count);
      for (int first = 0; sorted != null && wanted && first < end; first += run.batchRows()) {
        int size = Math.min(run.batchRows(), end - first);
        run.passed(size);
        wanted =
            sink.accept(
                sorted.rows.select(Arrays.copyOfRange(sorted.order, first, first + size), size));
      }
      return wanted;
    }

    @Override
    public void close() {
      run.release(rowBytes * count);
      if (spilled != null) {
        spilled.close();
      }
    }
  }

  /** The rows whose first key is no worse than that of the last row that a cut has kept. */
  private Batch contenders(Run run, Batch batch, Batch kept) {
    if (kept.size() == 0 || keys.isEmpty()) {
      return batch;
    }
    Evaluator key = evaluators.getFirst();
    int last = key.value(run, kept.columns(), kept.size() - 1);
    int sign = keys.getFirst().descending() ? -1 : 1;
    if (keys.getFirst().value() instanceof Operand.Variable(int slot)) {
      int[] ids = Arrays.copyOf(batch.columns(new int[] {slot})[0], batch.size() + 1);
      ids[batch.size()] = last;
      int[] ranks = TermOrder.quickRanks(run.terms(), ids);
      if (ranks != null) {
        run.spend(batch.size());
        return batch.where(row -> sign * (ranks[row] - ranks[batch.size()]) <= 0);
      }
    }
    IntUnaryOperator against = TermOrder.comparedWith(run.terms(), last);
    return batch.where(
        row -> {
          if (row % ShardRun.WARMED == 0) {
            run.willRead(batch, firstKeySlots, row);
          }
          run.spend(EFFORT_TO_RANK);
          return hasNoRoomForKeys(run)
              || sign * against.applyAsInt(key.value(run, batch.columns(), row)) <= 0;
        });
  }

  /** A copy's terms take none of the run's memory, so only the keys tell how long they are. */
  private boolean hasNoRoomForKeys(Run run) {
    return spills && computedKeys > 0 && run.bytesHeld() > run.spillBytes();
  }

  /** Sorts by each key in turn, looking at later keys only for ties among the rows needed. */
  private int[] sort(Run run, Batch all) {
    int[] order = new int[all.size()];
    Arrays.setAll(order, row -> row);
    sort(run, all, order, 0, order.length, 0);
    return order;
  }

  private void sort(Run run, Batch all, int[] order, int from, int to, int firstKey) {
    int count = to - from;
    int key = count < 2 ? keys.size() : firstKey;
    while (key < keys.size() && isAlike(all, order, from, to, keys.get(key))) {
      key++;
    }
    if (key == keys.size()) {
      return;
    }
    run.passed(4L * count);
    int[] values = valuesOf(run, all, order, from, count, key);
    Algebra.SortKey by = keys.get(key);
    long[] ranked =
        Fiber.offload(
            (long) EFFORT_TO_RANK * count, () -> rank(run, values, by, order, from, needed - from));
    int start = 0;
    for (int end = 1; end <= ranked.length && from + start < needed; end++) {
      if (end == ranked.length || ranked[end] >> Integer.SIZE != ranked[start] >> Integer.SIZE) {
        sort(run, all, order, from + start, from + end, key + 1);
        start = end;
      }
    }
  }

  /** A key's value in each of some rows. */
  private int[] valuesOf(Run run, Batch all, int[] order, int from, int count, int key) {
    int[] values = new int[count];
    int[] column =
        keys.get(key).value() instanceof Operand.Variable(int slot) ? all.column(slot) : null;
    if (column != null) {
      for (int i = 0; i < count; i++) {
        values[i] = column[order[from + i]];
      }
      run.spend(count);
      return values;
    }
    for (int i = 0; i < count; i++) {
      values[i] = evaluators.get(key).value(run, all.columns(), order[from + i]);
      if (hasNoRoomForKeys(run)) {
        throw new KeysTooLong();
      }
      run.spend(1);
    }
    return values;
  }

  /** Whether the key is a variable that has one value in all of some rows. */
  private static boolean isAlike(Batch all, int[] order, int from, int to, Algebra.SortKey key) {
    if (!(key.value() instanceof Operand.Variable(int slot))) {
      return false;
    }
    int at = from + 1;
    while (at < to && all.value(slot, order[at]) == all.value(slot, order[from])) {
      at++;
    }
    return at == to;
  }

  /**
   * Orders some rows by their values, and returns each with its rank in the upper half. It may
   * leave out those that come after the wanted number, and tie with none of them.
   */
  private static long[] rank(
      Run run, int[] values, Algebra.SortKey key, int[] order, int from, long wanted) {
    LongConsumer check =
        bytes -> {
          run.deadline().check();
          run.checkRoomFor(bytes);
        };
    int[] ranks =
        key.breaksTies()
            ? TermOrder.ranksByBytes(run.terms(), values, check)
            : TermOrder.looseRanks(run.terms(), values, check);
    long sign = key.descending() ? -1 : 1;
    long worst =
        wanted < ranks.length / 4 ? worstWanted(ranks, sign, (int) wanted) : Long.MAX_VALUE;
    int count = 0;
    for (int rank : ranks) {
      count += sign * rank <= worst ? 1 : 0;
    }
    long[] ranked = new long[count];
    for (int i = 0, kept = 0; kept < count; i++) {
      ranked[kept] = ((sign * ranks[i]) << Integer.SIZE) | order[from + i];
      kept += sign * ranks[i] <= worst ? 1 : 0;
    }
    Arrays.sort(ranked);
    for (int i = 0; i < ranked.length; i++) {
      order[from + i] = (int) ranked[i];
    }
    return ranked;
  }

  /** The last of the first so many signed ranks. */
  static long worstWanted(int[] ranks, long sign, int wanted) {
    if (wanted == 0) {
      return Long.MIN_VALUE;
    }
    long[] best = new long[2 * wanted];
    long worst = Long.MAX_VALUE;
    int count = 0;
    for (int rank : ranks) {
      if (sign * rank < worst) {
        best[count++] = sign * rank;
      }
      if (count == best.length) {
        Arrays.sort(best);
        count = wanted;
        worst = best[wanted - 1];
      }
    }
    Arrays.sort(best, 0, count);
    return best[wanted - 1];
  }
}
