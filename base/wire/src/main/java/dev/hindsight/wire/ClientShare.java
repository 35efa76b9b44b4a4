package dev.hindsight.wire;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * One client's part of one event loop. At each level of the {@link RunQueue}, shares take turns.
 * For that loop's thread.
 */
public final class ClientShare {
  private static final Comparator<Fiber> IN_LINE =
      (one, other) -> Long.signum(one.lineNanos - other.lineNanos);

  final CpuAccount account;

  /** Its fibers that are ready, by level. */
  final List<PriorityQueue<Fiber>> ready =
      Stream.generate(() -> new PriorityQueue<>(1, IN_LINE)).limit(RunQueue.LINES).toList();

  /** A bit for each level at which it has left its turn, because it is past its limit. */
  int suspended;

  final Lateness lateness = new Lateness();
  final LoopBacklog.Part light = new LoopBacklog.Part();
  final LoopBacklog.Part slow = new LoopBacklog.Part();

  public ClientShare(CpuAccount account) {
    this.account = account;
  }

  /** Hears that a request has been let in. */
  public void admitted(long now) {
    lateness.admitted(now);
  }

  public CpuAccount account() {
    return account;
  }
}
