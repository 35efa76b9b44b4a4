package dev.hindsight.ledger.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The last few thousand committed changes, from whoever told of them first: the Raft log, the
 * leader or a reader. Thread-safe.
 */
public final class Feed {
  static final int MAX_CHANGES = 16_384;
  private static final long MAX_BYTES = 24 << 20;

  private final byte[][] ring = new byte[MAX_CHANGES][];
  private long start;
  private long end;
  private long known;
  private long bytes;

  public synchronized void learn(News news) {
    for (byte[] change : news.after(end)) {
      while (end - start == MAX_CHANGES || (bytes + change.length > MAX_BYTES && start < end)) {
        dropOldest();
      }
      ring[slot(++end)] = change;
      bytes += change.length;
    }
    known = Math.max(known, Math.max(news.known(), end));
  }

  public synchronized long known() {
    return known;
  }

  /** Goes on from a version that was reached without its changes. */
  public synchronized void skipTo(long version) {
    if (version > end) {
      while (start < end) {
        dropOldest();
      }
      start = version;
      end = version;
      known = Math.max(known, version);
    }
  }

  /** The changes after a version. If they are gone, there are none and the base is above it. */
  public synchronized News after(long version) {
    if (version < start || version >= end) {
      return new News(known, end, List.of());
    }
    List<byte[]> changes = new ArrayList<>((int) (end - version));
    for (long next = version + 1; next <= end; next++) {
      changes.add(ring[slot(next)]);
    }
    return new News(known, version, changes);
  }

  private void dropOldest() {
    int slot = slot(++start);
    bytes -= ring[slot].length;
    ring[slot] = new byte[0];
  }

  private static int slot(long version) {
    return (int) (version % MAX_CHANGES);
  }
}
