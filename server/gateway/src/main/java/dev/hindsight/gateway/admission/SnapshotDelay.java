package dev.hindsight.gateway.admission;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private volatile boolean lost;
  private volatile long lostNanos;

  /** Hears whether a snapshot came, or failed because the ledger is away. */
  public void reached(boolean reached) {
    if (!reached) {
      lostNanos = System.nanoTime();
    }
    if (lost == reached) {
      lost = !reached;
    }
  }

  private boolean isLost() {
    return lost && System.nanoTime() - lostNanos < LOST_NANOS;
  }

  /** Queues fill with requests that wait for a ledger which is away, and that is no overload. */
  public HindsightException explain(HindsightException refusal) {
    return isLost()
        ? new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "the ledger is unreachable")
        : refusal;
  }

  /** Hears of a wait. After a long one it takes snapshots of its own, until one comes quickly. */
  public void waited(long nanos, Supplier<CompletableFuture<?>> snapshots) {
    if (nanos > SLOW_NANOS && probing.compareAndSet(false, true)) {
      probe(snapshots);
    }
  }

  private void probe(Supplier<CompletableFuture<?>> snapshots) {
    long start = System.nanoTime();
    snapshots
        .get()
        .whenComplete(
            (_, failure) -> {
              long took = System.nanoTime() - start;
              // A ledger that is down is not overloaded, and requests should say so.
              if (failure == null && took > SLOW_NANOS) {
                delayNanos = Math.min(lastNanos, took);
                lastNanos = took;
                probe(snapshots);
              } else {
                delayNanos = 0;
                lastNanos = 0;
                probing.set(false);
              }
            });
  }

  /** 0 while snapshots come quickly. */
  long nanos() {
    return delayNanos;
  }
}
