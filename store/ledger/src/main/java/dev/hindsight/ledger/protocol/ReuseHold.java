package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.SnapshotReuse;
import java.util.concurrent.CompletableFuture;

/**
 * Holds an acknowledgement back until no gateway can still be reusing a snapshot without the write.
 * See {@link SnapshotReuse}. Thread-safe.
 *
 * <p>Every round that begins after a majority knows a version returns at least that. So it is
 * enough to wait for the time of reuse from then on. A setting that is new to this process may have
 * replaced a longer one, so it first waits out the longest.
 */
public final class ReuseHold {
  /** Clocks may differ in speed by one part in so many. */
  private static final int SLACK_PARTS = 10;

  private final Scheduler home;
  private SnapshotReuse known = new SnapshotReuse("");
  private long version = -1;
  private long settledNanos;

  public ReuseHold(Scheduler home) {
    this.home = home;
  }

  /** Hears of a catalog whose version a majority of the members know. */
  public synchronized void confirmed(Catalog catalog) {
    SnapshotReuse setting = SnapshotReuse.of(catalog);
    if (catalog.version() > version && !setting.equals(known)) {
      known = setting;
      settledNanos = home.nanos() + withSlack(SnapshotReuse.LONGEST.toNanos());
    }
    version = Math.max(version, catalog.version());
  }

  /** Completes once all queries see a confirmed version, which a majority knew by some time. */
  public CompletableFuture<?> untilSeen(long knownNanos) {
    long micros = Math.ceilDiv(remainingNanos(knownNanos), 1_000);
    return micros > 0 ? home.delay(micros) : CompletableFuture.completedFuture(true);
  }

  private synchronized long remainingNanos(long knownNanos) {
    if (!known.wasEverSet()) {
      return 0;
    }
    long nowNanos = home.nanos();
    return Math.max(settledNanos - nowNanos, knownNanos + withSlack(known.nanos()) - nowNanos);
  }

  private static long withSlack(long nanos) {
    return nanos + nanos / SLACK_PARTS;
  }
}
