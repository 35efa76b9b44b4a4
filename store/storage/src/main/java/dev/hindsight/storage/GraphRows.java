package dev.hindsight.storage;

import static dev.hindsight.storage.GraphIndex.BLOCK_ROWS;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a pattern in some graphs of a segment, in the order of its forward index. */
final class GraphRows extends Layer.Rows {
  /** Finding a graph, or its rows in a block, costs about as much as passing over so many rows. */
  private static final int SCANNED_PER_STEP = 16;

  /** So near a key is found by stepping, and one further on by a search. */
  private static final int NEAR_KEYS = 4;

  private final Segment segment;
  private final GraphIndex index;

  /** The graphs' numbers, ascending. */
  private final int[] numbers;

  /** By graph, the next of its entries in the index, and their end. */
  private final int[] entries;

  private final int[] ends;

  /** A heap of {@code next block << 32 | place in numbers}. */
  private final long[] waiting;

  private int waitingCount;
  private final int[] tags = new int[BLOCK_ROWS];
  private int row;
  private int endOfBlock;
  private int firstWanted;
  private int endWanted;
  private int part;
  private int key;
  private long left;
  private int wantedSubject;
  private int wantedObject;

  private GraphRows(Segment segment, GraphIndex index, int[] numbers, Runnable pause) {
    this.segment = segment;
    this.index = index;
    this.numbers = numbers;
    this.pause = pause;
    entries = new int[numbers.length];
    ends = new int[numbers.length];
    waiting = new long[numbers.length];
  }

  /** Null unless that is quicker than a scan that has just been sought. Graphs are given by id. */
  static @Nullable GraphRows insteadOf(
      Layer.Rows scan, Segment segment, LayerLink link, int[] graphs) {
    GraphIndex index = segment.graphIndex;
    long allowed = index == null ? 0 : scan.remaining() - (long) SCANNED_PER_STEP * graphs.length;
    if (index == null || allowed <= 0) {
      return null;
    }
    int[] numbers = new int[graphs.length];
    int count = 0;
    for (int graph : graphs) {
      scan.pace();
      int number = segment.graphs.numberOf(link.ordinal(graph));
      if (number >= 0) {
        numbers[count++] = number;
        allowed -= segment.graphs.rows[number];
        allowed -= (long) SCANNED_PER_STEP * (index.start(number + 1) - index.start(number));
      }
    }
    if (allowed <= 0) {
      return null;
    }
    Arrays.sort(numbers, 0, count);
    return new GraphRows(segment, index, Arrays.copyOf(numbers, count), scan.pause);
  }

  /** Counts the rows in some graphs, given by ordinal. The predicate is as for {@link #seek}. */
  static long count(Segment segment, IntStream graphs, int predicate, Runnable pause) {
    int[] numbers = graphs.map(segment.graphs::numberOf).filter(it -> it >= 0).sorted().toArray();
    if (predicate == 0) {
      return Arrays.stream(numbers).mapToLong(number -> segment.graphs.rows[number]).sum();
    }
    GraphRows rows = new GraphRows(segment, requireNonNull(segment.graphIndex), numbers, pause);
    rows.seek(0, predicate, 0);
    long count = 0;
    while (rows.nextRow()) {
      count++;
    }
    return count;
  }

  /** The predicate, if there is one, must have rows in the segment. */
  @Override
  boolean seek(int subject, int predicate, int object) {
    Adjacency.Part[] parts = segment.forward.parts;
    wantedSubject = subject;
    wantedObject = object;
    part = predicate == 0 ? 0 : segment.forward.findPart(predicate);
    firstWanted = parts[part].firstRow();
    endWanted = parts[predicate == 0 ? parts.length - 1 : part].endRow();
    key = 0;
    row = 0;
    endOfBlock = 0;
    left = 0;
    waitingCount = 0;
    for (int place = 0; place < numbers.length; place++) {
      pace();
      int end = index.start(numbers[place] + 1);
      int first = index.blocks.lowerBound(index.start(numbers[place]), end, blockOf(firstWanted));
      entries[place] = first;
      ends[place] = index.blocks.lowerBound(first, end, blockOf(endWanted - 1) + 1);
      if (first < ends[place]) {
        left +=
            Math.min(
                segment.graphs.rows[numbers[place]], (long) BLOCK_ROWS * (ends[place] - first));
        waiting[waitingCount++] = takeEntry(place);
      }
    }
    Arrays.sort(waiting, 0, waitingCount);
    return waitingCount > 0;
  }

  private static int blockOf(int row) {
    return row / BLOCK_ROWS;
  }

  private long takeEntry(int place) {
    return (long) index.blocks.get(entries[place]++) << Integer.SIZE | place;
  }

  @Override
  boolean advance() {
    Adjacency forward = segment.forward;
    while (nextRow()) {
      int found = row - 1;
      Adjacency.Part own = partOf(found);
      predicate = own.predicate();
      object = forward.values.get(found);
      if (wantedObject == 0 || object == wantedObject) {
        subject = forward.keys.get(keyOf(own, found));
        if (wantedSubject == 0 || subject == wantedSubject) {
          graph = segment.graphOrdinals[tags[found % BLOCK_ROWS] >>> 1];
          deleted = segment.isDeletion(tags[found % BLOCK_ROWS]);
          return true;
        }
      }
    }
    return false;
  }

  /** Moves to just behind the next row of a wanted graph. */
  private boolean nextRow() {
    while (row < endOfBlock || nextBlock()) {
      int number = tags[row++ % BLOCK_ROWS] >>> 1;
      if (numbers.length == 1 ? number == numbers[0] : Arrays.binarySearch(numbers, number) >= 0) {
        pace();
        left--;
        return true;
      }
    }
    left = 0;
    return false;
  }

  private boolean nextBlock() {
    if (waitingCount == 0) {
      return false;
    }
    int block = (int) (waiting[0] >>> Integer.SIZE);
    while (waitingCount > 0 && waiting[0] >>> Integer.SIZE == block) {
      int place = (int) waiting[0];
      replaceFirst(entries[place] < ends[place] ? takeEntry(place) : waiting[--waitingCount]);
    }
    row = Math.max(firstWanted, block * BLOCK_ROWS);
    endOfBlock = (int) Math.min(endWanted, (block + 1L) * BLOCK_ROWS);
    segment.forward.tags.read(row, tags, row % BLOCK_ROWS, endOfBlock - block * BLOCK_ROWS);
    return true;
  }

  private void replaceFirst(long entry) {
    int at = 0;
    for (int child = 1; child < waitingCount; child = 2 * at + 1) {
      child += child + 1 < waitingCount && waiting[child + 1] < waiting[child] ? 1 : 0;
      if (waiting[child] >= entry) {
        break;
      }
      waiting[at] = waiting[child];
      at = child;
    }
    waiting[at] = entry;
  }

  private Adjacency.Part partOf(int found) {
    Adjacency.Part[] parts = segment.forward.parts;
    while (parts[part].endRow() <= found) {
      part++;
    }
    return parts[part];
  }

  private int keyOf(Adjacency.Part own, int found) {
    if (own.hasOneRowPerKey()) {
      return own.firstKey() + found - own.firstRow();
    }
    key = Math.max(key, own.firstKey());
    for (int step = 0; step < NEAR_KEYS; step++, key++) {
      if (segment.forward.start(own, key + 1) > found) {
        return key;
      }
    }
    key = segment.forward.keyOfRow(key, own.endKey(), found);
    return key;
  }

  /** No fewer than there are. */
  @Override
  long remaining() {
    return left;
  }

  @Override
  void skip(long count) {
    long passed = 0;
    while (passed < count && nextRow()) {
      passed++;
    }
  }
}
