package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Merges the equal rows at one place of a join. Counted rows wait until all have come. Otherwise a
 * row goes on soon after it is first seen. Merging is never needed for a right answer, so a table
 * that has no more room passes its rows on and starts afresh.
 */
final class MergeTable {
  private static final int ROWS_PER_STEP = 1024;

  /** Rows go on to stores in few and large batches, since those merge each batch's by itself. */
  private static final int GROWTH_FOR_STORES = 8;

  /** Each store's rows come in turn, so repeats come late. They are awaited while that is cheap. */
  private static final int MOST_HASHED_ON_TRUST = 1 << 15;

  private final Passage passage;
  private final Run run;
  private final Plan.Merging merging;
  private final boolean asksStores;
  private final Payoff payoff = new Payoff();

  /** The latest way on. All begin with the same members placed. */
  private JoinStep step;

  private int width;
  private int[] slots = {};
  private TupleSet tuples = TupleSet.roomy(0);
  private long[] counts = {};
  private long bytes;

  /** So many of the tuples have gone on. */
  private int passed;

  private long rowsSeen;
  private long rowsSeenAtLastPass;

  MergeTable(Passage passage, JoinStep step) {
    this.passage = passage;
    this.step = step;
    run = passage.run;
    asksStores = passage.members.isFixed && run.asksStores();
    merging = passage.members.merging();
  }

  long placed() {
    return step.placed();
  }

  boolean add(JoinStep way, Batch rows) {
    step = way;
    int skipped = payoff.skip(rows.size());
    if (skipped == rows.size()) {
      return passOnEarlier() && passage.factor(step, rows);
    }
    if (!fits(rows)) {
      // Its passage may let go of it while its rows go on.
      return widenFor(rows) && passage.follow(step, rows);
    }
    int done = take(rows);
    if (done < rows.size()) {
      return passOnEarlier() && passage.factor(step, rows.range(done, rows.size()));
    }
    if (!run.mayKeep(bytes)) {
      return flush();
    }
    // Full batches are quicker, but a reader that soon has enough must not wait long for its rows.
    boolean isDue =
        asksStores
            ? rowsSeen >= GROWTH_FOR_STORES * rowsSeenAtLastPass
            : tuples.size() - passed >= run.batchRows() || rowsSeen >= 2 * rowsSeenAtLastPass;
    return !isDue || passOnEarlier();
  }

  /** Uncounted rows keep their order, and have nothing to wait for. */
  private boolean passOnEarlier() {
    if (merging.counted()) {
      return true;
    }
    int from = passed;
    passed = tuples.size();
    rowsSeenAtLastPass = rowsSeen;
    return pass(tuples, counts, from);
  }

  /** Passes on all rows that wait, and forgets them. */
  boolean flush() {
    TupleSet held = tuples;
    long[] theirCounts = counts;
    int from = passed;
    tuples = TupleSet.roomy(slots.length);
    counts = new long[0];
    passed = 0;
    boolean wanted = pass(held, theirCounts, from);
    release();
    return wanted;
  }

  void release() {
    run.release(bytes);
    bytes = 0;
  }

  private boolean isKey(Batch rows, int slot) {
    return rows.column(slot) != null
        && !(merging.counted() && (slot == merging.countSlot() || slot == merging.countSlot() + 1));
  }

  private boolean fits(Batch rows) {
    for (int slot = 0; slot < rows.columns().length; slot++) {
      if (isKey(rows, slot) && Arrays.binarySearch(slots, slot) < 0) {
        return false;
      }
    }
    return width > 0;
  }

  private boolean widenFor(Batch rows) {
    boolean wanted = flush();
    width = rows.columns().length;
    slots =
        IntStream.range(0, width)
            .filter(slot -> isKey(rows, slot) || Arrays.binarySearch(slots, slot) >= 0)
            .toArray();
    tuples = TupleSet.roomy(slots.length);
    return wanted;
  }

  /** Adds rows for as long as that pays, and says how many. */
  private int take(Batch rows) {
    int[][] columns = rows.columns(slots);
    int[] numbers = new int[rows.size()];
    int first = tuples.size();
    long held = tuples.bytes(2);
    int done = 0;
    tuples.expect(numbers.length / 2);
    do {
      int to = Math.min(numbers.length, done + ROWS_PER_STEP);
      int before = tuples.size();
      tuples.addAll(columns, done, to, numbers);
      if (!asksStores || tuples.hashed() > MOST_HASHED_ON_TRUST) {
        payoff.found(
            to - done - (tuples.size() - before),
            to - done,
            requireNonNull(step.factoring()).worth(),
            tuples.hashed());
      }
      done = to;
    } while (done < numbers.length && payoff.skip(numbers.length - done) == 0);
    if (merging.counted()) {
      count(rows, numbers, done);
    }
    if (tuples.size() - first < done) {
      run.took(Shortcut.MERGED_ROWS);
    }
    rowsSeen += done;
    run.passed(done);
    long more = tuples.bytes(2) - held;
    bytes += more;
    run.reserve(more);
    return done;
  }

  private void count(Batch rows, int[] numbers, int size) {
    if (counts.length < tuples.size()) {
      counts = Arrays.copyOf(counts, 2 * tuples.size());
    }
    long[] more = RowCounts.of(rows, merging.countSlot());
    for (int row = 0; row < size; row++) {
      counts[numbers[row]] = RowCounts.plus(counts[numbers[row]], more[row]);
    }
  }

  private boolean pass(TupleSet held, long[] theirCounts, int first) {
    int most = run.batchRows() * (asksStores ? GROWTH_FOR_STORES : 1);
    for (int from = first; from < held.size(); from += most) {
      int to = Math.min(held.size(), from + most);
      int[][] columns = new int[width][];
      for (int i = 0; i < slots.length; i++) {
        columns[slots[i]] = Arrays.copyOfRange(held.column(i), from, to);
      }
      Batch rows = new Batch(columns, to - from);
      if (!passage.factor(
          step,
          merging.counted()
              ? RowCounts.with(rows, merging.countSlot(), theirCounts, from)
              : rows)) {
        return false;
      }
    }
    return true;
  }
}
