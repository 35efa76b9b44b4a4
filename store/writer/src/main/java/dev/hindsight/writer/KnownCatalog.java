package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Clock;
import dev.hindsight.ledger.LedgerClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The catalog that a process's writes are split by, kept recent without a snapshot for each. */
final class KnownCatalog implements Uploads.Layouts {
  /** A catalog older than this is refreshed in the background, to learn of new followers. */
  private static final long REFRESH_MILLIS = 1_000;

  /** A catalog older than this may give ids that are near the ledger's floor. */
  private static final long TOO_OLD_MILLIS = 5_000;

  private final LedgerClient ledger;
  private final Clock timers;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile long refreshedMillis;

  KnownCatalog(LedgerClient ledger, Clock timers) {
    this.ledger = ledger;
    this.timers = timers;
    refreshedMillis = timers.nowMillis() - TOO_OLD_MILLIS;
  }

  /** The last that this process has seen. Only after a snapshot has been taken. */
  Catalog latest() {
    return requireNonNull(ledger.latest());
  }

  /** The {@link #latest} catalog, or null if a write should take a snapshot first. */
  @Nullable Catalog recent() {
    Catalog latest = ledger.latest();
    if (latest == null || timers.nowMillis() - refreshedMillis >= TOO_OLD_MILLIS) {
      return null;
    }
    refreshLayout();
    return latest;
  }

  CompletableFuture<Catalog> snapshot() {
    long asked = timers.nowMillis();
    return ledger
        .snapshot()
        .thenApply(
            catalog -> {
              refreshedMillis = asked;
              return catalog;
            });
  }

  @Override
  public Layout layout() {
    return latest().layout();
  }

  @Override
  public void refreshLayout() {
    if (timers.nowMillis() - refreshedMillis >= REFRESH_MILLIS
        && refreshing.compareAndSet(false, true)) {
      snapshot().whenComplete((_, _) -> refreshing.set(false));
    }
  }

  @Override
  public void awaitLayout() {
    snapshot().exceptionally(_ -> latest()).join();
  }
}
