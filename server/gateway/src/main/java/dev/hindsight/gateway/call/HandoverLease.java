package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a retired primary answer while balancers move its readers. Its answers are right until the
 * promoted cluster takes a write, so that one's writes wait until the lease has run out.
 *
 * <p>No times of day are compared. The old cluster's gateways count from a moment before the
 * handover, and the new one's from a moment after it. A gateway has one of these, for any thread.
 */
public final class HandoverLease {
  /** A standby has this setting from before the handover until the lease has run out. */
  public static final String SETTING = Standby.SETTING + "/lease";

  private static final Duration TERM = Duration.ofSeconds(8);

  /** Allows for clocks that run at different rates. */
  private static final Duration WAIT = TERM.plusSeconds(1);

  private final LedgerClient ledger;
  private volatile long endNanos = Time.nanos();
  private @Nullable CompletableFuture<Boolean> expiry;

  public HandoverLease(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Renews a retired primary's lease by a snapshot that was asked for after the given time. */
  void renew(Catalog snapshot, long askedNanos) {
    if (Standby.isRetired(snapshot) && !Standby.hasHandedOver(snapshot)) {
      endNanos = askedNanos + ScaledTime.realNanos(TERM);
    }
  }

  /** Fails if another cluster may have newer data than this snapshot. */
  public void requireCurrent(Catalog snapshot) {
    if (Standby.hasHandedOver(snapshot)
        && !(Standby.LEASED.equals(Standby.of(snapshot)) && Time.nanos() - endNanos < 0)) {
      throw new HindsightException(
          ErrorCode.STANDBY,
          "%s; use the promoted cluster, or read what this one last held with version=%d"
              .formatted(Standby.RETIREMENT, snapshot.version()));
    }
  }

  /** Completes once the old primary has stopped answering. Ask only after the promotion. */
  public synchronized CompletableFuture<Boolean> expiry() {
    if (expiry == null) {
      expiry =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, ScaledTime.realNanos(WAIT), TimeUnit.NANOSECONDS);
      // If this fails, another gateway waits once and tries again.
      var _ = expiry.thenCompose(_ -> ledger.amend(new Change.Setting(SETTING, "")));
    }
    return expiry;
  }
}
