package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.NEARLY_SLOW_NANOS;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Permits.Permit;
import dev.hindsight.query.Congestion;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Pace;
import dev.hindsight.wire.RunQueue;
import org.jspecify.annotations.Nullable;

/** Times the queries of one {@link Job}, and holds the permit of a heavy one. For its fiber. */
public final class QueryRuns {
  /** The timing of one query, inside that of the query that it is a step of. */
  private record Timing(ShapeCosts.Meter meter, long beforeNanos, @Nullable Timing outer) {
    long usedNanos() {
      return Fiber.chargedNanos() - beforeNanos;
    }
  }

  private final Job job;
  private final LoopResources resources;
  private final SlowCheck slowCheck;
  private final Client client;
  private final Waits waits;
  private @Nullable Timing timing;
  private @Nullable Permit heavy;
  private long reportedNanos;
  private long reportedMark;

  QueryRuns(Job job, LoopResources resources, SlowCheck slowCheck, Waits waits) {
    this.job = job;
    this.resources = resources;
    this.slowCheck = slowCheck;
    client = job.client();
    this.waits = waits;
  }

  /**
   * Times a query until {@link #ran}, and takes a heavy one's permit if it seems to be that. Says
   * whether it had to wait.
   */
  public boolean weigh(String shape, double predictedMicros) {
    // A forwarded query or a step has not been foreseen, and a loop may have starved since.
    slowCheck.foresee(shape);
    Timing own =
        new Timing(
            job.admission.costs.weigh(shape, (long) (1000 * predictedMicros), client),
            Fiber.chargedNanos(),
            timing);
    timing = own;
    reportedNanos = 0;
    resumePace();
    if (own.meter.seemsSlow() || (!own.meter.isKnownQuick() && slowCheck.isRationed())) {
      slowCheck.judge();
    }
    if (heavy != null) {
      return false;
    }
    if (own.meter.isHeavy()) {
      return becomeHeavy(own, true);
    }
    // On a starved loop it would be too old to refuse by the time that it proved heavy.
    if (own.meter.mayProveHeavy() && isShortOfCore()) {
      takePermit(own, false);
    }
    if (own.meter.isOfNewShape()) {
      slowCheck.beginsFirstRun();
    }
    return false;
  }

  private boolean isShortOfCore() {
    return RunQueue.of(resources.loop).isShortOfCore(Time.nanos());
  }

  /** Ends the timing of the latest query. One that it ran inside of is timed on. */
  public void ran(boolean finished) {
    Timing own = timing;
    if (own != null) {
      // One that was held up is given up before its time is quite over.
      boolean outOfTime =
          !finished && job.leftNanos() < Math.max(RunQueue.LONG_NANOS, job.allowedNanos() / 5);
      own.meter.end(own.usedNanos(), finished, outOfTime);
      timing = own.outer;
    }
    if (timing == null && heavy != null) {
      heavy.release();
      heavy = null;
    }
  }

  /** Ends the timing of all its queries. */
  public void endRuns(boolean finished) {
    while (timing != null) {
      ran(finished);
    }
  }

  /** See {@link Congestion#worked}. */
  boolean worked(boolean onReplica) {
    Timing own = timing;
    if (own == null) {
      return false;
    }
    long usedNanos = own.usedNanos();
    if (Fiber.chargedNanos() > NEARLY_SLOW_NANOS) {
      slowCheck.judge();
    }
    if (own.meter.provesHeavy(usedNanos) && (heavy == null || !Fiber.isLong())) {
      becomeHeavy(own, false);
      return true;
    }
    if (usedNanos - reportedNanos > RunQueue.LONG_NANOS / 10 || (onReplica && heavy == null)) {
      countPace(usedNanos);
      if (heavy != null) {
        report(heavy, own.meter, usedNanos);
      }
    }
    return false;
  }

  /** Whether it runs a heavy query that, by earlier runs, would have ended in time alone. */
  boolean isKnownToFit() {
    return timing != null
        && heavy != null
        && timing.meter.isKnownToFit(reportedNanos, job.allowedNanos() / 4 * 3);
  }

  /** In a crowd, queries also wait for each other on replicas, which shows only in their pace. */
  private void countPace(long usedNanos) {
    if ((resources.heavy.held() > 1 || job.admission.isStrained()) && !client.isLimited()) {
      waits.countFrom(reportedMark + usedNanos - reportedNanos);
    }
    reportedNanos = usedNanos;
    resumePace();
  }

  /** Tells the queue how a heavy run is getting on, and refuses one that cannot end in time. */
  private void report(Permit permit, ShapeCosts.Meter meter, long usedNanos) {
    double speed = heavySpeed();
    permit.report(usedNanos, meter.leftNanos(usedNanos), speed);
    long leftNanos = job.leftNanos();
    // The earliest deadline goes first there, so the pace so far says little of the rest.
    boolean awaitsItsTurn = usedNanos < Pace.guessedNanos(job.allowedNanos()) && isShortOfCore();
    if (!job.isAnswering()
        && !awaitsItsTurn
        && job.isHeldUp()
        && AdmissionPolicy.refuses(
            new Forecast.Working(meter.leastTimeNanos(permit, usedNanos, speed)),
            job.allowedNanos() - leftNanos,
            leftNanos)) {
      throw job.heldUp();
    }
  }

  /** Leaves the time since it last worked out of its pace, as after a wait for another server. */
  public void resumePace() {
    reportedMark = waits.mark();
  }

  private double heavySpeed() {
    return Math.min(client.cores(), RunQueue.of(resources.loop).longShare(Time.nanos()));
  }

  private boolean becomeHeavy(Timing own, boolean mayWait) {
    boolean queued = heavy == null && takePermit(own, mayWait);
    job.countAsHeavy();
    if (queued) {
      // It would be overdue at once, and go before those that are nearer their deadlines.
      Fiber.endWithin(job.leftNanos());
    }
    Fiber.promise(own.beforeNanos + own.meter.promisedNanos(job.allowedNanos()));
    Fiber.becomeLong();
    return queued;
  }

  /**
   * Takes a heavy query's permit or is refused, and says whether it had to wait. In the middle of a
   * run it may hold what the holders of the permits wait for, so it must not wait.
   */
  private boolean takePermit(Timing own, boolean mayWait) {
    long workNanos = own.meter.leftNanos(own.usedNanos());
    long leftNanos = job.leftNanos();
    double speed = Math.min(client.cores(), resources.heavySpeed(own.meter.isKnown()));
    Permit permit;
    try {
      permit =
          resources.heavy.ask(
              client,
              workNanos,
              speed,
              own.meter.mayBeSlowedTooMuch(speed, own.usedNanos(), leftNanos),
              leftNanos,
              job.isRefusable());
    } catch (Refusal refusal) {
      throw job.admission.snapshots().explain(refusal);
    }
    if (!mayWait && !permit.granted().isDone()) {
      permit.abandon();
      permit = resources.heavy.overdraw(client, workNanos);
    }
    boolean queues = !permit.granted().isDone();
    if (queues) {
      job.countAsHeavy();
    }
    heavy = job.awaited(permit);
    return queues;
  }

  /** See {@link Job#stepAside}. */
  Runnable stepAside() {
    Permit given = heavy;
    if (given == null) {
      return () -> {};
    }
    given.abandon();
    return () -> {
      if (heavy == given) {
        heavy = resources.heavy.overdraw(client, RunQueue.LONG_NANOS);
      }
    };
  }
}
