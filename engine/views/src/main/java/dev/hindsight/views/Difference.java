package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the counts of the rows of a view's input differ between two versions. */
final class Difference {
  private static final long MOST_MILLIS = 10_000;

  /** Stores may stall, and the query that waits could be answered from the copy alone. */
  private static final long MOST_REMOTE_MILLIS = 500;

  /**
   * About what one value of the anchor costs. Past the cost of the fills, filling again is cheaper.
   */
  private static final long ANCHOR_NANOS = 10_000;

  private static final int LEAST_ANCHORS = 1 << 13;
  private static final int MOST_ANCHORS = 1 << 17;
  private static final int MOST_ROWS = 1 << 19;

  /** The work that each version may always take, however cheap the fills were. */
  private static final long LEAST_WORTH_NANOS = 100_000_000;

  /** Two versions are read, and a run may take twice as long as its work counts for. */
  private static final int PATIENCE_PARTS = 4;

  /** The difference takes more work than a request should wait for. */
  static final class TooSlow extends RuntimeException {
    TooSlow() {
      super(null, null, false, false);
    }
  }

  /** Takes a row whose counts have changed by so much. */
  interface Reader {
    void accept(List<@Nullable Term> row, long[] counts);
  }

  private final int keyWidth;
  private final int countWidth;

  private final Map<List<@Nullable Term>, Map<List<@Nullable Term>, long[]>> byKey =
      new HashMap<>();

  private Difference(Definition definition) {
    keyWidth = definition.lifted().size();
    countWidth = definition.form().counts().size();
  }

  /**
   * Null if it cannot be learned, or is not worth that. Either version may be the earlier.
   *
   * @param worthNanos what filling the partitions took
   * @param copied whether the serving copy has both versions
   * @param patienceNanos how long a request may be kept by it
   * @throws TooSlow if it may be worth learning, but not within that patience
   */
  static @Nullable Difference between(
      Catalog from,
      Catalog to,
      RecentChanges log,
      Definition definition,
      Runner model,
      long worthNanos,
      boolean copied,
      long patienceNanos) {
    long worthwhileNanos = Math.max(worthNanos, LEAST_WORTH_NANOS);
    long allowedNanos = Math.min(worthwhileNanos, patienceNanos / PATIENCE_PARTS);
    long millis = copied ? MOST_MILLIS : MOST_REMOTE_MILLIS;
    List<RecentChanges.Commit> commits =
        log.between(from.version(), to.version(), model.like().stores());
    Runner before = model.forUpkeep(from, millis).within(allowedNanos / 1000.0);
    Runner after = model.forUpkeep(to, millis).within(allowedNanos / 1000.0);
    try {
      int most = Math.clamp(worthNanos / ANCHOR_NANOS, LEAST_ANCHORS, MOST_ANCHORS);
      Set<Term> anchors =
          commits == null ? null : definition.anchor().affectedBy(commits, most, after, before);
      if (anchors == null) {
        return null;
      }
      Difference difference = new Difference(definition);
      if (!anchors.isEmpty()) {
        definition.input().run(after, anchors, MOST_ROWS, row -> difference.count(row, 1));
        definition.input().run(before, anchors, MOST_ROWS, row -> difference.count(row, -1));
      }
      return difference;
    } catch (Runner.OverBudget _) {
      if (allowedNanos < worthwhileNanos) {
        throw new TooSlow();
      }
      return null;
    } catch (HindsightException _) {
      return null;
    }
  }

  private void count(List<@Nullable Term> row, int sign) {
    int first = row.size() - countWidth;
    long[] counts =
        byKey
            .computeIfAbsent(row.subList(0, keyWidth), _ -> new HashMap<>(4))
            .computeIfAbsent(row.subList(keyWidth, first), _ -> new long[countWidth]);
    for (int i = 0; i < countWidth; i++) {
      byte[] count = requireNonNull(row.get(first + i)).bytes();
      counts[i] += sign * Grouping.countIn(count, 0, count.length);
    }
  }

  /** The values of the lifted constants for which it may have rows. */
  Set<List<@Nullable Term>> keys() {
    return byKey.keySet();
  }

  /**
   * Gives the rows for some values of the lifted constants, and says whether there were any. Those
   * that are added come first, so that a maximum which is replaced need not be sought.
   */
  boolean give(List<? extends @Nullable Term> key, Reader reader) {
    Map<List<@Nullable Term>, long[]> rows = byKey.get(key);
    if (rows == null) {
      return false;
    }
    boolean added = give(rows, true, reader);
    return give(rows, false, reader) || added;
  }

  private static boolean give(
      Map<List<@Nullable Term>, long[]> rows, boolean additions, Reader reader) {
    boolean any = false;
    for (Map.Entry<List<@Nullable Term>, long[]> entry : rows.entrySet()) {
      long[] counts = entry.getValue();
      if ((counts[0] >= 0) == additions && !isNothing(counts)) {
        reader.accept(entry.getKey(), counts);
        any = true;
        Fiber.maybeYield();
      }
    }
    return any;
  }

  private static boolean isNothing(long[] counts) {
    for (long count : counts) {
      if (count != 0) {
        return false;
      }
    }
    return true;
  }
}
