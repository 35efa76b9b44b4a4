package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Caller;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.access.TokenTerm;
import org.jspecify.annotations.Nullable;

/** Holds a call to its token for as long as it runs, and not only when it arrives. */
final class CallAccess {
  private final Callers callers;
  private final Caller caller;
  private final TokenTerm term;
  private final Right needed;

  /** The rights by which the call does its work: those of its latest snapshot. */
  private volatile @Nullable Rights granted;

  CallAccess(Callers callers, Caller caller, TokenTerm term, Right needed) {
    this.callers = callers;
    this.caller = caller;
    this.term = term;
    this.needed = needed;
  }

  /** Refuses a snapshot that the caller may not use. It may show writes up to this moment. */
  void admit(Catalog snapshot) {
    term.requireUnexpired();
    Rights rights = callers.rights(caller, () -> snapshot);
    needed.check(rights);
    granted = rights;
  }

  /** Why the call must end, by what the gateway has last heard; or null. For any thread. */
  @Nullable HindsightException objection() {
    try {
      term.requireUnexpired();
      Rights used = granted;
      Rights now = callers.lastKnownRights(caller);
      needed.check(now);
      now.require(used == null || now.includes(used), "go on: its rights were cut meanwhile");
      return null;
    } catch (HindsightException refusal) {
      return refusal;
    }
  }
}
