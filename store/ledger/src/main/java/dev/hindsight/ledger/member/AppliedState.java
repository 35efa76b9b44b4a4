package dev.hindsight.ledger.member;

import dev.hindsight.ledger.state.LedgerState;
import java.util.function.Function;

/** The ledger's state as a member has applied it. For any thread. */
interface AppliedState {

  <T> T read(Function<LedgerState, T> reader);

  /** Of the last entry that was applied. */
  long index();
}
