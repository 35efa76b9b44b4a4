package dev.hindsight.storage;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Makes the large merges of all shards in a process take turns, because each needs tables for all
 * its terms, and a second copy of its rows. Applying, flushing and small merges need no turn.
 */
final class LargeMerges {
  static final int LEAST_TERMS = 1 << 18;

  /** One for each 2 GiB of the heap limit, and at least one. */
  static final Semaphore TURNS =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() >> 31), true);

  private static final long CHECK_MILLIS = 250;

  private LargeMerges() {}

  static boolean isLarge(List<Segment> inputs) {
    return inputs.stream().mapToLong(Segment::termCount).sum() >= LEAST_TERMS;
  }

  /** As many of the last segments as make a small merge. */
  static List<Segment> smallEnd(List<Segment> segments) {
    List<Segment> end = segments;
    while (isLarge(end)) {
      end = end.subList(1, end.size());
    }
    return end;
  }

  /**
   * Waits for a turn, and merges. The caller must hold no lock.
   *
   * @param checkCancelled throws to end the wait
   */
  static void inTurn(Maintenance.Work merge, Runnable checkCancelled) throws IOException {
    try {
      while (!TURNS.tryAcquire(CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        checkCancelled.run();
      }
    } catch (InterruptedException cause) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("a merge was interrupted", cause);
    }
    try {
      merge.run();
    } finally {
      TURNS.release();
    }
  }
}
