package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.Arrays;
import java.util.List;

/** Finds the rows of a segment that later segments delete. For one thread. */
final class DeletedRows {
  private final Segment segment;
  private final byte[] bits;
  private final Slice term = new Slice();
  private final Slice scratch = new Slice();

  private DeletedRows(Segment segment) {
    this.segment = segment;
    bits = new byte[lengthFor(segment.body)];
  }

  /** In whole words. */
  static int lengthFor(SegmentBody body) {
    return (int) (Math.ceilDiv(2 * body.placeOf(true, 0), Long.SIZE) * Long.BYTES);
  }

  /** A bit for each {@linkplain SegmentBody#placeOf place} of a row. */
  static byte[] of(Segment segment, List<Segment> later) {
    DeletedRows deleted = new DeletedRows(segment);
    later.stream().filter(each -> each.hasDeletions).forEach(deleted::mark);
    return deleted.bits;
  }

  private void mark(Segment later) {
    Layer.Rows row = later.rows();
    row.seek(0, 0, 0);
    while (row.advance()) {
      int subject = row.deleted ? ordinal(later, row.subject) : 0;
      int object = subject == 0 ? 0 : ordinal(later, row.object);
      if (object != 0) {
        int predicate = ordinal(later, row.predicate);
        int graph = Arrays.binarySearch(segment.graphOrdinals, ordinal(later, row.graph));
        mark(false, segment.forward.findRow(predicate, subject, object, graph));
        mark(true, segment.backward.findRow(predicate, object, subject, graph));
      }
    }
  }

  private int ordinal(Segment later, int its) {
    later.read(its, term);
    return segment.find(term.hash(), term.array(), term.offset(), term.length(), scratch);
  }

  private void mark(boolean backward, int row) {
    if (row >= 0) {
      long place = segment.body.placeOf(backward, row);
      bits[(int) (place >>> 3)] |= (byte) (1 << (place & 7));
    }
  }
}
