package dev.hindsight.gateway.warmup;

import java.time.Duration;

/**
 * Decides when a gateway replays queries, and until when it is not ready.
 *
 * <p>One that starts in a cluster with data is held back until it has its serving copy and is warm,
 * or its time is up. Any other is ready at once, and replays in a lull once there is data. Real
 * traffic ends both, since it teaches the compiler more.
 */
final class WarmupSchedule {
  /** After so many queries, replayed or real, little is left to compile. */
  static final long WARM_QUERIES = 100_000;

  static final Duration TICK = Duration.ofMillis(250);

  /** In one tick. Fewer are a person or a monitor, for whom a cold gateway is not yet needed. */
  private static final long TRAFFIC_REQUESTS = 10;

  /** A shorter burst may be a balancer's, before it has been turned away. */
  private static final int TRAFFIC_TICKS = 4;

  private static final long READY_WITHIN_NANOS = Duration.ofSeconds(19).toNanos();

  private static final long CLUSTER_READY_WITHIN_NANOS = Duration.ofSeconds(28).toNanos();

  /** What a gateway has for replaying if its cluster or its copy was late. */
  private static final long LEAST_REPLAY_NANOS = Duration.ofSeconds(12).toNanos();

  private static final long COPY_WITHIN_NANOS = Duration.ofSeconds(75).toNanos();
  private static final long LULL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Queries that are so slow have long since compiled the loops that they spend their time in. */
  private static final long MOST_REPLAY_NANOS = Duration.ofSeconds(45).toNanos();

  /**
   * A gateway at one moment.
   *
   * @param requests the real ones so far
   * @param working whether a real query or update is running here, or the stores have no time for
   *     replays
   * @param version the newest that it has heard of
   * @param hasData whether the cluster has enough to be more than a trial
   * @param awaitsCopy whether a serving copy is on its way
   * @param fillsViews whether views are being filled for the sample's queries
   * @param replayed the replays so far
   */
  record Observation(
      long nanos,
      long requests,
      boolean working,
      long version,
      boolean hasData,
      boolean awaitsCopy,
      boolean fillsViews,
      long replayed) {}

  /** What to do until the next tick. */
  enum Step {
    WAIT,
    AWAIT_COPY,
    REPLAY,
    END
  }

  private final long heldForQueries;
  private final long copyByNanos;
  private long readyByNanos;
  private long busyNanos;
  private long replayedNanos;
  private Observation last;
  private Step step = Step.WAIT;
  private int trafficTicks;
  private boolean begun;
  private boolean holding;

  /**
   * @param bornNanos when the process started
   * @param withCluster whether the whole cluster is starting, which gives it longer
   * @param heldForQueries the replays that it is held back for, or 0
   */
  WarmupSchedule(long bornNanos, boolean withCluster, Observation first, long heldForQueries) {
    this.heldForQueries = heldForQueries;
    holding = first.hasData && heldForQueries > 0;
    copyByNanos = first.nanos + COPY_WITHIN_NANOS;
    readyByNanos = bornNanos + (withCluster ? CLUSTER_READY_WITHIN_NANOS : READY_WITHIN_NANOS);
    busyNanos = first.nanos;
    last = first;
  }

  /** Whether the gateway should not be sent traffic yet. */
  boolean holdsBack() {
    return holding;
  }

  Step next(Observation now) {
    long arrived = now.requests - last.requests;
    if (arrived > 0 || now.working || now.version != last.version) {
      busyNanos = now.nanos;
    }
    replayedNanos += step == Step.REPLAY ? now.nanos - last.nanos : 0;
    last = now;
    boolean warm =
        now.requests + now.replayed >= WARM_QUERIES || replayedNanos >= MOST_REPLAY_NANOS;
    boolean enough = warm || now.replayed >= heldForQueries;
    trafficTicks = arrived < TRAFFIC_REQUESTS ? 0 : trafficTicks + 1;
    holding &= trafficTicks < TRAFFIC_TICKS && (!enough || now.fillsViews);
    step = holding ? whileHeld(now) : warm ? Step.END : inALull(now);
    return step;
  }

  private Step whileHeld(Observation now) {
    if (!begun) {
      if (now.awaitsCopy && now.nanos - copyByNanos < 0) {
        return Step.AWAIT_COPY;
      }
      readyByNanos = now.nanos + Math.max(readyByNanos - now.nanos, LEAST_REPLAY_NANOS);
      begun = true;
    }
    holding = now.nanos - readyByNanos < 0;
    return !holding ? inALull(now) : trafficTicks > 0 ? Step.WAIT : Step.REPLAY;
  }

  private Step inALull(Observation now) {
    if (!now.hasData || now.nanos - busyNanos < LULL_NANOS) {
      return Step.WAIT;
    }
    return now.awaitsCopy && step != Step.REPLAY ? Step.AWAIT_COPY : Step.REPLAY;
  }
}
