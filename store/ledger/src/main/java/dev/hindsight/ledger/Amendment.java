package dev.hindsight.ledger;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * One change of the layout or of a setting, tried under a new id while its refusal will soon pass.
 */
record Amendment(LedgerClient ledger, Change change, String idempotencyKey) {
  private static final long REST_MILLIS = 25;
  private static final int TRIES_FOR_STORES = 120;
  private static final int TRIES_FOR_KEEPERS = 400;

  /** Gives {@link Outcome.Committed}, or with a key maybe {@link Outcome.Duplicate}. */
  CompletableFuture<Outcome> run() {
    return attempt(1);
  }

  CompletableFuture<Outcome> runOnce() {
    return attempt(Integer.MAX_VALUE);
  }

  static long versionOf(Outcome committed) {
    return ((Outcome.Committed) committed).version();
  }

  private CompletableFuture<Outcome> attempt(int tries) {
    return ledger
        .snapshot()
        .thenCompose(
            catalog ->
                ledger.submit(
                    new Command.Amend(
                        new WriteId(catalog.version(), ThreadLocalRandom.current().nextLong(), 0),
                        change,
                        idempotencyKey)))
        .thenCompose(
            outcome -> {
              if (!(outcome instanceof Outcome.Refused refused)) {
                return CompletableFuture.completedFuture(outcome);
              }
              int mostTries =
                  switch (refused.reason()) {
                    case UNAVAILABLE -> TRIES_FOR_STORES;
                    case KEEPERS_CHANGING -> TRIES_FOR_KEEPERS;
                    default -> 1;
                  };
              if (tries >= mostTries) {
                throw new HindsightException(
                    switch (refused.reason()) {
                      case INVALID ->
                          refused.message().equals(Change.GuardedSetting.OUTDATED)
                              ? ErrorCode.CONFLICT
                              : ErrorCode.BAD_REQUEST;
                      case UNAVAILABLE -> ErrorCode.WRITE_NOT_APPLIED;
                      default -> ErrorCode.NOT_READY;
                    },
                    refused.message());
              }
              return CompletableFuture.completedFuture(tries + 1)
                  .thenComposeAsync(this::attempt, later());
            });
  }

  private static Executor later() {
    Executor loop = Fiber.currentLoop();
    return CompletableFuture.delayedExecutor(
        REST_MILLIS, TimeUnit.MILLISECONDS, loop == null ? Runnable::run : loop);
  }
}
