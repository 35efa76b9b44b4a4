package dev.hindsight.storage;

import java.util.Arrays;

/**
 * A segment's forward rows by graph, in the heap. It is built when a graph among many is first
 * read, a step at a time by whichever readers wait for it.
 */
final class GraphIndex {
  private static final int ROWS_PER_STEP = 256;

  private final Segment segment;

  /** By graph number, where its rows end so far. Once built, that is where the next one's start. */
  private final int[] ends;

  private final int[] rows;
  private int placed;

  GraphIndex(Segment segment) {
    this.segment = segment;
    ends = new int[segment.graphs.size()];
    for (int number = 1; number < ends.length; number++) {
      ends[number] = ends[number - 1] + (int) segment.graphs.get(number - 1).rows();
    }
    rows = new int[(int) segment.rowCount];
  }

  /** The rows of some graphs, given by their distinct numbers, in order. */
  int[] rowsOf(int[] numbers, Runnable pause) {
    while (!step()) {
      pause.run();
    }
    return Arrays.stream(numbers)
        .flatMap(number -> Arrays.stream(rows, number == 0 ? 0 : ends[number - 1], ends[number]))
        .sorted()
        .toArray();
  }

  private synchronized boolean step() {
    for (int end = Math.min(rows.length, placed + ROWS_PER_STEP); placed < end; placed++) {
      rows[ends[segment.forward.tag(placed) >>> 1]++] = placed;
    }
    return placed == rows.length;
  }
}
