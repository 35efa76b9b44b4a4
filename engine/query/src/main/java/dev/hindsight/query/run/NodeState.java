package dev.hindsight.query.run;

import dev.hindsight.core.Time;
import java.util.concurrent.atomic.AtomicInteger;

/** What one event loop has lately seen of one node. */
final class NodeState {
  static final long SILENT_NANOS = 8_000_000;

  /** A node that has been silent for so long is not just busy. */
  static final long OVERDUE_NANOS = 400_000_000;

  /** For so long a node is avoided after a failure. */
  static final long FAILED_NANOS = 500_000_000;

  static final long SILENT_PENALTY = 1L << 30;
  static final long FAILED_PENALTY = 1L << 50;

  /** Its recent time is the mean of about so many answers, each cut to a most. */
  private static final int RECENT_ANSWERS = 16;

  private static final long MOST_RECENT_NANOS = 50_000_000;

  /** After this long with no answer that counts half, so that a slow node is tried again. */
  private static final double RECENT_HALF_NANOS = 4e9;

  private static final double CLEARLY_SLOWER = 1.3;

  final String name;
  final boolean isSelf;
  final TypicalTime typical = new TypicalTime();

  /** Whether a packet leaves for it at the end of this turn of the loop. */
  boolean hasPacket;

  /** Scratch space of a {@link Round}. */
  int votes;

  private final AtomicInteger inFlight = new AtomicInteger();
  private long heardNanos;
  private long failedNanos = Time.nanos() - FAILED_NANOS;

  /** Until then it counts as silent, since others of its store are. */
  private long suspectUntilNanos = Time.nanos();

  /** Unlike the typical time, this shows a machine that stalls now and then. */
  private double recentNanos;

  NodeState(String name, boolean isSelf) {
    this.isSelf = isSelf;
    this.name = name;
  }

  void sent(long now) {
    if (inFlight.getAndIncrement() == 0) {
      heardNanos = now;
    }
  }

  void answered(long sentNanos, boolean well) {
    inFlight.decrementAndGet();
    heardNanos = Time.nanos();
    if (!well) {
      failedNanos = heardNanos;
      return;
    }
    typical.add(heardNanos - sentNanos, heardNanos);
    long took = Math.min(MOST_RECENT_NANOS, heardNanos - sentNanos);
    recentNanos +=
        ((double) took - recentNanos) / (double) Math.min(typical.answers(), RECENT_ANSWERS);
  }

  /** Has it count as silent for a while. */
  void suspect(long now) {
    suspectUntilNanos = isSelf ? now : now + FAILED_NANOS;
  }

  void trust(long now) {
    suspectUntilNanos = now;
  }

  int inFlight() {
    return inFlight.get();
  }

  boolean isClearlySlowerThan(NodeState other, long now) {
    return recentNanos(now) > CLEARLY_SLOWER * other.recentNanos(now);
  }

  private double recentNanos(long now) {
    return typical.answers() == 0
        ? 0
        : recentNanos / (1 + (double) (now - typical.answeredNanos()) / RECENT_HALF_NANOS);
  }

  /** For how long it has owed a reply and sent none. */
  long silenceNanos(long now) {
    return inFlight.get() == 0 ? 0 : now - heardNanos;
  }

  boolean seemsSilent(long now) {
    return silenceNanos(now) > SILENT_NANOS || isSuspect(now);
  }

  boolean isSuspect(long now) {
    return now - suspectUntilNanos < 0;
  }

  long penalty(long now) {
    return inFlight.get()
        + (seemsSilent(now) ? SILENT_PENALTY + silenceNanos(now) : 0)
        + (now - failedNanos < FAILED_NANOS ? FAILED_PENALTY : 0);
  }
}
