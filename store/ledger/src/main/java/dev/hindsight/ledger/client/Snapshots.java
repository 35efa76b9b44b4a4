package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MovingMedian;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RestingPoller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves any number of waiting callers with paced rounds. A round begins when it is due, even if
 * earlier ones are still out, and its result serves their waiters too. It runs on the side loop, or
 * else on the loop of one of its waiters, and none runs while nobody waits. Only a loop's first
 * caller in each round takes a lock, and the round wakes each loop once. Thread-safe.
 */
public final class Snapshots {
  /** More would only add to the queue of a ledger that is slow. */
  private static final int MOST_ROUNDS_OUT = 3;

  /** Loops read their requests in the last one of so many parts of the time between rounds. */
  private static final int PARTS_OF_PACE = 8;

  /** A node is behind while a round has waited so long for the feed. */
  private static final long BEHIND_NANOS = 400_000_000;

  /** While rounds keep failing to reach the ledger, an impatient caller waits only so long. */
  private static final long CUT_OFF_NANOS = 200_000_000;

  /** After a failure and so long with no round, a node is no longer taken to be cut off. */
  private static final long FORGOTTEN_NANOS = 100_000_000;

  /** A caller that would rather be refused than wait for a node that is behind or cut off. */
  private static final class Impatient extends CompletableFuture<Catalog> {}

  /** One loop's callers in one round. Once it is listed there, only that loop touches them. */
  private record Batch(
      Round round, ScheduledExecutorService loop, List<CompletableFuture<Catalog>> callers) {}

  private static final class Round {
    final List<Batch> batches = new ArrayList<>();
    boolean awaitsFeed;
    long awaitsFeedSinceNanos;
  }

  private final MemberCalls members;
  private final FeedFollower follower;
  private final RoundRouter rounds;
  private final MovingMedian roundTime = new MovingMedian(0);
  private final Map<ScheduledExecutorService, Batch> newestBatches = new ConcurrentHashMap<>();
  private final LongAdder enlisted = new LongAdder();

  /** The round that has yet to begin. */
  private volatile Round next = new Round();

  /** The rounds that are out and have waiters left, the oldest first. */
  private final List<Round> unserved = new ArrayList<>();

  private int roundsOut;
  private boolean due;
  private long beganNanos = Time.nanos();
  private final RoundPace ownPace = new RoundPace(beganNanos);

  /** A caller that comes before this is served no sooner than one that comes then. */
  private volatile long gathersFromNanos = beganNanos;

  private volatile RoundTerms terms = RoundTerms.NO_ROOM;
  private volatile boolean behind;
  private volatile @Nullable HindsightException cutOff;
  private long endedNanos;
  private volatile @Nullable Catalog returned;
  private volatile Runnable onFed = () -> {};

  private volatile @Nullable GatewayWitness witness;

  public Snapshots(MemberCalls members, FollowedCatalog followed, Relays relays, long readerId) {
    this.members = members;
    Scheduler home =
        new Scheduler.Loop(requireNonNullElse(members.sideLoop(), LoopTimers.current()));
    follower =
        new FeedFollower(
            members.network(),
            home,
            followed,
            readerId,
            new FeedFollower.Observer() {
              @Override
              public void awaited() {
                refuseIfBehind();
              }

              @Override
              public void fed() {
                onFed.run();
              }

              @Override
              public void orphaned() {
                take();
              }
            });
    rounds = new RoundRouter(members, follower, relays, home, readerId);
  }

  /** The newest catalog that a round has returned, so that a majority knows its version. */
  public @Nullable Catalog returned() {
    return returned;
  }

  /** The task runs whenever blocks have come apart from a round. */
  public void onFed(Runnable task) {
    onFed = task;
  }

  /** Has a witness record each round's catalog before any caller gets it. */
  void recordWith(@Nullable GatewayWitness gateways) {
    witness = gateways;
  }

  /** What the members last offered. */
  public int roomPercent() {
    return terms.roomPercent();
  }

  LedgerClient.RoundCounts counts(long reused) {
    return rounds.counts(reused);
  }

  boolean isBehind() {
    return behind;
  }

  void close() {
    follower.close();
  }

  public CompletableFuture<Catalog> take() {
    return enlist(new CompletableFuture<>());
  }

  /**
   * Takes a snapshot, but fails as {@code OVERLOADED} if this node is behind, or turns out to be.
   * While the ledger stays out of reach, it fails long before its own round does.
   */
  public CompletableFuture<Catalog> takeUnlessBehind() {
    if (behind) {
      return CompletableFuture.failedFuture(refusal());
    }
    CompletableFuture<Catalog> caller = enlist(new Impatient());
    if (cutOff != null) {
      LoopTimers.current()
          .schedule(() -> failIfCutOff(caller), CUT_OFF_NANOS, TimeUnit.NANOSECONDS);
    }
    return caller;
  }

  /** Gives those who came before a cut was known as long as those who come now. */
  private void limitWaits() {
    for (Batch batch : waitingBatches()) {
      batch.loop.schedule(
          () -> forEachImpatient(batch, this::failIfCutOff), CUT_OFF_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private synchronized List<Batch> waitingBatches() {
    List<Batch> waiting = new ArrayList<>();
    unserved.forEach(round -> waiting.addAll(round.batches));
    waiting.addAll(next.batches);
    return waiting;
  }

  private void failIfCutOff(CompletableFuture<Catalog> caller) {
    HindsightException failure = cutOff;
    if (failure != null) {
      caller.completeExceptionally(failure);
    }
  }

  private CompletableFuture<Catalog> enlist(CompletableFuture<Catalog> caller) {
    enlisted.increment();
    ScheduledExecutorService home = LoopTimers.current();
    // A thread that is no loop's would race with the one that serves its batch.
    boolean onLoop = home == Fiber.currentLoop();
    Batch batch = onLoop ? newestBatches.get(home) : null;
    if (batch != null && batch.round == next) {
      batch.callers.add(caller);
      return caller;
    }
    List<CompletableFuture<Catalog>> callers = new ArrayList<>();
    callers.add(caller);
    synchronized (this) {
      batch = new Batch(next, home, callers);
      next.batches.add(batch);
    }
    if (onLoop) {
      newestBatches.put(home, batch);
    }
    beginSoon(home);
    return caller;
  }

  private void beginSoon(ScheduledExecutorService callerLoop) {
    ScheduledExecutorService waiterLoop;
    long delayNanos;
    synchronized (this) {
      if (due || !mayBegin()) {
        return;
      }
      due = true;
      waiterLoop = next.batches.getFirst().loop;
      for (Batch batch : next.batches) {
        waiterLoop = batch.loop == callerLoop ? callerLoop : waiterLoop;
      }
      delayNanos = beganNanos + pace() - Time.nanos();
    }
    ScheduledExecutorService home = requireNonNullElse(members.sideLoop(), waiterLoop);
    if (delayNanos > 0) {
      home.schedule(() -> begin(home), delayNanos, TimeUnit.NANOSECONDS);
    } else {
      LoopTimers.run(home, () -> begin(home));
    }
  }

  private boolean mayBegin() {
    return !next.batches.isEmpty() && roundsOut < (returned == null ? 1 : MOST_ROUNDS_OUT);
  }

  private long pace() {
    return Math.max(terms.paceNanos(), ownPace.nanos());
  }

  private void begin(ScheduledExecutorService home) {
    long began = Time.nanos();
    Round own;
    long againNanos;
    synchronized (this) {
      due = false;
      if (!mayBegin()) {
        return;
      }
      own = next;
      next = new Round();
      unserved.add(own);
      if (roundsOut++ == 0 && began - endedNanos > FORGOTTEN_NANOS) {
        cutOff = null;
      }
      beganNanos = began;
      if (ownPace.isPeriodOver(began)) {
        ownPace.endPeriod(enlisted.sumThenReset(), newestBatches.size(), began);
      }
      gathersFromNanos =
          began + (ownPace.isPatient() ? ownPace.nanos() - ownPace.nanos() / PARTS_OF_PACE : 0);
      // With several loops waiting more will come, and then none has to wake the side loop.
      due = own.batches.size() > 1 && home == members.sideLoop();
      againNanos = due ? pace() : -1;
    }
    if (againNanos >= 0) {
      home.schedule(() -> begin(home), againNanos, TimeUnit.NANOSECONDS);
    }
    // Asking more nodes helps when one is slow. When all are, it only slows them further.
    long slackNanos = 2 * roundTime.nanos();
    Catalog last = returned;
    long returnedBefore = last == null ? -1 : last.version();
    rounds
        .run(home, returnedBefore, slackNanos)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                roundTime.add(Time.nanos() - began);
                terms = result.terms();
                succeedOnceRecorded(home, own, result.catalog());
              } else {
                finish(
                    home,
                    ended(own, HindsightException.of(failure)),
                    caller -> caller.completeExceptionally(failure));
              }
            });
  }

  private void succeedOnceRecorded(ScheduledExecutorService home, Round own, Catalog catalog) {
    GatewayWitness recorder = witness;
    CompletableFuture<?> recorded = recorder == null ? null : recorder.record(catalog);
    if (recorded == null || recorded.isDone()) {
      succeed(home, own, catalog);
    } else {
      recorded.thenRun(() -> LoopTimers.run(home, () -> succeed(home, own, catalog)));
    }
  }

  private void succeed(ScheduledExecutorService home, Round own, Catalog catalog) {
    synchronized (this) {
      if (returned == null || catalog.version() > returned.version()) {
        returned = catalog;
      }
    }
    finish(home, ended(own, null), caller -> caller.complete(catalog));
  }

  /**
   * Takes out a round's waiters, unless a later round has served them, and on success earlier ones.
   */
  private synchronized List<Batch> ended(Round own, @Nullable HindsightException failure) {
    roundsOut--;
    endedNanos = Time.nanos();
    behind = false;
    int end = unserved.indexOf(own) + 1;
    if (failure == null) {
      cutOff = null;
    } else if (end > 0 && failure.code() == ErrorCode.LEDGER_UNREACHABLE) {
      if (cutOff == null) {
        limitWaits();
      }
      cutOff = failure;
    }
    List<Round> part = unserved.subList(failure == null || end == 0 ? 0 : end - 1, end);
    List<Batch> ended = new ArrayList<>();
    part.forEach(round -> ended.addAll(round.batches));
    part.clear();
    return ended;
  }

  private void finish(
      ScheduledExecutorService home,
      List<Batch> ended,
      Consumer<CompletableFuture<Catalog>> finish) {
    Consumer<Batch> serve =
        batch -> {
          batch.callers.forEach(finish);
          batch.callers.clear();
          RestingPoller.restUntil(gathersFromNanos);
        };
    // Other loops first: this loop's waiters run their queries before the call returns.
    for (Batch batch : ended) {
      if (batch.loop != home) {
        LoopTimers.run(batch.loop, () -> serve.accept(batch));
      }
    }
    beginSoon(home);
    for (Batch batch : ended) {
      if (batch.loop == home) {
        LoopTimers.run(home, () -> serve.accept(batch));
      }
    }
  }

  private void refuseIfBehind() {
    long nowNanos = Time.nanos();
    List<Batch> waiting;
    synchronized (this) {
      for (Round round : unserved) {
        if (!round.awaitsFeed) {
          round.awaitsFeed = true;
          round.awaitsFeedSinceNanos = nowNanos;
        }
      }
      behind =
          returned != null
              && !unserved.isEmpty()
              && nowNanos - unserved.getFirst().awaitsFeedSinceNanos > BEHIND_NANOS;
      waiting = behind ? waitingBatches() : List.of();
    }
    for (Batch batch : waiting) {
      LoopTimers.run(
          batch.loop,
          () -> forEachImpatient(batch, caller -> caller.completeExceptionally(refusal())));
    }
  }

  private static void forEachImpatient(Batch batch, Consumer<CompletableFuture<Catalog>> action) {
    // A copy, since one that is refused may at once ask again.
    for (CompletableFuture<Catalog> caller : List.copyOf(batch.callers)) {
      if (caller instanceof Impatient && !caller.isDone()) {
        action.accept(caller);
      }
    }
  }

  private HindsightException refusal() {
    return new HindsightException(
        ErrorCode.OVERLOADED, members.self() + " is catching up with the latest writes");
  }
}
