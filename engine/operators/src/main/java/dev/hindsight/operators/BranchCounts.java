package dev.hindsight.operators;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * How many solutions an unread branch has for each key, or for uncounted rows whether it has any.
 * Each key is worked out once in a run, as far as there is room. A branch's own steps do likewise,
 * so a tree of patterns costs the sum of its lists, and not their product.
 */
final class BranchCounts {

  /** The fewest rows that are tried at a time where the first match may be enough. */
  private static final int LEAST_LOCAL_ROWS = 32;

  private record Id(long members, long keys) {}

  /** The counts of one join in one run. */
  private static final class OfJoin implements Run.Booked {
    final Map<Id, BranchCounts> all = new HashMap<>();

    @Override
    public long bytes() {
      return all.values().stream().mapToLong(BranchCounts::bytes).sum();
    }
  }

  private final int[] keys;
  private final Payoff payoff = new Payoff();
  private TupleSet known;
  private long[] counts = {};
  private boolean hasRun;

  private BranchCounts(int[] keys) {
    this.keys = keys;
    known = TupleSet.roomy(keys.length);
  }

  /** Takes rows past the branch that begins at a step. */
  static boolean join(Passage passage, JoinStep step, Factoring.Unread unread, Batch rows) {
    long keys = unread.branch().keys(rows);
    BranchCounts own =
        passage
            .run
            .local(passage.members, OfJoin::new)
            .all
            .computeIfAbsent(
                new Id(unread.branch().mask, keys),
                _ -> new BranchCounts(passage.members.slotsOf(keys)));
    if (own.payoff.skip(rows.size()) > 0) {
      return passage.join(step, rows);
    }
    boolean isFirst = !own.hasRun;
    own.hasRun = true;
    Sink joining = some -> own.joinAll(passage, step, unread, some);
    if (passage.members.isCounted()) {
      return joining.accept(rows);
    }
    FirstMatches exists = passage.run.firstMatches(rows);
    boolean isLocal = !passage.members.isFixed;
    int least =
        Math.min(
            passage.run.batchRows(), isLocal ? LEAST_LOCAL_ROWS : FirstMatches.PAIRS_AT_A_TIME);
    if (exists != null) {
      return exists.inTurns(rows, least, joining);
    }
    // The reader may stop after a few rows.
    for (int from = 0, to; isFirst && isLocal && from < rows.size(); from = to) {
      to = Math.min(rows.size(), Math.max(least, FirstMatches.GROWTH * from));
      if (!joining.accept(rows.range(from, to))) {
        return false;
      }
    }
    return (isFirst && isLocal) || joining.accept(rows);
  }

  private boolean joinAll(Passage passage, JoinStep step, Factoring.Unread unread, Batch rows) {
    Run run = passage.run;
    if (!run.mayKeep(bytes())) {
      forget(run);
    }
    int first = known.size();
    long held = bytes();
    int[] numbers = new int[rows.size()];
    known.expect(numbers.length / 2).addAll(rows.columns(keys), 0, numbers.length, numbers);
    int fresh = known.size() - first;
    payoff.found(numbers.length - fresh, numbers.length, unread.worth(), known.hashed());
    run.passed(numbers.length);
    run.reserve(bytes() - held);
    if (fresh > 0) {
      workOut(passage, unread.branch(), rows.columns().length, first);
    }
    if (passage.isAbandoned()) {
      forget(run);
      return false;
    }
    run.took(passage.members.isCounted() ? Shortcut.COUNTED_BRANCH : Shortcut.TESTED_BRANCH);
    long[] factors = new long[numbers.length];
    for (int row = 0; row < factors.length; row++) {
      factors[row] = counts[numbers[row]];
    }
    Batch kept =
        passage.members.isCounted()
            ? RowCounts.multiplied(rows, passage.members.merging().countSlot(), factors)
            : RowCounts.withFactors(rows, factors);
    return kept.size() == 0 || passage.followPast(step, unread, kept);
  }

  /** Runs the branch for the keys from one on. */
  private void workOut(Passage passage, Branch branch, int width, int first) {
    if (counts.length < known.size()) {
      counts = Arrays.copyOf(counts, 2 * known.size());
    }
    int[][] columns = new int[width][];
    for (int i = 0; i < keys.length; i++) {
      columns[keys[i]] = Arrays.copyOfRange(known.column(i), first, known.size());
    }
    Plan.Merging merging = passage.members.merging();
    Batch asked = new Batch(columns, known.size() - first).numbered(merging.originSlot());
    if (merging.counted()) {
      passage.run.seeking(
          null, () -> passage.into(found -> add(found, merging, first)).through(branch, asked));
      return;
    }
    FirstMatches found = new FirstMatches(merging.originSlot(), asked.size());
    passage.run.seeking(found, () -> passage.into(found::accept).through(branch, asked));
    for (int key = 0; key < asked.size(); key++) {
      counts[first + key] = found.hasMatch(key) ? 1 : 0;
    }
  }

  private boolean add(Batch solutions, Plan.Merging merging, int first) {
    int[] origins = solutions.columns()[merging.originSlot()];
    long[] more = RowCounts.of(solutions, merging.countSlot());
    for (int row = 0; row < more.length; row++) {
      int key = first + origins[row] - 1;
      counts[key] = RowCounts.plus(counts[key], more[row]);
    }
    return true;
  }

  private long bytes() {
    return known.bytes(2);
  }

  private void forget(Run run) {
    run.release(bytes());
    known = TupleSet.roomy(keys.length);
    counts = new long[0];
  }
}
