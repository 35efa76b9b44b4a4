package dev.hindsight.gateway.admission;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * How long a snapshot takes from a ledger or relay that is behind. No queue shows that on a gateway
 * with few requests in hand. For any thread.
 */
public final class SnapshotDelay {
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Somewhat more than a snapshot takes to fail. */
  private static final long LOST_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile long lastNanos;

  /** The lesser of the last two, since one alone may have met a pause. */
  private volatile long delayNanos;

  /** Since when the probe that is out, or the request that gave up before it, has waited. */
  private volatile long askedNanos;

  private volatile boolean asking;

  /** About when a snapshot last came. */
  private volatile long reachedNanos = Time.nanos();

  private volatile boolean lost;
  private volatile long lostNanos;

  /** Hears whether a snapshot came, or failed because the ledger is away. */
  private void reached(boolean reached) {
    long now = Time.nanos();
    if (!reached) {
      lostNanos = now;
    } else if (now - reachedNanos > SLOW_NANOS / 2) {
      // Seldom, since all loops read it.
      reachedNanos = now;
    }
    if (lost == reached) {
      lost = !reached;
    }
  }

  /** Whether no request has had a snapshot since soon after some time. */
  public boolean isSilentSince(long nanos) {
    return reachedNanos - nanos < SLOW_NANOS / 2;
  }

  private boolean isLost() {
    return lost && Time.nanos() - lostNanos < LOST_NANOS;
  }

  /** Queues fill with requests that wait for a ledger which is away, and that is no overload. */
  public HindsightException explain(HindsightException refusal) {
    return isLost()
        ? new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "the ledger is unreachable")
        : refusal;
  }

  /**
   * Runs a request's wait. After a long one it takes snapshots of its own, until one is quick.
   *
   * @param gaveUp whether the request was stopped, so that its failure is not the ledger's
   */
  public <T> T timed(
      Supplier<T> wait, BooleanSupplier gaveUp, Supplier<CompletableFuture<?>> snapshots) {
    long sinceNanos = Time.nanos();
    try {
      T snapshot = wait.get();
      reached(true);
      return snapshot;
    } catch (HindsightException failure) {
      if (!gaveUp.getAsBoolean()
          && failure.code().httpStatus() == ErrorCode.LEDGER_UNREACHABLE.httpStatus()) {
        reached(false);
      }
      throw failure;
    } finally {
      long now = Time.nanos();
      if (now - sinceNanos > SLOW_NANOS && probing.compareAndSet(false, true)) {
        probe(gaveUp.getAsBoolean() ? sinceNanos : now, snapshots);
      }
    }
  }

  private void probe(long sinceNanos, Supplier<CompletableFuture<?>> snapshots) {
    long start = Time.nanos();
    askedNanos = sinceNanos;
    asking = true;
    snapshots
        .get()
        .whenComplete(
            (_, failure) -> {
              long took = Time.nanos() - start;
              // A ledger that is down is not overloaded, and requests should say so.
              if (failure == null && took > SLOW_NANOS) {
                delayNanos = Math.min(lastNanos, took);
                lastNanos = took;
                probe(Time.nanos(), snapshots);
              } else {
                delayNanos = 0;
                lastNanos = 0;
                asking = false;
                probing.set(false);
              }
            });
  }

  /** 0 while snapshots come quickly. A stall is expected to last as long again. */
  long nanos() {
    return asking ? Math.max(delayNanos, Time.nanos() - askedNanos) : 0;
  }
}
