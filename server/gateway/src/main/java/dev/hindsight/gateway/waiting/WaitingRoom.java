package dev.hindsight.gateway.waiting;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The waiting reads of one event loop. Only that loop uses it. */
final class WaitingRoom {
  private static final long SWEEP_MILLIS = 50;

  /** Reads are woken so many at a time, so that one write does not look like an overload. */
  private static final int BATCH = 64;

  /** A batch of slow reads holds up the others for no longer than this. */
  private static final long BATCH_MILLIS = 100;

  /** How often it asks for a snapshot. A gateway that is cut off would otherwise look idle. */
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Reads that were woken together. The next ones go when half of these have run. */
  private static final class Batch {
    final CompletableFuture<Boolean> halfDone = new CompletableFuture<>();
    int size;
    int done;

    void ran() {
      if (++done == BATCH / 2) {
        halfDone.complete(true);
      }
    }
  }

  private final EventExecutor loop;
  private final LedgerClient ledger;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Map<Waiter, Batch> woken = new HashMap<>();
  private boolean sweeping;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
  private long probedNanos = Time.nanos();

  WaitingRoom(EventExecutor loop, LedgerClient ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  void enter(Waiter waiter) {
    waiters.add(waiter);
    if (!sweeping) {
      sweeping = true;
      sweepSoon();
    }
  }

  /** Call it once the read has run again, or has ended otherwise. */
  void leave(Waiter waiter) {
    waiters.remove(waiter);
    Batch batch = woken.remove(waiter);
    if (batch != null) {
      batch.ran();
    }
  }

  /** Each sweep has a new fiber, since one that has computed for long is the last to get a turn. */
  private void sweepSoon() {
    loop.schedule(() -> Fiber.start(loop, this::sweep), SWEEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean sweep() {
    try {
      Batch batch = new Batch();
      Waiter[] all = waiters.toArray(Waiter[]::new);
      Catalog latest = ledger.latest();
      long now = Time.nanos();
      boolean cutOff = hasProbeFailed(now);
      for (int at = 0; at < all.length; at++) {
        if ((cutOff || all[at].isDue(latest, now)) && waiters.remove(all[at])) {
          woken.put(all[at], batch);
          all[at].woken.complete(true);
          if (++batch.size == BATCH) {
            awaitHalf(batch);
            batch = new Batch();
          }
        }
        if (at % BATCH == BATCH - 1) {
          Fiber.maybeYield();
        }
      }
      return true;
    } finally {
      sweeping = !waiters.isEmpty();
      if (sweeping) {
        sweepSoon();
      }
    }
  }

  /** If it has, all reads run again. They fail and say why, so their clients try other gateways. */
  private boolean hasProbeFailed(long now) {
    boolean failed = probe.isCompletedExceptionally();
    if (failed || (probe.isDone() && now - probedNanos >= PROBE_NANOS)) {
      probedNanos = now;
      probe = ledger.snapshot();
    }
    return failed;
  }

  private void awaitHalf(Batch batch) {
    var limit =
        loop.schedule(() -> batch.halfDone.complete(false), BATCH_MILLIS, TimeUnit.MILLISECONDS);
    Fiber.promptly(() -> Fiber.await(batch.halfDone));
    limit.cancel(false);
  }
}
