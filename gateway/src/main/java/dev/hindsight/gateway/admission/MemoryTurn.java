package dev.hindsight.gateway.admission;

import dev.hindsight.core.RequestMemory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the requests that have run short of memory begin again one at a time. Together they would
 * grow until they met again, and none might ever finish. For any thread.
 */
public final class MemoryTurn {
  /** A request that takes longer may be waiting for something else. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(20);

  private @Nullable RequestMemory holder;
  private long sinceNanos;

  /** A turn also ends once its answer has begun, since the client then sets the pace. */
  public synchronized boolean tryTake(RequestMemory request, long nowNanos) {
    if (holder != null && !holder.isAnswering() && nowNanos - sinceNanos < LONGEST_NANOS) {
      return false;
    }
    holder = request;
    sinceNanos = nowNanos;
    return true;
  }

  public synchronized void giveUp(RequestMemory request) {
    if (holder == request) {
      holder = null;
    }
  }
}
