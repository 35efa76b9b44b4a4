package dev.hindsight.storage;

/**
 * Keeps a stretch of a file on its way, a little ahead of a reader that goes from its start to its
 * end, so that the reader waits for no round trip. For one thread.
 */
final class Prefetch {
  private static final long STEP_BYTES = LentSegments.MOST_READ_BYTES;
  private static final int USUAL_STEPS_AHEAD = 3;

  private final SegmentBytes file;
  private final long end;

  /** Up to here the stretch has been asked for, or passed over. */
  private long asked;

  Prefetch(SegmentBytes file, long start, long end) {
    this.file = file;
    this.end = Math.min(end, file.size());
    reach(start);
  }

  /** Hears where the reader is. */
  void reach(long position) {
    long wanted = Math.min(end, position + (file.isCrowded() ? 1 : USUAL_STEPS_AHEAD) * STEP_BYTES);
    if (asked < wanted) {
      long from = Math.max(asked, position);
      asked = Math.min(end, Math.ceilDiv(wanted, STEP_BYTES) * STEP_BYTES);
      file.willRead(from, asked);
    }
  }

  /**
   * Also fetches the block with some index of a column. A block is written once it is full, so that
   * of a column which grows slowly may lie far ahead of what it describes.
   */
  void alsoBlockOf(Column column, int index) {
    long position = column.positionOf(index);
    if (position + Column.MOST_BLOCK_BYTES > asked) {
      file.willRead(position, position + Column.MOST_BLOCK_BYTES);
    }
  }
}
