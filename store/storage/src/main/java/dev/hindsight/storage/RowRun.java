package dev.hindsight.storage;

/**
 * Some rows of one predicate in order, a batch at a time, in the ordinals of a merge. Equal quads
 * come once.
 */
abstract class RowRun {
  static final int BATCH = 512;

  /** In a tag: the row is a deletion. */
  static final int DELETED = 1;

  /** In a tag: the row only hides older inputs' rows, and is not written. */
  static final int SPENT = 2;

  /** The rest of a tag is the graph's place among those of all inputs. */
  static final int FLAG_BITS = 2;

  /** {@code key << 32 | value} */
  final long[] pairs = new long[BATCH];

  final int[] tags = new int[BATCH];
  int at;
  int end;

  /** Puts the next rows at the start of the batch, and counts them. 0 means that none is left. */
  abstract int fill();

  final boolean hasRow() {
    if (at == end) {
      at = 0;
      end = fill();
    }
    return at < end;
  }

  /**
   * Two runs as one, in which the newer decides about a quad that both have. A tree of these takes
   * no branch that depends on the order of rows, where a heap mispredicts one at each level.
   */
  static final class Both extends RowRun {
    private RowRun older = this;
    private RowRun newer = this;

    RowRun of(RowRun older, RowRun newer) {
      this.older = older;
      this.newer = newer;
      at = end;
      return this;
    }

    @Override
    int fill() {
      int count = 0;
      while (count < BATCH) {
        boolean hasOlder = older.hasRow();
        boolean hasNewer = newer.hasRow();
        if (!hasOlder && !hasNewer) {
          break;
        } else if (!hasNewer || (hasOlder && endsBefore(older, newer))) {
          count = take(older, count);
        } else if (!hasOlder || endsBefore(newer, older)) {
          count = take(newer, count);
        } else {
          count = interleave(count);
        }
      }
      return count;
    }

    private static boolean endsBefore(RowRun one, RowRun other) {
      return one.pairs[one.end - 1] < other.pairs[other.at];
    }

    private int take(RowRun run, int count) {
      int taken = Math.min(BATCH - count, run.end - run.at);
      System.arraycopy(run.pairs, run.at, pairs, count, taken);
      System.arraycopy(run.tags, run.at, tags, count, taken);
      run.at += taken;
      return count + taken;
    }

    private int interleave(int from) {
      long[] leftPairs = older.pairs;
      long[] rightPairs = newer.pairs;
      int[] leftTags = older.tags;
      int[] rightTags = newer.tags;
      int left = older.at;
      int right = newer.at;
      int leftEnd = older.end;
      int rightEnd = newer.end;
      int count = from;
      for (; count < BATCH && left < leftEnd && right < rightEnd; count++) {
        long order = leftPairs[left] - rightPairs[right];
        int leftTag = leftTags[left];
        int rightTag = rightTags[right];
        long fromLeft = order >> 63;
        if (order == 0) {
          int graphs = (leftTag >>> FLAG_BITS) - (rightTag >>> FLAG_BITS);
          fromLeft = graphs >> 31;
          left += graphs == 0 ? 1 : 0;
        }
        pairs[count] = rightPairs[right] + (order & fromLeft);
        tags[count] = rightTag ^ ((leftTag ^ rightTag) & (int) fromLeft);
        left -= (int) fromLeft;
        right += 1 + (int) fromLeft;
      }
      older.at = left;
      newer.at = right;
      return count;
    }
  }
}
