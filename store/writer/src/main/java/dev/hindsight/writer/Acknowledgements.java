package dev.hindsight.writer;

import static dev.hindsight.writer.Committer.ANSWER_MILLIS;
import static dev.hindsight.writer.Committer.PATIENCE_MILLIS;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.wire.Network;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until a committed write, or a repeat of one, may be acknowledged. */
record Acknowledgements(Network network, LedgerClient ledger, Clock timers, SlowVoters slowVoters) {
  private static final long LOAD_APPLYING_MILLIS = 300_000;
  private static final long RETRY_MILLIS = 100;

  /**
   * The version of the write that had this idempotency key, if any, once that can be acknowledged.
   */
  CompletableFuture<OptionalLong> recall(String idempotencyKey) {
    return recall(idempotencyKey, timers.nowMillis());
  }

  private CompletableFuture<OptionalLong> recall(String idempotencyKey, long beganMillis) {
    return ledger
        .submit(new Command.Recall(idempotencyKey))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case Outcome.Duplicate first -> confirm(first).thenApply(OptionalLong::of);
                  case Outcome.Refused(Outcome.Reason reason, String message)
                      when reason == Outcome.Reason.INVALID ->
                      throw new HindsightException(ErrorCode.BAD_REQUEST, message);
                  case Outcome.Refused(Outcome.Reason reason, String message)
                      when Attempt.isTurnedAway(outcome) -> {
                    if (timers.nowMillis() - beganMillis
                        >= (reason == Outcome.Reason.LATE ? ANSWER_MILLIS : PATIENCE_MILLIS)) {
                      throw Committer.notApplied(
                          new HindsightException(ErrorCode.STORE_UNREACHABLE, message));
                    }
                    yield CompletableFuture.completedFuture(idempotencyKey)
                        .thenComposeAsync(
                            key -> recall(key, beganMillis),
                            task -> timers.afterMillis(RETRY_MILLIS, task));
                  }
                  default -> CompletableFuture.completedFuture(OptionalLong.empty());
                });
  }

  /** The gateway of the first try may have died before it could confirm it. */
  CompletableFuture<Long> confirm(Outcome.Duplicate first) {
    int[] shards = first.unconfirmedShards().stream().mapToInt(Integer::intValue).toArray();
    return confirm(first.version(), shards, null, ANSWER_MILLIS);
  }

  CompletableFuture<Long> confirm(
      long version, int[] shards, @Nullable Catalog known, long answerMillis) {

    // A voter waits only some seconds for a commit, and may take longer to apply a load.
    long patienceMillis =
        answerMillis > ANSWER_MILLIS
            ? Math.min(answerMillis, LOAD_APPLYING_MILLIS)
            : PATIENCE_MILLIS;
    long now = timers.nowMillis();
    Majorities.Limits limits =
        new Majorities.Limits(now + patienceMillis, now + ANSWER_MILLIS, ANSWER_MILLIS);
    return new Confirmation(network, ledger, timers, slowVoters, version, shards, limits)
        .run(known);
  }
}
