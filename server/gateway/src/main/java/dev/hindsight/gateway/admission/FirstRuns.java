package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.FAR_FROM_QUICK_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.GUESSED_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.HEAVY_QUERIES;
import static dev.hindsight.gateway.admission.Thresholds.TELLING_REQUESTS;
import static dev.hindsight.gateway.admission.Thresholds.VERDICT_NANOS;

import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RunQueue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One loop's queries of shapes that have never run to their end. They are let in as light ones, and
 * in a burst most would be too old to refuse before they proved heavy. So they are judged by what
 * the furthest has shown. For the loop's thread. See journal/first-runs.md.
 */
final class FirstRuns {
  private final LoopResources resources;

  private final Map<String, Set<Run>> byShape = new HashMap<>();

  FirstRuns(LoopResources resources) {
    this.resources = resources;
  }

  /** Follows a query until the result is closed. For the query's fiber. */
  Run begin(Job job, String shape) {
    return new Run(job, shape);
  }

  final class Run implements AutoCloseable {
    private final Job job;
    private final String shape;
    private final Set<Run> all;
    private final LongSupplier workClock = Fiber.workClock();
    private final LongSupplier queueClock = Fiber.queueClock();
    private final Future<?> timer;

    private Run(Job job, String shape) {
      this.job = job;
      this.shape = shape;
      all = byShape.computeIfAbsent(shape, _ -> new HashSet<>());
      all.add(this);
      timer =
          resources.loop.schedule(
              this::judge, VERDICT_NANOS - job.ageNanos(), TimeUnit.NANOSECONDS);
    }

    /** One that waits for an equal query, or for a view's fill, needs next to no work. */
    private boolean wantsTheLoop() {
      return 2 * (workClock.getAsLong() + queueClock.getAsLong()) > job.ageNanos();
    }

    private void judge() {
      // On a starved loop, cold code looks the same, and a refusal might not be prompt.
      if (job.isLightQuery()
          && job.isRefusable()
          && wantsTheLoop()
          && !RunQueue.of(resources.loop).isShortOfCore(Time.nanos())
          && !job.admission.costs.hasEnded(shape)
          && isBehindTooMuch()) {
        close();
        job.stop(job.admission.snapshots().explain(resources.slow.refusal));
      }
    }

    private boolean isBehindTooMuch() {
      int ahead = ahead();
      long allNanos = (ahead + 1) * GUESSED_NANOS;
      QueueEstimate queue = new QueueEstimate(ahead, allNanos, ahead, allNanos);
      return all.stream().anyMatch(run -> run.workClock.getAsLong() >= FAR_FROM_QUICK_NANOS)
          && all.stream().filter(Run::wantsTheLoop).count() >= TELLING_REQUESTS
          && AdmissionPolicy.refuses(
              new Forecast.Queueing(queue, HEAVY_QUERIES.waitShare(), false),
              job.ageNanos(),
              job.leftNanos());
    }

    /** The runs that have got further. They are the ones to keep. */
    private int ahead() {
      long doneNanos = workClock.getAsLong();
      return (int)
          all.stream()
              .filter(run -> run != this && run.workClock.getAsLong() >= doneNanos)
              .filter(Run::wantsTheLoop)
              .count();
    }

    /** Doing so again does nothing. */
    @Override
    public void close() {
      timer.cancel(false);
      if (all.remove(this) && all.isEmpty()) {
        byShape.remove(shape);
      }
    }
  }
}
