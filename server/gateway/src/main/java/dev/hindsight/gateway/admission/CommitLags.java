package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.PROBING_WRITES;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.HashMap;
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

  private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MOST_IDLE = 256;

  /** So few stores have fewer subsets than there may be lags. */
  private static final int MOST_STORES_BY_SUBSETS = 6;

  /** The writes to one set of stores. */
  private static final class Lag {
    int inFlight;

    /**
     * When the youngest write that has ended began, by a clock that stops while none is in flight.
     */
    long reachedNanos;

    long endedNanos;

    /** Whether the latest could not be applied, since a store or the ledger was away. */
    boolean failing;

    Lag(long now) {
      reachedNanos = now;
      endedNanos = now;
    }
  }

  /** By mask. A write to two stores does not tell which of them holds it up. */
  private final Map<Long, Lag> lags = new HashMap<>();

  /** A store's answer to whether it is down, which all refusals share for a while. */
  private record Inquiry(long askedNanos, CompletableFuture<Boolean> down) {}

  private final Map<Integer, Inquiry> inquiries = new ConcurrentHashMap<>();
  private final IntFunction<CompletableFuture<Boolean>> isDown;

  CommitLags(IntFunction<CompletableFuture<Boolean>> isDown) {
    this.isDown = isDown;
  }

  /** Runs a commit. {@code stores} is a mask, here and below. */
  long timed(long stores, Supplier<Long> commit) {
    long beganNanos = Time.nanos();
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
      ended(stores, beganNanos, Time.nanos());
    }
  }

  synchronized void began(long stores, long now) {
    if (lags.size() > MOST_IDLE) {
      lags.values().removeIf(lag -> lag.inFlight == 0);
    }
    Lag lag = lags.computeIfAbsent(stores, _ -> new Lag(now));
    if (lag.inFlight++ == 0) {
      long idleNanos = now - lag.endedNanos;
      lag.reachedNanos = idleNanos > REMEMBERED_NANOS ? now : lag.reachedNanos + idleNanos;
    }
  }

  synchronized void ended(long stores, long beganNanos, long now) {
    Lag lag = requireNonNull(lags.get(stores));
    lag.inFlight--;
    lag.reachedNanos += Math.max(0, beganNanos - lag.reachedNanos);
    lag.endedNanos = now;
  }

  /** Hears whether a write was applied, or failed for want of the nodes that it needs. */
  synchronized void reached(long stores, boolean reached) {
    if (reached) {
      within(stores).forEach(lag -> lag.failing = false);
    } else {
      lags.computeIfAbsent(stores, _ -> new Lag(Time.nanos())).failing = true;
    }
  }

  /** Those whose trouble a write to some stores would meet too. */
  private List<Lag> within(long stores) {
    List<Lag> found = new ArrayList<>();
    if (Long.bitCount(stores) > MOST_STORES_BY_SUBSETS) {
      lags.forEach(
          (mask, lag) -> {
            if (mask != 0 && (mask & ~stores) == 0) {
              found.add(lag);
            }
          });
      return found;
    }
    for (long some = stores; some != 0; some = (some - 1) & stores) {
      Lag lag = lags.get(some);
      if (lag != null) {
        found.add(lag);
      }
    }
    return found;
  }

  private synchronized boolean isFailing(long stores) {
    return within(stores).stream().anyMatch(lag -> lag.failing);
  }

  /** Writes to a store that is down lag too, and that is no overload. It may wait briefly. */
  HindsightException explain(long stores, HindsightException refusal) {
    return !isFailing(stores) && !isAnyDown(stores)
        ? refusal
        : HindsightException.notApplied("a store that it needs takes no writes just now", null);
  }

  private boolean isAnyDown(long stores) {
    long now = Time.nanos();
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
    return Fiber.promptly(() -> asked.stream().anyMatch(inquiry -> Fiber.await(inquiry.down)));
  }

  /** The longest lag of those stores that have their probes. */
  synchronized long nanos(long stores, long now) {
    long longest = 0;
    for (Lag lag : within(stores)) {
      longest =
          lag.inFlight >= PROBING_WRITES ? Math.max(longest, now - lag.reachedNanos) : longest;
    }
    return longest;
  }
}
