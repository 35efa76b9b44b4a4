package dev.hindsight.operators.fragment;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.Deadline;
import dev.hindsight.wire.Fiber;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Fragments that wait between pages. A cursor is good for one page, so a request that is sent twice
 * fails; it can never skip or repeat rows.
 */
final class Cursors {
  private static final int MAX_WAITING = 2048;

  /** After this, a silent gateway is taken to be gone. */
  private static final long MAX_IDLE_MILLIS = 300_000;

  private final Map<Long, CompletableFuture<FragmentRun.Demand>> waiting =
      new ConcurrentHashMap<>();

  long park(CompletableFuture<FragmentRun.Demand> next, Deadline deadline) {
    if (waiting.size() >= MAX_WAITING) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, "a replica has too many long results open");
    }
    long cursor = ThreadLocalRandom.current().nextLong() | 1;
    waiting.put(cursor, next);
    // The loop's own timer wakes no other thread.
    var timer =
        requireNonNull(Fiber.currentLoop())
            .schedule(
                () -> next.completeExceptionally(new TimeoutException()),
                Math.clamp(deadline.remainingMillis(), 1, MAX_IDLE_MILLIS),
                TimeUnit.MILLISECONDS);
    next.whenComplete(
        (_, _) -> {
          timer.cancel(false);
          waiting.remove(cursor);
        });
    return cursor;
  }

  CompletableFuture<byte[]> resume(long cursor, int rows) {
    CompletableFuture<FragmentRun.Demand> next = waiting.remove(cursor);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    if (next == null || !next.complete(new FragmentRun.Demand(rows, reply))) {
      throw new HindsightException(ErrorCode.NOT_READY, "the replica no longer holds this result");
    }
    return reply;
  }

  void close(long cursor) {
    CompletableFuture<FragmentRun.Demand> next = waiting.remove(cursor);
    if (next != null) {
      next.completeExceptionally(new HindsightException(ErrorCode.CANCELLED, "no longer wanted"));
    }
  }

  /** Whether what room is left should be kept for long results. */
  boolean isCrowded() {
    return waiting.size() > MAX_WAITING / 2;
  }

  int size() {
    return waiting.size();
  }
}
