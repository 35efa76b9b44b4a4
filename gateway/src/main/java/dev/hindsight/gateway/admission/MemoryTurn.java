package dev.hindsight.gateway.admission;

import dev.hindsight.core.RequestMemory;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the requests that have run short of memory begin again one at a time. Together they would
 * grow until they met again, and none might ever finish. For any thread.
 */
public final class MemoryTurn {
  /** A request with a shorter timeout is better refused than kept waiting for memory. */
  public static final long PATIENT_MILLIS = TimeUnit.SECONDS.toMillis(10);

  /** A request that takes longer may be waiting for something else. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** So many that meet are no overload. */
  private static final int FEW = 4;

  private final Set<RequestMemory> queue = new HashSet<>();
  private @Nullable RequestMemory holder;
  private long sinceNanos;

  /**
   * Lists a request as short of memory, until it {@link #leave}s. One that may still be refused is
   * taken only if few are listed, and what it lacks is held by work that will end of itself.
   */
  public synchronized boolean tryJoin(RequestMemory request, boolean mayRefuse) {
    queue.removeIf(RequestMemory::isAnswering);
    if (!mayRefuse || (queue.size() < FEW && request.willHaveRoom(request.limitBytes() / 2))) {
      queue.add(request);
    }
    return queue.contains(request);
  }

  public synchronized void leave(RequestMemory request) {
    queue.remove(request);
  }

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
