package dev.hindsight.gateway.admission;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.RunQueue;
import org.jspecify.annotations.Nullable;

/**
 * Judges a {@link Job} once more, by the slow work on its loop, as soon as it seems not to be
 * light. It was let in by the light work alone. For the job's fiber.
 */
final class SlowCheck implements AutoCloseable {
  private final Job job;
  private final LoopResources resources;
  private final ClientQueues queues;
  private String shape = "";
  private boolean judged;
  private @Nullable ProgressCheck progressCheck;
  private FirstRuns.@Nullable Run firstRun;

  SlowCheck(Job job, LoopResources resources, ClientQueues queues) {
    this.job = job;
    this.resources = resources;
    this.queues = queues;
  }

  /** Refuses the job, the first time, if its client's work that is not light waits too long. */
  void judge() {
    if (judged) {
      return;
    }
    judged = true;
    checkProgressSoon();
    ClientShare share = job.share();
    if (share == null || !job.isRefusable()) {
      return;
    }
    try {
      boolean alone = resources.hasOneInHand();
      // Once it has asked a store, what is late for other nodes may be its own work.
      if (job.isLightQuery() && !(alone && job.hasAskedAStore())) {
        resources.judgeStarved(queues.client(), Time.nanos());
      }
      if (!alone) {
        resources.judgeSlow(share, job.leftNanos(), Time.nanos());
      }
    } catch (Refusal refusal) {
      throw job.admission.snapshots().explain(refusal);
    }
  }

  void judgeIfStarved() {
    if (runQueue().wasLatelyShortOfCore()) {
      judge();
    }
  }

  /**
   * Hears a query's shape. On a starved loop a snapshot alone may take so long that a slow query
   * would be too old to refuse.
   */
  void foresee(String itsShape) {
    shape = itsShape;
    if (job.isLightQuery() && runQueue().wasLatelyShortOfCore()) {
      if (job.admission.costs.hasSlowMean(itsShape)) {
        judge();
      }
      if (!job.admission.costs.isKnownQuick(itsShape, Time.nanos())) {
        checkProgressSoon();
      }
    }
  }

  /** Hears that a query is about to run, as a light one of a shape that has never ended. */
  void beginsFirstRun() {
    if (firstRun == null && job.isLightQuery()) {
      firstRun = resources.firstRuns.begin(job, shape);
    }
  }

  private void checkProgressSoon() {
    if (progressCheck == null
        && job.isLightQuery()
        && (runQueue().wasLatelyShortOfCore()
            || job.admission.costs.hasBeenSlow(shape, Time.nanos()))) {
      progressCheck = new ProgressCheck(job, resources, shape);
    }
  }

  /** Whether slow work waits on the loop, or the job's client may bring none. */
  boolean hasBacklog() {
    return runQueue().slow().count() > 0 || resources.heavy.waiting() > 0 || isRationed();
  }

  /** Whether the job is a query whose client may bring only light ones just now. */
  boolean isRationed() {
    RunQueue queue = runQueue();
    long now = Time.nanos();
    return job.isLightQuery()
        && (queue.isBehindWithSlow(queues.queries(), now)
            || queue.isStarvedFor(queues.client(), now));
  }

  private RunQueue runQueue() {
    return RunQueue.of(resources.loop);
  }

  @Override
  public void close() {
    if (progressCheck != null) {
      progressCheck.close();
    }
    if (firstRun != null) {
      firstRun.close();
    }
  }
}
