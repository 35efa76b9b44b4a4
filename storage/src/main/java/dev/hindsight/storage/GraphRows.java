package dev.hindsight.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows of a pattern in a few small graphs of a segment, in the order of its forward index. */
final class GraphRows extends Layer.Rows {
  private static final int LEAST_GRAPHS = 64;

  /** A row that is found by its number costs about as much as passing over so many. */
  private static final int SCANNED_PER_ROW = 16;

  private static final int MOST_ROWS = 1 << 16;

  /** An index may take an eighth of the heap. */
  private static final long MOST_INDEXED_ROWS =
      Runtime.getRuntime().maxMemory() / 8 / Integer.BYTES;

  private final Segment segment;
  private final int[] rows;
  private int next;
  private int part;
  private int wantedSubject;
  private int wantedPredicate;
  private int wantedObject;

  private GraphRows(Segment segment, int[] rows, Runnable pause) {
    this.segment = segment;
    this.rows = rows;
    this.pause = pause;
  }

  /** Null unless that is quicker than a scan that has just been sought. Graphs are given by id. */
  static @Nullable GraphRows insteadOf(
      Layer.Rows scan, Segment segment, LayerLink link, int[] graphs) {
    if (segment.graphOrdinals.length < LEAST_GRAPHS
        || segment.rowCount > Math.min(MOST_INDEXED_ROWS, Integer.MAX_VALUE)) {
      return null;
    }
    long allowed = Math.min(MOST_ROWS, scan.remaining() / SCANNED_PER_ROW);
    if (graphs.length >= allowed) {
      return null;
    }
    int[] numbers =
        Arrays.stream(graphs)
            .map(graph -> Arrays.binarySearch(segment.graphOrdinals, link.ordinal(graph)))
            .filter(number -> number >= 0)
            .distinct()
            .toArray();
    if (Arrays.stream(numbers).mapToLong(number -> segment.graphs.get(number).rows()).sum()
        > allowed) {
      return null;
    }
    return new GraphRows(
        segment,
        numbers.length == 0 ? numbers : segment.graphIndex().rowsOf(numbers, scan.pause),
        scan.pause);
  }

  @Override
  boolean seek(int subject, int predicate, int object) {
    wantedSubject = subject;
    wantedPredicate = predicate;
    wantedObject = object;
    next = 0;
    part = 0;
    return rows.length > 0;
  }

  @Override
  boolean advance() {
    Adjacency index = segment.forward;
    while (next < rows.length) {
      pace();
      int row = rows[next++];
      Adjacency.Part own = partOf(row);
      predicate = own.predicate();
      object = index.values.get(row);
      if ((wantedPredicate == 0 || predicate == wantedPredicate)
          && (wantedObject == 0 || object == wantedObject)) {
        subject =
            index.keys.get(
                own.hasOneRowPerKey()
                    ? own.firstKey() + row - own.firstRow()
                    : index.keyOfRow(own.firstKey(), own.endKey(), row));
        if (wantedSubject == 0 || subject == wantedSubject) {
          graph = segment.graphOrdinals[index.tag(row) >>> 1];
          deleted = segment.isDeletion(index.tag(row));
          return true;
        }
      }
    }
    return false;
  }

  private Adjacency.Part partOf(int row) {
    Adjacency.Part[] parts = segment.forward.parts;
    while (parts[part].endRow() <= row) {
      part++;
    }
    return parts[part];
  }

  @Override
  long remaining() {
    return (long) rows.length - next;
  }

  @Override
  void skip(long count) {
    next += (int) Math.min(count, remaining());
  }
}
