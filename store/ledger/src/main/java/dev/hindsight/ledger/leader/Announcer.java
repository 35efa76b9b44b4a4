package dev.hindsight.ledger.leader;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the other members what has been executed, sooner than Raft does. Readers ask a majority.
 */
public final class Announcer {
  private static final long ANSWER_MILLIS = 2_000;

  private Announcer() {}

  /**
   * Completes once a majority knows the machine's version. Even an entry with no new version needs
   * this: it may answer a repeat of an earlier write.
   */
  static CompletableFuture<Boolean> announce(
      MemberContext context, LogStateMachine machine, long afterVersion) {
    Encoder request =
        machine
            .feed()
            .after(afterVersion)
            .encode(LedgerRequest.LEARN.begin().number(machine.view().outline().last().era()));
    machine.catalog().layout().stores().forEach(store -> request.number(machine.held(store.id())));
    byte[] bytes = request.toBytes();
    MemberGuard guard = machine.guard();
    MemberIdentity before = guard.own();
    return context
        .atHome(
            LogOwner.agree(
                context.others().stream()
                    .map(
                        other ->
                            guard
                                .call(context.network(), other, bytes, ANSWER_MILLIS)
                                .thenApply(_ -> true)),
                context.majority() - 1))
        .thenCompose(
            known ->
                known || guard.own().equals(before)
                    ? CompletableFuture.completedFuture(known)
                    : announce(context, machine, afterVersion));
  }

  /** The other end. It reads what follows the era. */
  public static void hear(LogStateMachine machine, Decoder in) {
    machine.feed().learn(CommitBatch.decode(in));
    for (int store = 0; in.hasMore(); store++) {
      machine.noteHeld(store, in.number());
    }
  }
}
