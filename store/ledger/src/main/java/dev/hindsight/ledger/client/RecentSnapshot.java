package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.SnapshotReuse;
import dev.hindsight.ledger.protocol.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that may be reused, where {@link SnapshotReuse} allows that. While callers keep
 * coming, it is renewed well before it ends. Thread-safe.
 */
final class RecentSnapshot {
  private static final long IDLE_NANOS = 1_000_000_000;
  private static final long LEAST_GAP_NANOS = 4_000_000;

  /** So many renewals may be late, or lost, before a caller has to wait. */
  private static final int RENEWALS_PER_REUSE = 3;

  private record Kept(Catalog catalog, long untilNanos) {}

  private final Scheduler home;
  private final Supplier<CompletableFuture<Catalog>> rounds;
  private final Supplier<@Nullable Catalog> newest;
  private final AtomicReference<@Nullable Kept> kept = new AtomicReference<>();
  private final AtomicBoolean renewing = new AtomicBoolean();
  private final LongAdder uses = new LongAdder();
  private volatile long wantedNanos;

  /**
   * @param newest the last catalog that any round has returned
   */
  RecentSnapshot(
      Scheduler home,
      Supplier<CompletableFuture<Catalog>> rounds,
      Supplier<@Nullable Catalog> newest) {
    this.home = home;
    this.rounds = rounds;
    this.newest = newest;
  }

  /** Null if the caller needs a round. */
  @Nullable Catalog get() {
    Catalog last = newest.get();
    if (last == null || SnapshotReuse.of(last).nanos() == 0) {
      return null;
    }
    long nowNanos = home.nanos();
    if (!renewing.get() || nowNanos - wantedNanos > IDLE_NANOS / 2) {
      // Seldom, since all loops read these.
      wantedNanos = nowNanos;
      if (renewing.compareAndSet(false, true)) {
        home.afterMicros(0, this::renew);
      }
    }
    Kept known = kept.get();
    if (known == null || nowNanos - known.untilNanos >= 0) {
      return null;
    }
    uses.increment();
    return known.catalog.version() > last.version() ? known.catalog : last;
  }

  long uses() {
    return uses.sum();
  }

  private void renew() {
    Catalog last = newest.get();
    long reuseNanos = last == null ? 0 : SnapshotReuse.of(last).nanos();
    long beganNanos = home.nanos();
    if (reuseNanos == 0 || beganNanos - wantedNanos > IDLE_NANOS) {
      renewing.set(false);
      return;
    }
    home.afterMicros(
        Math.max(LEAST_GAP_NANOS, reuseNanos / RENEWALS_PER_REUSE) / 1_000, this::renew);
    rounds
        .get()
        .thenAccept(
            catalog -> {
              Kept next = new Kept(catalog, beganNanos + SnapshotReuse.of(catalog).nanos());
              kept.updateAndGet(
                  old -> old == null || next.untilNanos - old.untilNanos > 0 ? next : old);
            });
  }
}
