package dev.hindsight.gateway.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Foresees the waits in a {@link Lane} of fixed width, which guards it.
 *
 * <p>The last few runs say how long the next will take only while requests get as much processor
 * time as they did. Beside light queries a heavy one gets a tenth, here or on a replica, and that
 * shows only in the progress of those that run.
 */
final class Forecast {
  /** Runs that are on average younger than this have no pace yet. */
  private static final long PACED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** So long with no work is a stall, such as a replica's pause, and says nothing of the pace. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A lane lets a request wait for half of its time, which allows for this much. */
  private static final int HARMLESS_SLOWDOWN = 2;

  /** As for two that share one loop's tenth. Anything slower is a stall, which may end at once. */
  private static final int MOST_SLOWDOWN = 20;

  /**
   * How long a request had run for at its last report, without stalls, and the processor time that
   * it had had on all nodes.
   */
  record Progress(long nanos, long stalledNanos, long workedNanos) {
    static final Progress NONE = new Progress(0, 0, 0);

    /** After a report of more work, so long after its start. */
    Progress and(long ranNanos, long moreNanos) {
      long idleNanos = ranNanos - stalledNanos - nanos - moreNanos;
      long stalled = stalledNanos + (idleNanos > STALL_NANOS ? idleNanos : 0);
      return new Progress(ranNanos - stalled, stalled, workedNanos + moreNanos);
    }
  }

  private final RecentRuns times = new RecentRuns();
  private final RecentRuns work = new RecentRuns();

  void finished(long nanos, long workedNanos) {
    times.add(nanos);
    work.add(workedNanos);
  }

  /** One that its deadline cut off, perhaps just after it began, is no sign of quicker runs. */
  void cutOff(long nanos, long allowedNanos) {
    times.add(Math.max(nanos, allowedNanos));
  }

  long usualNanos() {
    return times.medianNanos();
  }

  /** Whether requests report their work, so that a slowdown can be seen. */
  boolean knowsWork() {
    return work.medianNanos() > 0;
  }

  /**
   * The waiters that a slowdown would keep from ending in time, and that may still be refused.
   *
   * @param waiting in the order that they would start in
   */
  <T> List<T> doomed(
      List<Progress> running,
      List<T> waiting,
      ToLongFunction<T> leftNanos,
      Predicate<T> refusable) {
    long ranNanos = running.stream().mapToLong(Progress::nanos).sum();
    long workedNanos = running.stream().mapToLong(Progress::workedNanos).sum();
    if (!knowsWork() || ranNanos <= PACED_NANOS * running.size()) {
      return List.of();
    }
    double usualWork = (double) work.medianNanos();
    double runNanos =
        Math.min(
            usualWork * (double) ranNanos / (double) Math.max(1, workedNanos),
            MOST_SLOWDOWN * (double) usualNanos());
    if (runNanos <= HARMLESS_SLOWDOWN * (double) usualNanos()) {
      return List.of();
    }
    PriorityQueue<Double> freeAfter = new PriorityQueue<>();
    for (Progress run : running) {
      freeAfter.add(runNanos * Math.max(0, 1 - (double) run.workedNanos() / usualWork));
    }
    List<T> doomed = new ArrayList<>();
    for (T waiter : waiting) {
      if (refusable.test(waiter)
          && freeAfter.element() + runNanos > (double) leftNanos.applyAsLong(waiter)) {
        doomed.add(waiter);
      } else {
        freeAfter.add(freeAfter.remove() + runNanos);
      }
    }
    return doomed;
  }
}
