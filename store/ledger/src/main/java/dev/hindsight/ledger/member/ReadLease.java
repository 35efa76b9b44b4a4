package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.leader.View;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.Setup;
import dev.hindsight.wire.ConnectionRefused;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A member's right to answer readers. Its peers cannot vouch for that: most members may have been
 * started anew elsewhere, while it and they were only cut off.
 *
 * <p>Such a ledger seals more than half of the stores, and then waits for as long as a lease lasts.
 * A lease is renewed only by half of the stores that are not sealed. This rests on the rates of
 * clocks, and not on their times.
 *
 * <p>A keeper whose host says that it is not running cannot be sealed meanwhile, so it counts too,
 * and queries go on while stores are stopped. It may have been sealed earlier, so it does not
 * revive a lease that has run out.
 */
final class ReadLease {
  private static final int RENEWALS_PER_LEASE = 10;

  private final Setup setup;
  private final long era;
  private final long lengthMicros;
  private final long enteredMicros;

  /** The keepers whose last answer named a later era. */
  private final Set<String> sealed = new HashSet<>();

  private long renewalMicros = Long.MIN_VALUE;
  private boolean granted;

  private volatile long endMicros = Long.MIN_VALUE;

  /** When it last asked, if some keeper then gave no answer. */
  private volatile long unansweredMicros = Long.MIN_VALUE;

  ReadLease(Setup setup, long era) {
    this.setup = setup;
    this.era = era;
    lengthMicros = 1_000 * setup.safeguards().leaseMillis();
    enteredMicros = setup.home().nowMicros();
  }

  private boolean isNeeded() {
    return lengthMicros > 0 && setup.network().level() >= Release.SECOND_LEVEL;
  }

  /** For any thread. */
  boolean isHeld() {
    return !isNeeded() || setup.home().nowMicros() < endMicros;
  }

  /** Whether it has run out for want of the stores, and not in a pause. For any thread. */
  boolean awaitsStores() {
    return !isHeld() && unansweredMicros > setup.home().nowMicros() - lengthMicros;
  }

  /** Whether the era must not begin yet, since members of an earlier one may still hold leases. */
  boolean awaitsEarlier(View view) {
    // The tenth is for clocks that run at different rates.
    return isNeeded()
        && !view.hasBegun()
        && setup.home().nowMicros() - enteredMicros < lengthMicros + lengthMicros / 10
        && view.outline().lineage().ends().anyMatch(end -> end.era() != 0 && end.era() != era);
  }

  /** To be called often, on the member's thread. */
  void tend(View view) {
    long nowMicros = setup.home().nowMicros();
    if (!isNeeded()) {
      // So no query fails in the moment in which the level rises.
      endMicros = nowMicros + lengthMicros;
    } else if (nowMicros >= renewalMicros && view.outline().last().era() == era) {
      renewalMicros = nowMicros + lengthMicros / RENEWALS_PER_LEASE;
      renew(view.roster(), nowMicros);
    }
  }

  private void renew(Roster roster, long askedMicros) {
    Set<String> unsealed = new HashSet<>();
    for (String keeper :
        roster.keepers().values().stream().flatMap(List::stream).distinct().toList()) {
      setup
          .atHome(
              LogOwner.keeper(keeper)
                  .call(
                      setup.network(),
                      LedgerRequest.PROMISE.begin(),
                      lengthMicros / 2_000,
                      Decoder::number))
          .whenComplete(
              (promise, failure) -> {
                if (failure == null && promise > era) {
                  sealed.add(keeper);
                } else if (failure == null) {
                  sealed.remove(keeper);
                  unsealed.add(keeper);
                } else if (ConnectionRefused.caused(failure)
                    && !sealed.contains(keeper)
                    && (isHeld() || !granted)) {
                  unsealed.add(keeper);
                } else {
                  unansweredMicros = askedMicros;
                }
                if (askedMicros + lengthMicros > endMicros
                    && roster.settled(node -> unsealed.contains(node) ? 1 : 0) > 0) {
                  granted = true;
                  endMicros = askedMicros + lengthMicros;
                }
              });
    }
  }
}
