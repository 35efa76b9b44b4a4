package dev.hindsight.gateway.admission;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * How far behind each store is with this gateway's small writes. The queue for commits cannot tell,
 * since it passes over stuck writes for the sake of other stores'. For any thread.
 */
final class CommitLags {
  /** So many are always let in, which shows when the store has caught up. */
  private static final int PROBES = 4;

  private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int[] inFlight = new int[Store.MAX_STORES];

  /**
   * When the youngest write that has ended began, by a clock that stops while none is in flight.
   */
  private final long[] reachedNanos = new long[Store.MAX_STORES];

  private final long[] endedNanos = new long[Store.MAX_STORES];

  /** The stores whose latest write could not be applied, since they or the ledger were away. */
  private volatile long failing;

  /** A store's answer to whether it is down, which all refusals share for a while. */
  private record Inquiry(long askedNanos, CompletableFuture<Boolean> down) {}

  private final Map<Integer, Inquiry> inquiries = new ConcurrentHashMap<>();
  private final IntFunction<CompletableFuture<Boolean>> isDown;

  CommitLags(IntFunction<CompletableFuture<Boolean>> isDown) {
    this.isDown = isDown;
  }

  /** Runs a commit. {@code stores} is a mask, here and below. */
  long timed(long stores, Supplier<Long> commit) {
    long beganNanos = System.nanoTime();
    began(stores, beganNanos);
    try {
      long version = commit.get();
      reached(stores, true);
      return version;
    } catch (HindsightException failure) {
      if (failure.code() == ErrorCode.WRITE_NOT_APPLIED) {
        reached(stores, false);
      }
      throw failure;
    } finally {
      ended(stores, beganNanos, System.nanoTime());
    }
  }

  synchronized void began(long stores, long now) {
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      if (inFlight[store]++ == 0) {
        long idleNanos = now - endedNanos[store];
        reachedNanos[store] = idleNanos > REMEMBERED_NANOS ? now : reachedNanos[store] + idleNanos;
      }
    }
  }

  synchronized void ended(long stores, long beganNanos, long now) {
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      inFlight[store]--;
      reachedNanos[store] += Math.max(0, beganNanos - reachedNanos[store]);
      endedNanos[store] = now;
    }
  }

  /** Hears whether a write was applied, or failed for want of the nodes that it needs. */
  void reached(long stores, boolean reached) {
    if ((failing & stores) != (reached ? 0 : stores)) {
      synchronized (this) {
        failing = reached ? failing & ~stores : failing | stores;
      }
    }
  }

  /** Writes to a store that is down lag too, and that is no overload. It may wait briefly. */
  HindsightException explain(long stores, HindsightException refusal) {
    return (failing & stores) == 0 && !isAnyDown(stores)
        ? refusal
        : HindsightException.notApplied("a store that it needs takes no writes just now", null);
  }

  private boolean isAnyDown(long stores) {
    long now = System.nanoTime();
    List<Inquiry> asked = new ArrayList<>();
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      asked.add(
          inquiries.compute(
              Long.numberOfTrailingZeros(rest),
              (store, last) ->
                  last != null && now - last.askedNanos < REMEMBERED_NANOS
                      ? last
                      : new Inquiry(now, isDown.apply(store))));
    }
    return asked.stream().anyMatch(inquiry -> Fiber.await(inquiry.down));
  }

  /** The longest lag of those stores that have their probes. */
  synchronized long nanos(long stores, long now) {
    long most = 0;
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      most = Math.max(most, inFlight[store] < PROBES ? 0 : now - reachedNanos[store]);
    }
    return most;
  }
}
