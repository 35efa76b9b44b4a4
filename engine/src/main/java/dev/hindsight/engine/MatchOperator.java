package dev.hindsight.engine;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.storage.ShardView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Probes the local shard once for each input row, reading matches straight into columns. */
final class MatchOperator implements Operator {
  static final int PLACES = 4;
  static final int NO_SLOT = -1;

  /** From {@link #join}: the sink wants no more. */
  static final int STOPPED = -1;

  /** Is asked before a pattern reads more matches than it was allowed. */
  interface Watch {
    /**
     * Returns a higher allowance, or a negative number to stop before this row.
     *
     * @param ofRow about how many matches the row has
     * @param inAll the same with those of earlier rows
     */
    long exceeded(int row, long ofRow, long inAll);
  }

  private final Plan.Match plan;
  private final List<Operand> operands;
  private final int[] slots = {NO_SLOT, NO_SLOT, NO_SLOT, NO_SLOT};
  private final boolean repeatsVariable;
  private final boolean byObject;

  /**
   * Prepares a pattern.
   *
   * @param byObject whether every object will be read, which is faster in the dictionary's order
   */
  MatchOperator(Plan.Match plan, boolean byObject) {
    this.byObject = byObject;
    this.plan = plan;
    operands = plan.places();
    for (int place = 0; place < operands.size(); place++) {
      if (operands.get(place) instanceof Operand.Variable(int slot)) {
        slots[place] = slot;
      }
    }
    int[] used = Arrays.stream(slots).filter(slot -> slot != NO_SLOT).toArray();
    repeatsVariable = Arrays.stream(used).distinct().count() < used.length;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return join((ShardRun) run, input, plan.firstOnly(), 0, null, sink) != STOPPED;
  }

  /** Returns how many input rows it has joined, or {@link #STOPPED}. */
  int join(
      ShardRun run,
      Batch input,
      boolean oneIsEnough,
      long allowance,
      @Nullable Watch watch,
      Sink sink) {
    ShardView.Cursor cursor = run.cursor();
    if (byObject) {
      cursor.preferObjectOrder();
    }
    int[] ids = constants(run);
    boolean firstOnly = oneIsEnough && !repeatsVariable;
    int capacity = Math.min(run.batchRows(), Math.max(32, 2 * input.size()));
    int[][] found = grow(new int[PLACES][], capacity);
    int[] origins = new int[capacity];
    int count = 0;
    long allowed = allowance;
    long expected = 0;
    int row = 0;
    for (; row < input.size(); row++) {
      if (row % ShardRun.WARMED == 0) {
        warm(run, input, ids[1], row);
      }
      for (int place = 0; place < PLACES; place++) {
        if (slots[place] != NO_SLOT) {
          ids[place] = input.value(slots[place], row);
        }
      }
      boolean more = run.seek(cursor, ids, isNamed());
      if (more && (watch != null || run.announces())) {
        long matches = firstOnly ? Math.min(1, cursor.estimate()) : cursor.estimate();
        expected += matches;
        if (watch != null && expected > allowed) {
          allowed = watch.exceeded(row, matches, expected);
          if (allowed < 0) {
            break;
          }
        }
        if (run.announces()) {
          run.expect(expected, (expected - matches) * (input.size() - 1 - row) / Math.max(1, row));
        }
      }
      while (more) {
        int room = firstOnly ? 1 : capacity - count;
        int read = cursor.next(found[0], found[1], found[2], found[3], count, count + room);
        Arrays.fill(origins, count, count + read, row);
        count += read;
        run.scanned(read);
        more = read == room && !firstOnly;
        if (count == capacity && capacity < run.batchRows()) {
          capacity = Math.min(run.batchRows(), 4 * capacity);
          found = grow(found, capacity);
          origins = Arrays.copyOf(origins, capacity);
        } else if (count == capacity) {
          if (!output(input, origins, found, count).pushTo(sink)) {
            return STOPPED;
          }
          found = grow(new int[PLACES][], capacity);
          count = 0;
        }
      }
    }
    return count == 0 || output(input, origins, found, count).pushTo(sink) ? row : STOPPED;
  }

  /** The slot in a place, or {@link #NO_SLOT}. */
  int slot(int place) {
    return slots[place];
  }

  boolean isNamed() {
    return plan.graph() != null;
  }

  /** Whether a constant stands at one of its ends. */
  boolean isAnchored() {
    return slots[0] == NO_SLOT || slots[2] == NO_SLOT;
  }

  /** The operator of a {@link Plan.Count}, which runs on the unit batch. */
  Operator counting(int slot) {
    return (anyRun, unit, sink) -> {
      ShardRun run = (ShardRun) anyRun;
      ShardView.Cursor cursor = run.cursor();
      long count = run.seek(cursor, constants(run), isNamed()) ? cursor.skipAll() : 0;
      return count == 0
          || sink.accept(unit.with(slot, new int[] {run.intern(Term.integer(count))}));
    };
  }

  private void warm(ShardRun run, Batch input, int predicate, int from) {
    int to = Math.min(input.size(), from + ShardRun.WARMED);
    boolean bySubject = slots[0] == NO_SLOT || input.column(slots[0]) != null;
    int slot = slots[bySubject ? 0 : 2];
    int[] keys = slot == NO_SLOT ? null : input.column(slot);
    if (keys != null && slots[1] == NO_SLOT && to - from >= ShardRun.MIN_WARMED) {
      run.view().warmSeeks(predicate, bySubject, keys, from, to);
    }
  }

  int[] constants(Run run) {
    int[] ids = new int[PLACES];
    for (int place = 0; place < operands.size(); place++) {
      ids[place] = run.constant(operands.get(place));
    }
    return ids;
  }

  private int[][] grow(int[][] found, int capacity) {
    for (int place = 0; place < PLACES; place++) {
      if (slots[place] != NO_SLOT) {
        found[place] =
            found[place] == null ? new int[capacity] : Arrays.copyOf(found[place], capacity);
      }
    }
    return found;
  }

  private Batch output(Batch input, int[] origins, int[][] found, int count) {
    Batch output = input.select(origins, count);
    for (int place = 0; place < PLACES; place++) {
      if (slots[place] != NO_SLOT) {
        output.columns()[slots[place]] = found[place];
      }
    }
    return repeatsVariable ? output.where(row -> agrees(output, found, row)) : output;
  }

  private boolean agrees(Batch output, int[][] found, int row) {
    for (int place = 0; place < PLACES; place++) {
      if (slots[place] != NO_SLOT && found[place][row] != output.value(slots[place], row)) {
        return false;
      }
    }
    return true;
  }
}
