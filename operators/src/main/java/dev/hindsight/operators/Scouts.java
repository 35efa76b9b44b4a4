package dev.hindsight.operators;

import dev.hindsight.storage.ShardView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A few rows that go ahead of a join. At each pattern a scout learns how many matches it has, and
 * goes on with one of them. Their values are columns by slot, like a batch's.
 */
final class Scouts {
  /** The value of a scout that found no match. */
  private static final int LOST = Integer.MIN_VALUE;

  private static final int PLACES = MatchOperator.PLACES;

  private final ShardRun run;
  private final int count;
  private final ShardView.Cursor cursor;
  private final List<Finding> findings = new ArrayList<>();

  Scouts(ShardRun run, int count) {
    this.run = run;
    this.count = count;
    cursor = run.cursor();
  }

  /** What the scouts find at a pattern. It is looked up once for the same keys. */
  Finding at(MatchOperator pattern, int[][] columns) {
    int[][] keys = new int[PLACES][];
    for (int place = 0; place < PLACES; place++) {
      if (pattern.slot(place) != MatchOperator.NO_SLOT) {
        keys[place] = columns[pattern.slot(place)];
      }
    }
    for (Finding known : findings) {
      if (known.pattern == pattern && Arrays.equals(known.keys, keys)) {
        return known;
      }
    }
    findings.add(new Finding(pattern, keys));
    return findings.getLast();
  }

  /** About the share of the scouts that are still under way which passes a filter. */
  double passing(Operator filter, int[][] columns, double[] weights) {
    int[] alive = IntStream.range(0, count).filter(scout -> weights[scout] > 0).toArray();
    int[] passed = {0};
    filter.run(
        run,
        new Batch(columns, count).select(alive, alive.length),
        kept -> {
          passed[0] += kept.size();
          return true;
        });
    return (passed[0] + 0.5) / (alive.length + 1);
  }

  /** The matches of one pattern for each scout. */
  final class Finding {
    final long[] degrees = new long[count];

    private final MatchOperator pattern;
    private final int[][] keys;
    private final int[] ids;
    private int @Nullable [][] drawn;

    private Finding(MatchOperator pattern, int[][] keys) {
      this.pattern = pattern;
      this.keys = keys;
      ids = pattern.constants(run);
      for (int first = 0, end; first < count; first = end) {
        end = endOfEqualKeys(first);
        Arrays.fill(degrees, first, end, seek(first) ? cursor.estimate() : 0);
      }
    }

    /** The scouts' values with those of one match each. */
    int[][] extend(int[][] columns) {
      if (drawn == null) {
        drawn = draw();
      }
      int[][] longer = columns.clone();
      for (int place = 0; place < PLACES; place++) {
        if (drawn[place] != null) {
          longer[pattern.slot(place)] = drawn[place];
        }
      }
      return longer;
    }

    private int[][] draw() {
      int[][] values = new int[PLACES][];
      for (int place = 0; place < PLACES; place++) {
        if (pattern.slot(place) != MatchOperator.NO_SLOT && keys[place] == null) {
          values[place] = new int[count];
          Arrays.fill(values[place], LOST);
        }
      }
      for (int first = 0, end; first < count; first = end) {
        end = endOfEqualKeys(first);
        if (degrees[first] > 0 && seek(first)) {
          spread(values, first, end);
        }
      }
      return values;
    }

    /** Scouts that share a list take evenly spaced matches. Where they lie varies by list. */
    private void spread(int[][] values, int first, int end) {
      double offset = ((first + 1) * 0.618_034) % 1;
      long passed = 0;
      for (int scout = first; scout < end; scout++) {
        long wanted = (long) ((scout - first + offset) * degrees[first] / (end - first));
        if (wanted >= passed) {
          cursor.skip(wanted - passed);
          run.scanned(cursor.next(values[0], values[1], values[2], values[3], scout, scout + 1));
          passed = wanted + 1;
          continue;
        }
        for (int[] column : values) {
          if (column != null) {
            column[scout] = column[scout - 1];
          }
        }
      }
    }

    private boolean seek(int scout) {
      for (int place = 0; place < PLACES; place++) {
        if (keys[place] != null) {
          if (keys[place][scout] == LOST) {
            return false;
          }
          ids[place] = keys[place][scout];
        }
      }
      return run.peek(cursor, ids, pattern.isNamed());
    }

    private int endOfEqualKeys(int first) {
      for (int end = first + 1; end < count; end++) {
        for (int[] column : keys) {
          if (column != null && column[end] != column[first]) {
            return end;
          }
        }
      }
      return count;
    }
  }

  /** Whether a scout has a value in each of some columns that it has any for. */
  static boolean isUnderWay(int[][] columns, int scout) {
    for (int[] column : columns) {
      if (column != null && column[scout] == LOST) {
        return false;
      }
    }
    return true;
  }
}
