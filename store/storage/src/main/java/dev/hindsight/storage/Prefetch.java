package dev.hindsight.storage;

/**
 * Keeps a stretch of a file on its way, a little ahead of a reader that goes from its start to its
 * end, so that the reader waits for no round trip. For one thread.
 */
final class Prefetch {
  private static final int STEP_BYTES = LentSegments.MOST_READ_BYTES;
  private static final int AHEAD_BYTES = 3 * STEP_BYTES;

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
    long wanted = Math.min(end, position + AHEAD_BYTES);
    if (asked < wanted) {
      long from = Math.max(asked, position);
      asked = Math.min(end, Math.ceilDiv(wanted, STEP_BYTES) * STEP_BYTES);
      file.willRead(from, asked);
    }
  }
}
