package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.VERDICT_NANOS;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Permits.Permit;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RunQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The last verdict on a query that may be slow, on a starved loop, shortly before it is too old for
 * a quick refusal. It is refused, or it takes a seat: its expected work then counts against later
 * queries, and the loop serves it before them. See journal/one-verdict.md.
 */
final class ProgressCheck implements AutoCloseable {
  private final Job job;
  private final LoopResources resources;
  private final String shape;
  private final LongSupplier workClock = Fiber.workClock();
  private final Future<?> timer;
  private @Nullable Permit seat;

  /** For the query's fiber. */
  ProgressCheck(Job job, LoopResources resources, String shape) {
    this.shape = shape;
    this.job = job;
    this.resources = resources;
    timer =
        resources.loop.schedule(this::judge, VERDICT_NANOS - job.ageNanos(), TimeUnit.NANOSECONDS);
  }

  private void judge() {
    RunQueue queue = RunQueue.of(resources.loop);
    if (!queue.wasLatelyShortOfCore() || job.client().isLimited()) {
      return;
    }
    long doneNanos = workClock.getAsLong();
    long allNanos = job.admission.costs.slowRunNanos(shape, doneNanos);
    try {
      if (job.isRefusable() && !resources.hasOneInHand()) {
        judgeOwnSpeed(doneNanos, allNanos);
        resources.seats.screen(
            job.client(), allNanos - doneNanos, queue.owedShare(), job.leftNanos());
      }
      seat = resources.seats.overdraw(job.client(), allNanos - doneNanos);
    } catch (Refusal refusal) {
      job.stop(job.admission.snapshots().explain(refusal));
    }
  }

  /**
   * That speed includes every wait, on this gateway and on other nodes, which no queue here shows.
   * So it counts only for a client that has lately been refused: it may show just a paused store.
   */
  private void judgeOwnSpeed(long doneNanos, long allNanos) {
    if (job.admission.costs.hasBeenSlow(shape, Time.nanos())
        && job.client().wasLatelyRefused(Time.nanos())
        && AdmissionPolicy.refuses(
            new Forecast.Progress(doneNanos, allNanos), job.ageNanos(), job.leftNanos())) {
      throw resources.slow.refusal;
    }
  }

  @Override
  public void close() {
    timer.cancel(false);
    if (seat != null) {
      seat.abandon();
    }
  }
}
