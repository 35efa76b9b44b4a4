package dev.hindsight.replica;

import dev.hindsight.core.HindsightException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The requests that wait for a replica to apply a commit. For the replica's serial executor. */
final class CommitWaits {
  private static final long WAIT_MILLIS = 5_000;

  /** How long a commit that was waited for in vain counts. The caller may have been mistaken. */
  private static final long OVERDUE_MILLIS = 30_000;

  private static final int MAX_WAITS = 16_384;

  private record Wait(long commit, long deadlineMillis, CompletableFuture<Void> caughtUp) {}

  private final PriorityQueue<Wait> waits =
      new PriorityQueue<>(Comparator.comparingLong(Wait::commit));
  private final Supplier<HindsightException> failure;
  private long overdueUntilMillis;
  private volatile long overdue;

  CommitWaits(Supplier<HindsightException> failure) {
    this.failure = failure;
  }

  /** The last commit that was waited for in vain, or 0. Any thread may ask. */
  long overdue() {
    return overdue;
  }

  boolean isFull() {
    return waits.size() >= MAX_WAITS;
  }

  void add(long commit, long nowMillis, CompletableFuture<Void> caughtUp) {
    waits.add(new Wait(commit, nowMillis + WAIT_MILLIS, caughtUp));
  }

  void applied(long commit) {
    while (!waits.isEmpty() && waits.element().commit() <= commit) {
      waits.remove().caughtUp().complete(null);
    }
  }

  void failLate(long nowMillis) {
    List<Wait> late = fail(wait -> wait.deadlineMillis() <= nowMillis);
    if (!late.isEmpty()) {
      overdue = late.stream().mapToLong(Wait::commit).min().orElseThrow();
      overdueUntilMillis = nowMillis + OVERDUE_MILLIS;
    } else if (nowMillis > overdueUntilMillis) {
      overdue = 0;
    }
  }

  void failAll() {
    fail(_ -> true);
  }

  private List<Wait> fail(Predicate<Wait> which) {
    List<Wait> failed = waits.stream().filter(which).toList();
    waits.removeIf(which);
    failed.forEach(wait -> wait.caughtUp().completeExceptionally(failure.get()));
    return failed;
  }
}
