package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.LATEST_PROGRESS_CHECK_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.PROGRESS_CHECK_NANOS;

import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RunQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Judges a query by the speed that it has had, shortly before it is too old for a quick refusal.
 * That speed includes every wait, on this gateway and on other nodes, which no queue here shows. It
 * counts only on a starved loop that has other requests, for a client that has lately been refused.
 * See journal/progress-check.md.
 */
final class ProgressCheck {
  private final Job job;
  private final LoopResources resources;
  private final String shape;
  private final LongSupplier workClock = Fiber.workClock();
  private final Future<?> timer;

  /** For the query's fiber. */
  ProgressCheck(Job job, LoopResources resources, String shape) {
    this.shape = shape;
    this.job = job;
    this.resources = resources;
    timer =
        resources.loop.schedule(
            this::judge, PROGRESS_CHECK_NANOS - job.ageNanos(), TimeUnit.NANOSECONDS);
  }

  private void judge() {
    long doneNanos = workClock.getAsLong();
    if (job.isRefusable()
        && job.ageNanos() < LATEST_PROGRESS_CHECK_NANOS
        && RunQueue.of(resources.loop).wasLatelyShortOfCore()
        && !resources.hasOneInHand()
        && !job.client().isLimited()
        && job.client().wasLatelyRefused(Time.nanos())
        && AdmissionPolicy.refuses(
            new Forecast.Progress(doneNanos, job.admission.costs.slowRunNanos(shape, doneNanos)),
            job.ageNanos(),
            job.leftNanos())) {
      job.stop(job.admission.snapshots().explain(resources.slow.refusal));
    }
  }

  void cancel() {
    timer.cancel(false);
  }
}
