package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * A key that the needed number of a {@link Plan.Cutoff}'s distinct tuples are known to reach or
 * beat. It may hear of any of the plan's rows, each at most once.
 */
final class Threshold {
  private final int[] identity;
  private final int needed;

  /** A key and an identity each. Plain rows have their number for an identity. */
  private TupleSet candidates;

  private int rowsNumbered;
  private int cutAt;
  private boolean isKnown;
  private int key = Terms.UNBOUND;
  private long bytes;

  Threshold(Plan.Cutoff plan) {
    identity = plan.identity();
    needed = plan.needed();
    cutAt = needed;
    candidates = new TupleSet(width());
  }

  private int width() {
    return 1 + Math.max(1, identity.length);
  }

  boolean isKnown() {
    return isKnown;
  }

  int key() {
    return key;
  }

  /**
   * Hears of rows with the ids of their keys.
   *
   * @param ranking gives keys their ranks, the best the lowest
   */
  void add(Run run, int[] keys, Batch rows, UnaryOperator<int[]> ranking) {
    int[][] columns = new int[width()][];
    columns[0] = keys;
    if (identity.length == 0) {
      columns[1] = new int[rows.size()];
      Arrays.setAll(columns[1], _ -> rowsNumbered++);
    } else {
      System.arraycopy(rows.columns(identity), 0, columns, 1, identity.length);
    }
    for (int row = 0; row < rows.size(); row++) {
      candidates.add(columns, row);
    }
    run.spend(rows.size());
    if (candidates.size() >= cutAt) {
      cut(ranking);
    }
    long now = JoinTable.bytes(width(), candidates.size());
    run.reserve(now - bytes);
    bytes = now;
  }

  /** Keeps the best key of each of the best identities, and so is as tight as it can be. */
  void cut(UnaryOperator<int[]> ranking) {
    int[][] all = new int[width()][];
    Arrays.setAll(all, candidates::column);
    int[][] identities = Arrays.copyOfRange(all, 1, all.length);
    int[] ranks = ranking.apply(Arrays.copyOf(all[0], candidates.size()));
    long[] order = new long[ranks.length];
    Arrays.setAll(order, at -> (long) ranks[at] << Integer.SIZE | at);
    Arrays.sort(order);
    TupleSet seen = new TupleSet(identities.length);
    candidates = new TupleSet(width());
    for (int at = 0; at < order.length && seen.size() < needed; at++) {
      int candidate = (int) order[at];
      if (seen.addIfNew(identities, candidate)) {
        candidates.add(all, candidate);
        key = all[0][candidate];
      }
    }
    isKnown = seen.size() == needed;
    cutAt = Math.max(needed, seen.size() + seen.size() / 4 + 1);
  }

  void release(Run run) {
    run.release(bytes);
  }
}
