package dev.hindsight.gateway.admission;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.gateway.admission.Permits.Permit;
import dev.hindsight.query.Congestion;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RunQueue;
import dev.hindsight.wire.Share;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request's permits, from its arrival to its end. For its own fiber. */
public abstract class Job implements Congestion, AutoCloseable {
  /** The timing of one query, inside that of the query that it is a step of. */
  private record Timing(ShapeCosts.Meter meter, long beforeNanos, @Nullable Timing outer) {
    long usedNanos() {
      return Fiber.chargedNanos() - beforeNanos;
    }
  }

  /** Soon after this a query leaves the light levels, and may not run again while refusable. */
  private static final long NEARLY_SLOW_NANOS = 7_000_000;

  protected final Admission admission;
  private final LoopResources resources;
  private final Seat seat;

  /** Null until it has entered, and once it has ended. */
  private @Nullable Kind kind;

  private @Nullable Timing timing;
  private @Nullable Permit heavy;
  private @Nullable StorePermits stores;
  private boolean judgedAsSlow;
  private long reportedNanos;
  private long waitedNanos;
  private volatile boolean waiting;

  /**
   * Finds its client.
   *
   * @param key equal for requests that share their turns
   * @param cores the most that the client may use
   */
  protected Job(
      Admission admission, EventExecutor loop, Object key, Supplier<String> name, double cores) {
    this.admission = admission;
    resources = admission.on(loop);
    seat = resources.seat(key, name);
    seat.client.limitTo(cores);
  }

  /** Whether admission may still turn it away. */
  protected abstract boolean isRefusable();

  /** The time until its deadline. */
  protected abstract long leftNanos();

  /** Waits, unless the request ends first. */
  protected abstract void await(CompletableFuture<?> permit);

  /** Ends the request in the middle of a run, whatever the run makes of the exception. */
  protected abstract void stop(HindsightException refusal);

  /** Whether its answer has begun, after which it waits for no permit. */
  protected abstract boolean isAnswering();

  /** For how long its connection had been without a request. */
  protected long idleNanos() {
    return Long.MAX_VALUE;
  }

  /** Hears of a refusal at the door, and may hold it back for at most so long. */
  protected void refusedAtOnce(Supplier<Long> holdNanos) {}

  /** Refuses a request now if it is sure to be refused, so that it need not be read or decoded. */
  public final void screen(Kind of) {
    judge(of, Long.MAX_VALUE, false);
  }

  /** Lets the request in or refuses it, runs {@code placed}, and waits for the loop. */
  public final void enter(Kind as, Runnable placed) {
    long leftNanos = leftNanos();
    judge(as, leftNanos, true);
    Fiber.join(shareOf(as));
    Fiber.endWithin(leftNanos);
    seat.client.requests.increment();
    kind = as;
    resources.count(as, false, 1);
    placed.run();
    setWaiting(true);
    Fiber.queueUp();
    setWaiting(false);
  }

  private Share shareOf(Kind of) {
    return of == Kind.WRITE || of == Kind.LOAD ? seat.writes : seat.queries;
  }

  private void judge(Kind of, long leftNanos, boolean entering) {
    if (!isRefusable()) {
      return;
    }
    long now = System.nanoTime();
    resources.cpu.connectionWasIdle(idleNanos());
    try {
      boolean full = entering && of == Kind.WRITE && !seat.mayWrite(now);
      resources.judge(shareOf(of), admission.snapshots().nanos(), full, leftNanos, now);
      if (of == Kind.WRITE) {
        resources.commits.screen(seat.client, leftNanos);
      } else if (entering && of == Kind.LIGHT) {
        seat.queryAdmitted();
      }
    } catch (Refusal refusal) {
      if (of == Kind.LIGHT) {
        seat.queryRefused(now);
      }
      // A client that has met its own limit says nothing of the gateway.
      if (cores() == Double.POSITIVE_INFINITY) {
        admission.strained();
        RunQueue.of(resources.loop).listenOften();
      }
      refusedAtOnce(() -> resources.spacing.holdNanos(now));
      throw admission.snapshots().explain(refusal);
    }
  }

  /** Waits for a permit, or is refused. The caller gives it back. */
  public final Permit take(Permits of) {
    try {
      return awaited(of.ask(seat.client, leftNanos(), isRefusable()));
    } catch (Refusal refusal) {
      throw admission.snapshots().explain(refusal);
    }
  }

  /** The same, however long the queue. */
  public final Permit takePatiently(Permits of) {
    return awaited(of.ask(seat.client, leftNanos(), false));
  }

  /** Does some work with a permit. */
  public final <T> T with(Permits of, Supplier<T> work) {
    Permit permit = take(of);
    try {
      return work.get();
    } finally {
      permit.release();
    }
  }

  /**
   * Commits a write in its turn, or refuses it.
   *
   * @param stores the mask of those that it writes to, or 0 if it is large and so slow anyway
   */
  public final long committing(long stores, Supplier<Long> commit) {
    CommitLags lags = admission.commitLags;
    long now = System.nanoTime();
    if (isRefusable()) {
      try {
        judgeWait(resources.lag, lags.nanos(stores, now), now);
      } catch (Refusal refusal) {
        throw lags.explain(stores, refusal);
      }
    }
    return with(
        resources.commits,
        () -> {
          long beganNanos = System.nanoTime();
          lags.began(stores, beganNanos);
          try {
            long version = commit.get();
            lags.reached(stores, true);
            return version;
          } catch (HindsightException failure) {
            if (failure.code() == ErrorCode.WRITE_NOT_APPLIED) {
              lags.reached(stores, false);
            }
            throw failure;
          } finally {
            lags.ended(stores, beganNanos, System.nanoTime());
          }
        });
  }

  private Permit awaited(Permit permit) {
    if (permit.granted().isDone()) {
      return permit;
    }
    long sinceNanos = System.nanoTime() - Fiber.queuedNanos();
    setWaiting(true);
    try {
      await(permit.granted());
      return permit;
    } catch (RuntimeException ended) {
      permit.abandon();
      throw ended;
    } finally {
      setWaiting(false);
      waitedNanos += System.nanoTime() - Fiber.queuedNanos() - sinceNanos;
    }
  }

  /**
   * Times a query until {@link #ran}, and takes a heavy one's permit if it seems to be that. Says
   * whether it had to wait.
   */
  public final boolean weigh(String shape, double predictedMicros) {
    Timing own =
        new Timing(
            admission.costs.weigh(shape, (long) (1000 * predictedMicros), seat.client),
            Fiber.chargedNanos(),
            timing);
    timing = own;
    if (own.meter.isSlow()) {
      judgeAsSlow();
    }
    return own.meter.isHeavy() && heavy == null && becomeHeavy(own, true);
  }

  /** Refuses it, the first time, if its client's queries that are not light wait too long. */
  private void judgeAsSlow() {
    boolean first = !judgedAsSlow;
    judgedAsSlow = true;
    if (first && kind != null && isRefusable() && !isAnswering()) {
      long now = System.nanoTime();
      long nanos = RunQueue.of(resources.loop).slowWaitNanos(shareOf(kind), now);
      judgeWait(resources.slow, nanos, now);
    }
  }

  private void judgeWait(Gate gate, long waitNanos, long now) {
    try {
      gate.judge(new Gate.Outlook(0, 0, 0, waitNanos), false, leftNanos(), now);
    } catch (Refusal refusal) {
      throw admission.snapshots().explain(refusal);
    }
  }

  /** Ends the timing of the latest query. One that it ran inside of is timed on. */
  public final void ran(boolean finished) {
    Timing own = timing;
    if (own != null) {
      own.meter.end(own.usedNanos(), finished, !finished && leftNanos() < RunQueue.LONG_NANOS);
      timing = own.outer;
    }
    if (timing == null && heavy != null) {
      heavy.release();
      heavy = null;
    }
  }

  /** Ends the timing of all its queries. */
  public final void endRuns(boolean finished) {
    while (timing != null) {
      ran(finished);
    }
  }

  @Override
  public boolean worked(long remoteNanos) {
    Fiber.charge(remoteNanos);
    Timing own = timing;
    if (own == null) {
      return false;
    }
    long usedNanos = own.usedNanos();
    try {
      if (Fiber.chargedNanos() > NEARLY_SLOW_NANOS) {
        judgeAsSlow();
      }
      if (own.meter.provesHeavy(usedNanos) && heavy == null) {
        becomeHeavy(own, false);
        return true;
      }
    } catch (HindsightException refusal) {
      stop(refusal);
      throw refusal;
    }
    if (heavy != null && usedNanos - reportedNanos > RunQueue.LONG_NANOS / 10) {
      reportedNanos = usedNanos;
      heavy.expect(own.meter.leftNanos(usedNanos));
    }
    return false;
  }

  /**
   * In the middle of a run it may hold what the holders of the permits wait for, so it does not
   * wait.
   */
  private boolean becomeHeavy(Timing own, boolean mayWait) {
    long workNanos = own.meter.leftNanos(own.usedNanos());
    long leftNanos = leftNanos();
    double speed = Math.min(cores(), RunQueue.of(resources.loop).longShare(System.nanoTime()));
    Permit permit;
    try {
      permit =
          resources.heavy.ask(
              seat.client,
              workNanos,
              speed,
              own.meter.mayBeSlowedTooMuch(speed, own.usedNanos(), leftNanos),
              leftNanos,
              isRefusable() && !isAnswering());
    } catch (Refusal refusal) {
      throw admission.snapshots().explain(refusal);
    }
    if (!mayWait && !permit.granted().isDone()) {
      permit.abandon();
      permit = resources.heavy.overdraw(seat.client, workNanos);
    }
    if (kind == Kind.LIGHT || kind == Kind.FORWARDED) {
      resources.count(kind, false, -1);
      kind = Kind.HEAVY;
      resources.count(kind, false, 1);
    }
    boolean waits = !permit.granted().isDone();
    heavy = awaited(permit);
    if (waits) {
      // It would be overdue at once, and go before those that are nearer their deadlines.
      Fiber.endWithin(leftNanos());
    }
    reportedNanos = 0;
    Fiber.becomeLong();
    return waits;
  }

  @Override
  public final boolean asks(String store, Runnable beforeWaiting) {
    if (stores == null) {
      stores = new StorePermits();
    }
    if (stores.shares(store)) {
      return false;
    }
    Permits all = resources.store(store);
    Permit permit;
    try {
      permit =
          stores.hasAsked(store) || isAnswering()
              ? all.overdraw(seat.client, 1)
              : all.ask(seat.client, leftNanos(), isRefusable());
    } catch (Refusal refusal) {
      stop(refusal);
      throw refusal;
    }
    boolean waits = !permit.granted().isDone();
    if (waits) {
      try {
        beforeWaiting.run();
      } catch (RuntimeException failure) {
        permit.abandon();
        throw failure;
      }
    }
    stores.keep(store, awaited(permit));
    return waits;
  }

  @Override
  public final void heardFrom(String store) {
    if (!resources.loop.inEventLoop()) {
      resources.loop.execute(() -> heardFrom(store));
    } else if (stores != null) {
      stores.giveBack(store);
    }
  }

  /**
   * Gives its permits to others for a wait that uses none of them, and returns what takes them
   * back. It does not queue again, since replicas would give up its cursors. Any code on its loop
   * may call.
   */
  public Runnable stepAside() {
    Permit given = heavy;
    if (given == null) {
      return () -> {};
    }
    given.abandon();
    return () -> {
      if (heavy == given) {
        heavy = resources.heavy.overdraw(seat.client, RunQueue.LONG_NANOS);
      }
    };
  }

  /** The same around a wait. */
  public final void standAside(Runnable wait) {
    Runnable stepBack = stepAside();
    try {
      wait.run();
    } finally {
      stepBack.run();
    }
  }

  private void setWaiting(boolean now) {
    if (kind != null) {
      resources.count(kind, !now, -1);
      resources.count(kind, now, 1);
    }
    waiting = now;
  }

  /** Any thread may ask. */
  public final boolean isWaiting() {
    return waiting;
  }

  /** For how long it has waited for its loop and for permits. */
  public final long waitedNanos() {
    return waitedNanos + Fiber.queuedNanos();
  }

  /** Infinite if its client has no limit. */
  public final double cores() {
    return seat.client.cores();
  }

  public final String clientName() {
    return seat.client.name;
  }

  /** Counts it among its client's refusals. */
  public final void wasRefused(String why) {
    seat.client.lastRefusal = why;
    seat.client.refusals.increment();
  }

  @Override
  public void close() {
    endRuns(false);
    if (stores != null) {
      stores.close();
    }
    if (kind != null) {
      long now = System.nanoTime();
      resources.count(kind, false, -1);
      resources.spacing.served(now);
      kind = null;
    }
  }
}
