package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Lease;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Times a {@link Lease}, on every member so that a new leader need not begin again. */
final class LeaseExpiry {
  /** Gateways hear of a lease a little later than members do. It is also the time between tries. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private String seen = "";
  private long endNanos;

  /** The command that removes it, once that is due. For the member's thread. */
  Optional<Command> due(Catalog catalog, long nowNanos) {
    String value = catalog.settings().getOrDefault(Lease.SETTING, "");
    if (!value.equals(seen)) {
      seen = value;
      endNanos = nowNanos + nanosOf(value) + GRACE_NANOS;
    }
    if (value.isEmpty() || nowNanos - endNanos < 0) {
      return Optional.empty();
    }
    endNanos = nowNanos + GRACE_NANOS;
    WriteId id = new WriteId(catalog.version(), ThreadLocalRandom.current().nextLong(), 0);
    return Optional.of(new Command.Amend(id, new Change.Setting(Lease.SETTING, "")));
  }

  private static long nanosOf(String value) {
    try {
      return Lease.decode(new Decoder(Base64.getDecoder().decode(value))).nanos();
    } catch (IllegalArgumentException | HindsightException noLease) {
      return 0;
    }
  }
}
