package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.PLACES;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;

/** What scouts find in the local shard. */
final class LocalSampleMatches extends SampleMatches {
  private final ShardRun run;
  private final ShardView.Cursor cursor;
  private final int[] ids;
  private final boolean isPlain;
  private int preparedTo;

  LocalSampleMatches(
      ShardRun run, ShardView.Cursor cursor, MatchOperator pattern, int[][] keys, int scouts) {
    super(pattern, keys, scouts);
    this.run = run;
    this.cursor = cursor;
    ids = pattern.constants(run);
    isPlain = run.readsEveryGraph() && !pattern.isNamed() && hasAnEnd();
    for (int first = 0, end; first < scouts; first = end) {
      end = endOfEqualKeys(first);
      prepare(first, end);
      int known = matchesOf(first);
      Arrays.fill(degrees, first, end, known >= 0 ? known : seek(first) ? cursor.estimate() : 0);
    }
  }

  @Override
  void draw(int[][] values) {
    preparedTo = 0;
    int[] lacking = values[0] != null ? values[0] : values[2];
    for (int first = 0, end; first < degrees.length; first = end) {
      end = endOfEqualKeys(first);
      prepare(first, end);
      if (degrees[first] > 0 && lacking != null && matchesOf(first) >= 0) {
        pick(lacking, first, end);
      } else if (degrees[first] > 0 && seek(first)) {
        spread(values, first, end);
      }
    }
  }

  private void prepare(int scout, int endOfEqual) {
    if (scout >= preparedTo && keys[1] == null && endOfEqual < degrees.length) {
      cursor.prepare(ids, keys[0], keys[2], scout, degrees.length);
      preparedTo = scout + ShardView.Cursor.PREPARED;
    }
  }

  /** Negative unless the cursor has them at hand. */
  private int matchesOf(int scout) {
    int matches = scout < preparedTo && isPlain ? cursor.matchesOf(scout) : -1;
    run.probed(matches < 0 ? 0 : 1);
    return matches;
  }

  private void pick(int[] values, int first, int end) {
    int last = -1;
    for (int scout = first; scout < end; scout++) {
      int wanted = (int) Math.min(degrees[first] - 1, placeInList(scout, first, end));
      if (wanted == last) {
        values[scout] = values[scout - 1];
      } else {
        cursor.readMatches(first, wanted, values, scout, scout + 1);
        run.scanned(1);
      }
      last = wanted;
    }
  }

  private void spread(int[][] values, int first, int end) {
    long passed = 0;
    for (int scout = first; scout < end; scout++) {
      long wanted = placeInList(scout, first, end);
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

  private boolean hasAnEnd() {
    return keys[0] != null || keys[2] != null;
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
}
