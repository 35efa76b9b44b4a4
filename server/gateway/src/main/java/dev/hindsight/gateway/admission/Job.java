package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.TELLING_WAIT_NANOS;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.gateway.admission.Permits.Permit;
import dev.hindsight.query.Congestion;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request's permits and waits, from its arrival to its end. For its own fiber.
 *
 * <p>While it is young it is refused if it can expect a long wait. After that it is refused only if
 * waits leave it too little time to end, as soon as that shows. So it times out only if its own
 * work is too long.
 */
public abstract class Job implements Congestion, AutoCloseable {

  protected final Admission admission;
  private final Waits waits = new Waits(this::queuedNanos);
  private final LoopResources resources;
  private final ClientQueues clientQueues;
  private final Door door;
  private final SlowCheck slowCheck;
  private final QueryRuns runs;

  /** Null until it has entered, and once it has ended. */
  private @Nullable Kind kind;

  private @Nullable StorePermits stores;
  private LongSupplier queueClock = () -> 0;
  private long allowedNanos;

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
    clientQueues = resources.queuesOf(key, name);
    client().limitTo(cores);
    door = new Door(admission, resources, clientQueues);
    slowCheck = new SlowCheck(this, resources, clientQueues);
    runs = new QueryRuns(this, resources, slowCheck, waits);
  }

  /** For how long its client may have waited. */
  protected abstract long ageNanos();

  /** Whether it can still get a quick refusal. */
  final boolean isRefusable() {
    return AdmissionPolicy.isYoung(ageNanos()) && !isAnswering();
  }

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

  /** Tells the door that it has refused the request, and may hold the refusal back. */
  protected void refusedAtOnce(Kind as, Door by) {
    var _ = by.refused(false, ageNanos(), Time.nanos());
  }

  /** Refuses a request now if it is sure to be refused, so that it need not be read or decoded. */
  public final void screen(Kind of) {
    judge(of, Long.MAX_VALUE);
  }

  /** Refuses a request that has waited in an overloaded proxy since a time of its clock. */
  protected final void screenWaitIn(Object proxy, long startNanos, Kind of) {
    if (resources.shedsFrom(proxy, startNanos, of == Kind.WRITE, Time.nanos()) && isRefusable()) {
      admission.strained(Time.nanos());
      throw admission.snapshots().explain(resources.cpu.refusal);
    }
  }

  /** Lets the request in or refuses it, runs {@code placed}, and waits for the loop. */
  public final void enter(Kind as, Runnable placed) {
    long leftNanos = leftNanos();
    judge(as, leftNanos);
    allowedNanos = leftNanos;
    queueClock = Fiber.queueClock();
    Fiber.join(shareOf(as));
    long now = Time.nanos();
    shareOf(as).admitted(now);
    Fiber.endWithin(leftNanos);
    client().requests.increment();
    kind = as;
    resources.entered(as, now);
    placed.run();
    // A query that is likely to be refused if it is slow must be weighed while it is young.
    if (!slowCheck.isRationed()) {
      setWaiting(true);
      Fiber.queueUp();
      setWaiting(false);
    }
  }

  private ClientShare shareOf(Kind of) {
    return of == Kind.WRITE || of == Kind.LOAD ? clientQueues.writes() : clientQueues.queries();
  }

  private void judge(Kind of, long leftNanos) {
    long now = Time.nanos();
    long ageNanos = ageNanos();
    Refusal refusal = door.objection(shareOf(of), idleNanos(), ageNanos, leftNanos, now);
    if (refusal == null && of == Kind.WRITE && isRefusable()) {
      refusal = objectionToWrite(leftNanos, now);
    }
    if (refusal != null) {
      refusedAtOnce(of, door);
      throw admission.snapshots().explain(refusal);
    }
  }

  private @Nullable Refusal objectionToWrite(long leftNanos, long now) {
    try {
      resources.judgeSlow(clientQueues.writes(), leftNanos, now);
      resources.commits.screen(client(), leftNanos);
      return null;
    } catch (Refusal refusal) {
      return refusal;
    }
  }

  /** Waits for a permit, or is refused. The caller gives it back. */
  public final Permit take(Permits of) {
    try {
      return awaited(of.ask(client(), leftNanos(), isRefusable()));
    } catch (Refusal refusal) {
      throw admission.snapshots().explain(refusal);
    }
  }

  /** Waits for a permit, and is refused only once it can no longer end in time. */
  public final Permit takePatiently(Permits of) {
    return awaited(of.ask(client(), leftNanos(), false));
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
    Permit permit = takeCommitPermit(lags, stores);
    try {
      return lags.timed(stores, commit);
    } finally {
      permit.release();
    }
  }

  private Permit takeCommitPermit(CommitLags lags, long stores) {
    try {
      if (isRefusable()) {
        long now = Time.nanos();
        resources.lag.judge(
            new QueueEstimate(0, 0, 0, lags.nanos(stores, now)), false, leftNanos(), now);
      }
      return take(resources.commits);
    } catch (Refusal refusal) {
      boolean wasYoung = isRefusable();
      HindsightException told = lags.explain(stores, admission.snapshots().explain(refusal));
      // Asking whether the store is down may have left it too old for a quick refusal.
      if (told instanceof Refusal && wasYoung && !isRefusable()) {
        return takeCommitPermit(lags, stores);
      }
      throw told;
    }
  }

  final Permit awaited(Permit permit) {
    if (permit.granted().state() == Future.State.SUCCESS) {
      return permit;
    }
    setWaiting(true);
    try {
      waitForOthers(() -> await(permit.granted()));
      return permit;
    } catch (RuntimeException ended) {
      permit.abandon();
      throw ended;
    } finally {
      setWaiting(false);
    }
  }

  @Override
  public final <T> T waitForOthers(Supplier<T> wait) {
    return waits.during(wait);
  }

  /** Runs a wait for a snapshot, which counts as one for others. */
  protected final <T> T awaitSnapshot(Supplier<T> wait) {
    long sinceNanos = Time.nanos();
    T snapshot = waitForOthers(wait);
    long now = Time.nanos();
    resources.ledgerTrip.took(now - sinceNanos, now);
    return snapshot;
  }

  /** Marks the start of a step that others may make worthless. See {@link #lostSince}. */
  public final long mark() {
    return waits.mark();
  }

  /** Counts the time since a {@link #mark} as a wait. */
  public final void lostSince(long mark) {
    waits.countFrom(mark);
  }

  /** Whether it is others' doing if it is late. A client's own limit is not. */
  protected final boolean isHeldUp() {
    long waitedNanos = waits.nanos();
    return waitedNanos > TELLING_WAIT_NANOS
        && (2 * (client().isLimited() ? waitedNanos - queuedNanos() : waitedNanos)
                > allowedNanos - leftNanos()
            || (!client().isLimited() && runs.isKnownToFit()));
  }

  /** The refusal of one that is. */
  protected final HindsightException heldUp() {
    return admission
        .snapshots()
        .explain(
            new Refusal(
                "the request has waited for others for %s s, and cannot end within its timeout"
                    .formatted((double) TimeUnit.NANOSECONDS.toMillis(waits.nanos()) / 1000)));
  }

  public final QueryRuns runs() {
    return runs;
  }

  @Override
  public boolean worked(long remoteNanos) {
    Fiber.charge(remoteNanos);
    try {
      return runs.worked(remoteNanos > 0);
    } catch (HindsightException refusal) {
      stop(refusal);
      throw refusal;
    }
  }

  /**
   * Whether slow work waits on its loop. A query is then weighed by the last known catalog, since
   * after its snapshot it may be too old for a quick refusal.
   */
  public final boolean hasSlowBacklog() {
    return slowCheck.hasBacklog();
  }

  /** Hears a query's shape before anything is awaited for it. */
  public final void foresee(String shape) {
    slowCheck.foresee(shape);
  }

  @Override
  public final void followsSlowWork() {
    slowCheck.judgeIfStarved();
  }

  /** Whether it is a query that has entered, and does not count as heavy. */
  final boolean isLightQuery() {
    return kind == Kind.LIGHT || kind == Kind.FORWARDED;
  }

  /** The share of the loop that it works in. Null until it has entered, and once it has ended. */
  final @Nullable ClientShare share() {
    return kind == null ? null : shareOf(kind);
  }

  final boolean hasAskedAStore() {
    return stores != null;
  }

  final void countAsHeavy() {
    if (kind != null && isLightQuery()) {
      resources.count(kind, false, -1);
      kind = Kind.HEAVY;
      resources.count(kind, false, 1);
    }
  }

  /** The time that it had when it entered. */
  final long allowedNanos() {
    return allowedNanos;
  }

  @Override
  public final boolean asks(
      String store, Runnable beforeWaiting, UnaryOperator<HindsightException> explain) {
    if (stores == null) {
      stores = new StorePermits();
    }
    if (stores.shares(store)) {
      return false;
    }
    try {
      return awaitStore(stores, store, beforeWaiting);
    } catch (Refusal refusal) {
      HindsightException told = explain.apply(refusal);
      stop(told);
      throw told;
    }
  }

  private boolean awaitStore(StorePermits own, String store, Runnable beforeWaiting) {
    Permits all = resources.store(store);
    Permit permit =
        own.hasAsked(store) || isAnswering()
            ? all.overdraw(client(), 1)
            : all.ask(client(), leftNanos(), isRefusable());
    boolean queues = !permit.granted().isDone();
    if (queues) {
      try {
        beforeWaiting.run();
      } catch (RuntimeException failure) {
        permit.abandon();
        throw failure;
      }
    }
    own.keep(store, awaited(permit));
    return queues;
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
    return runs.stepAside();
  }

  /** Gives its permits to others during a wait. See {@link #stepAside}. */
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

  /** For how long it has waited for its loop, for permits and for others' work. */
  public final long waitedNanos() {
    return waits.nanos();
  }

  private long queuedNanos() {
    return queueClock.getAsLong();
  }

  public final Client client() {
    return clientQueues.client();
  }

  @Override
  public void close() {
    runs.endRuns(false);
    slowCheck.close();
    if (stores != null) {
      stores.close();
    }
    if (kind != null) {
      resources.count(kind, false, -1);
      if (resources.spacing.isMeasuring(Time.nanos())) {
        long elsewhereNanos = Fiber.chargedNanos() - Fiber.usedNanos();
        resources.spacing.served(Fiber.computingNanos() - elsewhereNanos);
      }
      kind = null;
    }
  }
}
