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
 * Serves any number of waiting callers with one {@link ReadRound} at a time. A round runs on the
 * side loop, or else on the loop of one of its waiters, and none runs while nobody waits.
 * Thread-safe.
 */
public final class Snapshots {
  private final MemberCalls members;
  private final CatalogCopy copy;
  private final RelayedRounds rounds;
  private final long readerId;
  private final UsualTime roundTime = new UsualTime(0);

  /** Callers that no round has been begun for yet, by their loop. */
  private Map<ScheduledExecutorService, List<CompletableFuture<Catalog>>> waiting = new HashMap<>();

  private boolean running;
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
    boolean first;
    synchronized (this) {
      waiting.computeIfAbsent(home, _ -> new ArrayList<>()).add(snapshot);
      first = !running;
      running = true;
    }
    if (first) {
      beginSoon(home);
    }
    return snapshot;
  }

  private void beginSoon(ScheduledExecutorService waiterLoop) {
    ScheduledExecutorService home = requireNonNullElse(members.sideLoop(), waiterLoop);
    long delayNanos = beganNanos + paceNanos - System.nanoTime();
    if (delayNanos > 0) {
      home.schedule(() -> begin(home), delayNanos, TimeUnit.NANOSECONDS);
    } else {
      LoopTimers.run(home, () -> begin(home));
    }
  }

  private void begin(ScheduledExecutorService home) {
    Map<ScheduledExecutorService, List<CompletableFuture<Catalog>>> served;
    synchronized (this) {
      served = waiting;
      waiting = new HashMap<>();
    }
    beganNanos = System.nanoTime();
    // Asking more nodes helps when one is slow. When all are, it only slows them further.
    long slackNanos = 2 * roundTime.nanos();
    Catalog last = latest;
    long returnedBefore = last == null ? -1 : last.version();
    rounds
        .run(
            home,
            slackNanos,
            () ->
                new ReadRound(members, copy, readerId, returnedBefore, home)
                    .run(paceNanos + slackNanos))
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                roundTime.add(System.nanoTime() - beganNanos);
                paceNanos = result.paceNanos();
                latest = result.catalog();
              }
              Consumer<CompletableFuture<Catalog>> finish =
                  failure == null
                      ? waiter -> waiter.complete(result.catalog())
                      : waiter -> waiter.completeExceptionally(failure);
              // Other loops first: this loop's waiters run their queries before the call returns.
              List<CompletableFuture<Catalog>> own =
                  requireNonNullElse(served.remove(home), List.of());
              served.forEach(
                  (loop, waiters) -> LoopTimers.run(loop, () -> waiters.forEach(finish)));
              beginNext(home);
              own.forEach(finish);
            });
  }

  private void beginNext(ScheduledExecutorService last) {
    ScheduledExecutorService home;
    synchronized (this) {
      running = !waiting.isEmpty();
      if (!running) {
        return;
      }
      home = waiting.containsKey(last) ? last : waiting.keySet().iterator().next();
    }
    beginSoon(home);
  }
}
