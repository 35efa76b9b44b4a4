package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.leader.LogView;
import dev.hindsight.ledger.protocol.GatewayReport;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A member's right to answer readers. Its peers cannot vouch for that: most members may have been
 * started anew elsewhere, while it and they were only cut off.
 *
 * <p>Such a ledger seals more than half of the stores and half of the gateways, and then waits for
 * as long as a lease lasts. So a lease is renewed by half of the stores, or while those are down by
 * most gateways, that say that they are not sealed. A node that gives no answer proves nothing.
 * This rests on the rates of clocks, and not on their times.
 */
final class ReadLease {
  private static final int RENEWALS_PER_LEASE = 10;

  private final MemberContext context;
  private final long era;
  private final long lengthMicros;
  private final long enteredMicros;

  /** The keepers whose last answer named a later era. */
  private final Set<String> sealed = new HashSet<>();

  private long renewalMicros = Long.MIN_VALUE;

  private volatile long endMicros = Long.MIN_VALUE;

  /** When it last asked, if some keeper then gave no answer. */
  private volatile long unansweredMicros = Long.MIN_VALUE;

  ReadLease(MemberContext context, long era) {
    this.context = context;
    this.era = era;
    lengthMicros = 1_000 * context.safeguards().leaseMillis();
    enteredMicros = context.home().nowMicros();
  }

  private boolean isNeeded() {
    return lengthMicros > 0 && context.network().level() >= Release.SECOND_LEVEL;
  }

  /** For any thread. */
  boolean isHeld() {
    return !isNeeded() || context.home().nowMicros() < endMicros;
  }

  /** Whether it has run out for want of the stores, and not in a pause. For any thread. */
  boolean awaitsStores() {
    return !isHeld() && unansweredMicros > context.home().nowMicros() - lengthMicros;
  }

  /** Whether the era must not begin yet, since members of an earlier one may still hold leases. */
  boolean awaitsEarlier(LogView view) {
    // The tenth is for clocks that run at different rates.
    return isNeeded()
        && !view.hasBegun()
        && context.home().nowMicros() - enteredMicros < lengthMicros + lengthMicros / 10
        && view.outline().lineage().ends().anyMatch(end -> end.era() != 0 && end.era() != era);
  }

  /** To be called often, on the member's thread. */
  void tend(LogView view) {
    long nowMicros = context.home().nowMicros();
    if (!isNeeded()) {
      // So no query fails in the moment in which the level rises.
      endMicros = nowMicros + lengthMicros;
    } else if (nowMicros >= renewalMicros && view.outline().last().era() == era) {
      renewalMicros = nowMicros + lengthMicros / RENEWALS_PER_LEASE;
      askKeepers(view.roster(), nowMicros);
      if (endMicros - nowMicros < lengthMicros * 3 / 4 && !hasSealedStore(view.roster())) {
        askGateways(view.membership().liveGateways(view.catalog()), nowMicros);
      }
    }
  }

  private boolean hasSealedStore(Roster roster) {
    return roster.keepers().values().stream()
        .anyMatch(keepers -> Roster.isMajority(keepers, sealed::contains));
  }

  private void extendFrom(long askedMicros) {
    endMicros = Math.max(endMicros, askedMicros + lengthMicros);
  }

  private void askGateways(List<String> gateways, long askedMicros) {
    context
        .atHome(
            LogOwner.agree(
                context.network(),
                context.lessorsAmong(gateways).stream().map(LogOwner::gateway),
                GatewayReport.request(0),
                lengthMicros / 2_000,
                gateways.size() / 2 + 1,
                answer -> GatewayReport.decode(answer).era() == era))
        .thenAccept(
            agreed -> {
              if (agreed) {
                extendFrom(askedMicros);
              }
            });
  }

  private void askKeepers(Roster roster, long askedMicros) {
    Set<String> unsealed = new HashSet<>();
    for (String keeper :
        roster.keepers().values().stream().flatMap(List::stream).distinct().toList()) {
      context
          .atHome(
              LogOwner.keeper(keeper)
                  .call(
                      context.network(),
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
                } else {
                  unansweredMicros = askedMicros;
                }
                if (askedMicros + lengthMicros > endMicros
                    && roster.settled(node -> unsealed.contains(node) ? 1 : 0) > 0) {
                  extendFrom(askedMicros);
                }
              });
    }
  }
}
