package dev.hindsight.wire;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * One client's part of one event loop. At each level of the {@link RunQueue}, shares take turns.
 * For that loop's thread.
 */
public final class Share {
  /** Its usual cost follows the fibers of about so much work, within these numbers. */
  private static final long REMEMBERED_NANOS = 100_000_000;

  private static final int LEAST_REMEMBERED = 32;
  private static final int MOST_REMEMBERED = 512;

  private static final Comparator<Fiber> IN_LINE =
      (one, other) -> Long.signum(one.lineNanos - other.lineNanos);

  final CpuAccount account;

  /** Its fibers that are ready, by level. */
  final List<PriorityQueue<Fiber>> ready =
      Stream.generate(() -> new PriorityQueue<>(1, IN_LINE)).limit(RunQueue.LINES).toList();

  /** A bit for each level at which it has left its turn, because it is past its limit. */
  int suspended;

  /** Its fibers that count in the loop's backlog, and the time that they are expected to take. */
  int pending;

  long pendingNanos;

  /** What one of its fibers takes before it ends or is long. */
  long usualNanos;

  /** How many of its fibers have ended, and how many of those below the light levels. */
  long ended;

  long slowEnded;

  public Share(CpuAccount account) {
    this.account = account;
  }

  public CpuAccount account() {
    return account;
  }

  /** One fiber that met a pause must not make the whole queue behind it look dear. */
  void learn(long heldNanos, long usedNanos) {
    long nanos =
        ended++ == 0
            ? heldNanos
            : Math.min(heldNanos, Math.max(usedNanos, LEAST_REMEMBERED * usualNanos));
    int remembered =
        Math.clamp(REMEMBERED_NANOS / (usualNanos + 1), LEAST_REMEMBERED, MOST_REMEMBERED);
    usualNanos += (nanos - usualNanos) / Math.min(remembered, ended);
  }
}
