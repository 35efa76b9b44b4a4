package dev.hindsight.gateway.admission;

import dev.hindsight.core.RequestMemory;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the requests that have run short of memory begin again one at a time, in order. Together
 * they would grow until they met again, and none might ever finish. For any thread.
 */
public final class MemoryTurn {
  /** A request with a shorter timeout is better refused than kept waiting for memory. */
  public static final long PATIENT_MILLIS = TimeUnit.SECONDS.toMillis(10);

  /** A request that takes longer may be waiting for something else. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** So many that meet are no overload. */
  private static final int FEW = 4;

  /** A request that still waits so long after it first ran short shows an overload. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** When each first ran short, the earliest first. */
  private final Map<RequestMemory, Long> queue = new LinkedHashMap<>();

  /** Those of them that ask for the turn. One that pauses after a try holds up no other. */
  private final Set<RequestMemory> asking = new HashSet<>();

  private @Nullable RequestMemory holder;
  private long sinceNanos;

  /**
   * Lists a request as short of memory, until it {@link #leave}s. One that may still be refused is
   * taken only if few are listed, and what it lacks is held by work that will end of itself.
   */
  public synchronized boolean tryJoin(RequestMemory request, boolean mayRefuse, long nowNanos) {
    queue.keySet().removeIf(RequestMemory::isAnswering);
    if (!mayRefuse || (queue.size() < FEW && request.willHaveRoom(request.limitBytes() / 2))) {
      queue.putIfAbsent(request, nowNanos);
    }
    return queue.containsKey(request);
  }

  /** Whether new requests should leave the memory to those that wait for it. */
  public synchronized boolean isBehind(long nowNanos) {
    return firstAsking().filter(first -> nowNanos - first.getValue() > BACKLOG_NANOS).isPresent();
  }

  private Optional<Map.Entry<RequestMemory, Long>> firstAsking() {
    return queue.entrySet().stream().filter(each -> asking.contains(each.getKey())).findFirst();
  }

  public synchronized void leave(RequestMemory request) {
    queue.remove(request);
    asking.remove(request);
  }

  /** A turn also ends once its answer has begun, since the client then sets the pace. */
  public synchronized boolean tryTake(RequestMemory request, long nowNanos) {
    asking.add(request);
    if ((holder != null && !holder.isAnswering() && nowNanos - sinceNanos < LONGEST_NANOS)
        || firstAsking().filter(first -> first.getKey() != request).isPresent()) {
      return false;
    }
    asking.remove(request);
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
