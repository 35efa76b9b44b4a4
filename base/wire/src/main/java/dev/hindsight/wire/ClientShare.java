package dev.hindsight.wire;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * One client's part of one event loop. At each level of the {@link RunQueue}, shares get equal
 * time. For that loop's thread.
 */
public final class ClientShare {
  private static final Comparator<ScheduledFiber> IN_LINE =
      (one, other) -> Long.signum(one.lineNanos - other.lineNanos);

  final CpuAccount account;

  /** Its fibers that are ready, by level. */
  final List<PriorityQueue<ScheduledFiber>> ready =
      Stream.generate(() -> new PriorityQueue<>(1, IN_LINE)).limit(RunQueue.LINES).toList();

  /** Its standing among other shares, by level. */
  final List<FairQueue.Place> places =
      Stream.generate(() -> new FairQueue.Place(this)).limit(RunQueue.LINES).toList();

  /** A bit for each level at which it has left its turn, because it is past its limit. */
  int suspended;

  final Lateness rationOfAll = new Lateness();
  final Lateness rationOfSlow = new Lateness();
  final LoopBacklog.Part light = new LoopBacklog.Part();
  final LoopBacklog.Part slow = new LoopBacklog.Part();

  public ClientShare(CpuAccount account) {
    this.account = account;
  }

  /** Hears that a request has been let in. */
  public void admitted(long now) {
    rationOfAll.admitted(now);
    rationOfSlow.admitted(now);
  }

  /** Hears that one of its fibers has ended, and for how long that had stood in the queue. */
  void ended(long queuedNanos, long now) {
    rationOfAll.ended(queuedNanos, now);
    rationOfSlow.ended(queuedNanos, now);
  }

  /** For how long the next of its overdue fibers has stood in the queue. */
  long overdueWaitNanos(long now) {
    ScheduledFiber next = ready.get(RunQueue.OVERDUE).peek();
    return next == null ? 0 : now - next.readyNanos;
  }

  public CpuAccount account() {
    return account;
  }
}
