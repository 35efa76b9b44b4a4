package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Lease;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Times each {@link Lease}, on every member so that a new leader need not begin again. */
final class LeaseExpiry {
  /** Gateways hear of a lease a little later than members do. It is also the time between tries. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Seen(String value, long endNanos) {}

  private final Map<String, Seen> bySetting = new HashMap<>();

  /** The command that removes one, once that is due. For the member's thread. */
  Optional<Command> due(Catalog catalog, long nowNanos) {
    for (String setting : Lease.settingsOf(catalog)) {
      String value = catalog.settings().get(setting);
      Seen seen = bySetting.get(setting);
      if (value == null) {
        bySetting.remove(setting);
      } else if (seen == null || !seen.value.equals(value)) {
        bySetting.put(setting, new Seen(value, nowNanos + nanosOf(value) + GRACE_NANOS));
      } else if (nowNanos - seen.endNanos >= 0) {
        bySetting.put(setting, new Seen(value, nowNanos + GRACE_NANOS));
        WriteId id = new WriteId(catalog.version(), ThreadLocalRandom.current().nextLong(), 0);
        return Optional.of(new Command.Amend(id, new Change.Setting(setting, "")));
      }
    }
    return Optional.empty();
  }

  private static long nanosOf(String value) {
    try {
      return Lease.decode(new Decoder(Base64.getDecoder().decode(value))).nanos();
    } catch (IllegalArgumentException | HindsightException noLease) {
      return 0;
    }
  }
}
