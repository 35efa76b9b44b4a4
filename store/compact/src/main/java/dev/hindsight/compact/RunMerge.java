package dev.hindsight.compact;

import java.util.Arrays;

/**
 * Merges short runs of rows, two by two and without a branch on their order. Runs that are not
 * sorted lose no rows either. For one thread.
 */
final class RunMerge {
  long[] pairs = {};
  int[] sources = {};
  int size;

  private long[] sparePairs = {};
  private int[] spareSources = {};

  /** Where each run starts, and then the size. */
  private int[] starts = new int[8];

  private int runs;

  void clear() {
    size = 0;
    runs = 0;
  }

  void add(long[] morePairs, int[] moreSources, int from, int to) {
    int end = size + to - from;
    if (end > pairs.length) {
      pairs = Arrays.copyOf(pairs, end + end / 2);
      sources = Arrays.copyOf(sources, pairs.length);
      sparePairs = new long[pairs.length];
      spareSources = new int[pairs.length];
    }
    System.arraycopy(morePairs, from, pairs, size, to - from);
    System.arraycopy(moreSources, from, sources, size, to - from);
    size = end;
    starts = runs + 2 > starts.length ? Arrays.copyOf(starts, 2 * starts.length) : starts;
    starts[++runs] = end;
  }

  /** Leaves the rows of all runs in order in the arrays. */
  void merge() {
    for (; runs > 1; runs = (runs + 1) / 2) {
      for (int run = 0; run < runs; run += 2) {
        int end = starts[Math.min(runs, run + 2)];
        mergeInHalves(starts[run], starts[run + 1], end);
        starts[run / 2 + 1] = end;
      }
      long[] mergedPairs = sparePairs;
      int[] mergedSources = spareSources;
      sparePairs = pairs;
      spareSources = sources;
      pairs = mergedPairs;
      sources = mergedSources;
    }
  }

  /** Each step of a merge waits for the one before it, so two merges run in one loop. */
  private void mergeInHalves(int start, int middle, int end) {
    long[] from = pairs;
    int[] fromSources = sources;
    long[] to = sparePairs;
    int[] toSources = spareSources;
    int half = (end - start) / 2;
    int leftCut = start + Math.max(0, half - (end - middle));
    for (int high = Math.min(middle, start + half); leftCut < high; ) {
      int probe = (leftCut + high) >>> 1;
      if (from[probe] <= from[middle + half - (probe - start) - 1]) {
        leftCut = probe + 1;
      } else {
        high = probe;
      }
    }
    int rightCut = middle + half - (leftCut - start);
    int left = start;
    int right = middle;
    int upperLeft = leftCut;
    int upperRight = rightCut;
    for (int steps;
        (steps =
                Math.min(
                    Math.min(leftCut - left, rightCut - right),
                    Math.min(middle - upperLeft, end - upperRight)))
            > 0; ) {
      for (int at = left + right - middle, last = at + steps; at < last; at++) {
        int takesRight = (int) ((from[right] - from[left]) >> 63);
        int least = left ^ ((left ^ right) & takesRight);
        to[at] = from[least];
        toSources[at] = fromSources[least];
        left += 1 + takesRight;
        right -= takesRight;

        takesRight = (int) ((from[upperRight] - from[upperLeft]) >> 63);
        least = upperLeft ^ ((upperLeft ^ upperRight) & takesRight);
        to[at + half] = from[least];
        toSources[at + half] = fromSources[least];
        upperLeft += 1 + takesRight;
        upperRight -= takesRight;
      }
    }
    mergeRest(left, leftCut, right, rightCut, left + right - middle);
    mergeRest(upperLeft, middle, upperRight, end, upperLeft + upperRight - middle);
  }

  private void mergeRest(int firstLeft, int leftEnd, int firstRight, int rightEnd, int firstPlace) {
    long[] from = pairs;
    int left = firstLeft;
    int right = firstRight;
    int at = firstPlace;
    for (; left < leftEnd && right < rightEnd; at++) {
      int takesRight = (int) ((from[right] - from[left]) >> 63);
      int least = left ^ ((left ^ right) & takesRight);
      sparePairs[at] = from[least];
      spareSources[at] = sources[least];
      left += 1 + takesRight;
      right -= takesRight;
    }
    int rest = left < leftEnd ? left : right;
    int count = leftEnd - left + rightEnd - right;
    System.arraycopy(from, rest, sparePairs, at, count);
    System.arraycopy(sources, rest, spareSources, at, count);
  }
}
