package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.UsualTime;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves any number of waiting callers with paced rounds. A round begins when it is due, even if
 * earlier ones are still out, and its result serves their waiters too. It runs on the side loop, or
 * else on the loop of one of its waiters, and none runs while nobody waits. Thread-safe.
 */
public final class Snapshots {
  /** More would only add to the queue of a ledger that is slow. */
  private static final int MOST_ROUNDS_OUT = 3;

  /** The callers that one round was begun for, by their loop. */
  private static final class Waiters {
    final Map<ScheduledExecutorService, List<CompletableFuture<Catalog>>> byLoop = new HashMap<>();
  }

  private final MemberCalls members;
  private final CatalogCopy copy;
  private final RelayedRounds rounds;
  private final long readerId;
  private final UsualTime roundTime = new UsualTime(0);

  /** Callers that no round has been begun for yet. */
  private Waiters waiting = new Waiters();

  /** Those of the rounds that are out, the oldest first. */
  private final List<Waiters> unserved = new ArrayList<>();

  private int roundsOut;
  private boolean due;
  private volatile long beganNanos = System.nanoTime();
  private volatile long paceNanos;
  private volatile @Nullable Catalog latest;

  public Snapshots(MemberCalls members, CatalogCopy copy, Relays relays, long readerId) {
    this.readerId = readerId;
    this.members = members;
    this.copy = copy;
    rounds = new RelayedRounds(relays, copy, readerId);
  }

  @Nullable Catalog latest() {
    return latest;
  }

  public CompletableFuture<Catalog> take() {
    CompletableFuture<Catalog> snapshot = new CompletableFuture<>();
    ScheduledExecutorService home = LoopTimers.current();
    synchronized (this) {
      waiting.byLoop.computeIfAbsent(home, _ -> new ArrayList<>()).add(snapshot);
    }
    beginSoon(home);
    return snapshot;
  }

  private void beginSoon(ScheduledExecutorService callerLoop) {
    ScheduledExecutorService waiterLoop;
    synchronized (this) {
      // A first catalog is too large to ask for twice.
      if (due || waiting.byLoop.isEmpty() || roundsOut >= (latest == null ? 1 : MOST_ROUNDS_OUT)) {
        return;
      }
      due = true;
      waiterLoop =
          waiting.byLoop.containsKey(callerLoop)
              ? callerLoop
              : waiting.byLoop.keySet().iterator().next();
    }
    ScheduledExecutorService home = requireNonNullElse(members.sideLoop(), waiterLoop);
    long delayNanos = beganNanos + paceNanos - System.nanoTime();
    if (delayNanos > 0) {
      home.schedule(() -> begin(home), delayNanos, TimeUnit.NANOSECONDS);
    } else {
      LoopTimers.run(home, () -> begin(home));
    }
  }

  private void begin(ScheduledExecutorService home) {
    long began = System.nanoTime();
    Waiters own;
    synchronized (this) {
      own = waiting;
      waiting = new Waiters();
      unserved.add(own);
      roundsOut++;
      beganNanos = began;
      due = false;
    }
    // Asking more nodes helps when one is slow. When all are, it only slows them further.
    long slackNanos = 2 * roundTime.nanos();
    Catalog last = latest;
    long returnedBefore = last == null ? -1 : last.version();
    rounds
        .run(
            home,
            slackNanos,
            () -> new ReadRound(members, copy, readerId, returnedBefore, home).run(slackNanos))
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                roundTime.add(System.nanoTime() - began);
                paceNanos = result.paceNanos();
                succeed(home, own, result.catalog());
              } else {
                finish(home, ended(own, false), waiter -> waiter.completeExceptionally(failure));
              }
            });
  }

  private void succeed(ScheduledExecutorService home, Waiters own, Catalog catalog) {
    synchronized (this) {
      if (latest == null || catalog.version() > latest.version()) {
        latest = catalog;
      }
    }
    finish(home, ended(own, true), waiter -> waiter.complete(catalog));
  }

  /** Takes out a round's waiters, unless a later round has served them, and maybe earlier ones. */
  private synchronized List<Waiters> ended(Waiters own, boolean earlierToo) {
    roundsOut--;
    int end = unserved.indexOf(own) + 1;
    List<Waiters> part = unserved.subList(earlierToo || end == 0 ? 0 : end - 1, end);
    List<Waiters> ended = List.copyOf(part);
    part.clear();
    return ended;
  }

  private void finish(
      ScheduledExecutorService home,
      List<Waiters> ended,
      Consumer<CompletableFuture<Catalog>> finish) {
    // Other loops first: this loop's waiters run their queries before the call returns.
    List<CompletableFuture<Catalog>> here = new ArrayList<>();
    for (Waiters waiters : ended) {
      waiters.byLoop.forEach(
          (loop, some) -> {
            if (loop == home) {
              here.addAll(some);
            } else {
              LoopTimers.run(loop, () -> some.forEach(finish));
            }
          });
    }
    beginSoon(home);
    here.forEach(finish);
  }
}
