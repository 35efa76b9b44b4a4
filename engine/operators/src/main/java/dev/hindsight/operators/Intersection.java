package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.operators.MatchOperator.STOPPED;
import static java.util.Objects.requireNonNull;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Closes a cycle: binds a variable from the lists of two patterns at once. For each row it reads
 * one list and tests the values against the other, whichever way is cheaper. So a row costs no more
 * than a probe for each value of its shorter list, and no row is made for a value that only one
 * list has. Where rows carry counts and nothing reads the variable, only the size is given.
 */
final class Intersection {
  private static final int MOST_AT_A_TIME = 1024;
  private static final int LEAST_AT_A_TIME = 16;

  /** Where both lists are longer, a third pattern may be worth asking for a shorter one. */
  private static final int LONG_LIST = 256;

  /** Rare results wait for no more than so many batches of values, since a few may be enough. */
  private static final int BATCHES_BETWEEN_PUSHES = 32;

  /** A pattern with fewer matches for a row is quicker read whole, and its rival looked up. */
  private static final double LEAST_FAN_OUT = 1.25;

  private final ShardRun run;
  private final Batch rows;
  private final JoinStep step;
  private final JoinStep closing;
  private final MatchOperator pattern;
  private final int[] dead;
  private final boolean oneIsEnough;

  /** Where rows carry the number of their values, in place of the values; or none. */
  private final int countSlot;

  private final AdjacencyLists first;
  private final AdjacencyLists second;
  private int[] values = {};
  private int[] indexes = {};
  private int[] origins = {};
  private Matches matches;
  private long[] sizes = {};
  private long results;
  private long testedSincePush;

  // The rows that the first pattern alone would have given: in all, and as far as the run knows.
  private long firstMatches;
  private long countedMatches;
  private long countedResults;

  private Intersection(
      ShardRun run, ConjunctionMembers members, JoinStep step, Batch rows, int slot) {
    this.run = run;
    this.rows = rows;
    this.step = step;
    closing = requireNonNull(step.next());
    pattern = (MatchOperator) members.operators[step.member()];
    first = listsOf(pattern, slot);
    second = listsOf((MatchOperator) members.operators[closing.member()], slot);
    dead = Arrays.copyOf(step.dead(), step.dead().length + closing.dead().length);
    System.arraycopy(closing.dead(), 0, dead, step.dead().length, closing.dead().length);
    oneIsEnough = needsOneMatch(closing, slot);
    countSlot =
        members.mayCount() && isDead(closing, slot) ? members.merging().countSlot() : NO_SLOT;
    matches = pattern.matches(run, rows, dead);
  }

  /**
   * Null unless the patterns of a step and the next both lead from what every row binds to one
   * variable that none binds.
   */
  static @Nullable Intersection of(
      ShardRun run, ConjunctionMembers members, JoinStep step, Batch rows) {
    JoinStep closing = step.next();
    if (closing == null || (step.rivals() >>> closing.member() & 1) == 0 || run.announces()) {
      return null;
    }
    if (!pays(members, step)) {
      return null;
    }
    int slot = openEnd((MatchOperator) members.operators[step.member()], rows);
    if (slot == NO_SLOT
        || slot != openEnd((MatchOperator) members.operators[closing.member()], rows)) {
      return null;
    }
    // Inside an EXISTS, a row's further partners must wait to see whether they are needed.
    return run.firstMatches(rows) == null || needsOneMatch(closing, slot)
        ? new Intersection(run, members, step, rows, slot)
        : null;
  }

  static boolean pays(ConjunctionMembers members, JoinStep step) {
    return step.expectedFanOut(members) >= LEAST_FAN_OUT;
  }

  private static boolean needsOneMatch(JoinStep closing, int slot) {
    return closing.needsOneMatch() && isDead(closing, slot);
  }

  private static boolean isDead(JoinStep closing, int slot) {
    return Arrays.binarySearch(closing.dead(), slot) >= 0;
  }

  private AdjacencyLists listsOf(MatchOperator own, int slot) {
    return new AdjacencyLists(run, own, own.slot(0) == slot ? 2 : 0, rows, run.cursor());
  }

  private static int openEnd(MatchOperator pattern, Batch rows) {
    for (int place = 0; place <= 2 && pattern.isPlain(); place += 2) {
      int slot = pattern.slot(place);
      if (slot != NO_SLOT && rows.column(slot) == null && pattern.isGiven(rows, 2 - place)) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Where its results go on, in an order that may have been revised since it began. */
  @Nullable JoinStep after(JoinStep revised) {
    JoinStep next = revised.next();
    return next != null && next.member() == closing.member() ? next.next() : closing.next();
  }

  /** Takes back the rows that it has counted out of its steps. */
  void uncount() {
    count(-countedMatches, -countedResults);
  }

  /** History hears of both steps as if one had followed the other. */
  private void count(long between, long closed) {
    run.count(step.counter(), 0, between);
    run.count(closing.counter(), between, closed);
    countedMatches += between;
    countedResults += closed;
  }

  /** Like {@link MatchOperator#join}. A row counts against the allowance with its shorter list. */
  int join(long allowance, MatchOperator.@Nullable Watch watch, Sink sink) {
    run.took(Shortcut.INTERSECTION);
    long allowed = allowance;
    long expected = 0;
    int row = 0;
    for (; row < rows.size(); row++) {
      long ofFirst = first.moveTo(row);
      long ofSecond = ofFirst == 0 ? 0 : second.moveTo(row);
      long shorter = Math.min(ofFirst, ofSecond);
      if (watch != null && shorter > LONG_LIST && watch.takes(row, shorter)) {
        continue;
      }
      expected += shorter;
      if (watch != null && expected > allowed) {
        allowed = watch.exceeded(row, shorter, expected);
        if (allowed < 0) {
          break;
        }
      }
      firstMatches += ofFirst;
      if (shorter == 0) {
        continue;
      }
      boolean readsFirst =
          AdjacencyLists.READ_COST * ofFirst + second.testCost(row, ofFirst)
              <= AdjacencyLists.READ_COST * ofSecond + first.testCost(row, ofSecond);
      AdjacencyLists read = readsFirst ? first : second;
      AdjacencyLists tested = readsFirst ? second : first;
      long length = readsFirst ? ofFirst : ofSecond;
      tested.expectTests(length, tested.endRow() - row);
      ShardView.Stretch stretch =
          tested.endRow() - row > 1 && tested.isInBitmap()
              ? read.stretch(
                  row,
                  tested.endRow(),
                  Math.min(LONG_LIST, AdjacencyLists.longestRead(ofFirst + ofSecond - length)),
                  watch == null ? MOST_AT_A_TIME : Math.min(MOST_AT_A_TIME, allowed - expected))
              : null;
      if (stretch == null
          ? !intersect(row, read, length, tested, sink)
          : !intersect(stretch, tested, sink)) {
        return STOPPED;
      }
      if (stretch != null) {
        // It may end with empty lists past the rows that share the bitmap.
        int others = Math.min(stretch.endRow(), tested.endRow()) - row - 1;
        firstMatches += readsFirst ? stretch.mostMatches() - length : ofFirst * others;
        expected +=
            Math.min(stretch.mostMatches() - length, (ofFirst + ofSecond - length) * others);
        row += others;
      }
    }
    return push(sink) ? row : STOPPED;
  }

  /** Tests one row's list. */
  private boolean intersect(
      int row, AdjacencyLists read, long length, AdjacencyLists tested, Sink sink) {
    makeRoom(length);
    read.rewind();
    long left = length;
    for (int count = values.length; left > 0 && count == values.length; left -= count) {
      count = read.read(values, values.length);
      int found = tested.select(values, 0, count, indexes, 0);
      if (!add(row, 0, found, sink) || !pushIfDue(count, sink)) {
        return false;
      }
      if (found > 0 && oneIsEnough) {
        break;
      }
    }
    return true;
  }

  /** Tests the lists of neighbouring rows against the one bitmap that they share. */
  private boolean intersect(ShardView.Stretch stretch, AdjacencyLists tested, Sink sink) {
    makeRoom(stretch.mostMatches());
    int count = stretch.read(values, origins, 0);
    run.scanned(stretch);
    int found = tested.select(values, 0, count, indexes, 0);
    for (int from = 0, to = 0; from < found; from = to) {
      int row = origins[indexes[from]];
      while (to < found && origins[indexes[to]] == row) {
        to++;
      }
      if (!add(row, from, to, sink)) {
        return false;
      }
    }
    return pushIfDue(count, sink);
  }

  private void makeRoom(long wanted) {
    if (values.length < Math.min(wanted, MOST_AT_A_TIME)) {
      values = new int[Math.clamp(2 * wanted, LEAST_AT_A_TIME, MOST_AT_A_TIME)];
      indexes = new int[values.length];
      origins = new int[values.length];
    }
  }

  /** Gives a row the values at a range of the indexes. */
  private boolean add(int row, int from, int to, Sink sink) {
    int end = oneIsEnough || countSlot != NO_SLOT ? Math.min(from + 1, to) : to;
    int size = (oneIsEnough ? end : to) - from;
    results += size;
    if (countSlot != NO_SLOT && size > 0) {
      sizes =
          matches.count() < sizes.length
              ? sizes
              : Arrays.copyOf(sizes, 2 * sizes.length + LEAST_AT_A_TIME);
      sizes[matches.count()] = size;
    }
    for (int at = from; at < end; ) {
      at = matches.add(row, values, indexes, at, end);
      if (matches.room() == 0 && !push(sink)) {
        return false;
      }
    }
    return true;
  }

  private boolean pushIfDue(int tested, Sink sink) {
    testedSincePush += tested;
    return testedSincePush < (long) BATCHES_BETWEEN_PUSHES * run.batchRows() || push(sink);
  }

  private boolean push(Sink sink) {
    testedSincePush = 0;
    count(firstMatches - countedMatches, results - countedResults);
    if (matches.count() == 0) {
      return true;
    }
    Batch output = matches.take();
    matches = pattern.matches(run, rows, dead);
    if (countSlot != NO_SLOT) {
      run.took(Shortcut.INTERSECTION_SIZES);
      output = RowCounts.multiplied(output, countSlot, sizes);
    }
    run.passed(output.size());
    long bytes = run.reserveNewColumns(rows, output);
    boolean wanted = sink.accept(output);
    run.release(bytes);
    return wanted;
  }
}
