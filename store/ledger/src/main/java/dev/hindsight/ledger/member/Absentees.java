package dev.hindsight.ledger.member;

import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.state.Standing;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Allows for the replicas that a passed {@link RollCall} has not heard. If the ledger was put back,
 * one of them may be alone in having its last commits, and would take those for the new writes that
 * get the same versions. So the ledger waits a while for them, and then skips those versions.
 *
 * <p>For one thread.
 */
final class Absentees {
  /** Long enough for nodes that were started together. Only the cost of a skip rests on it. */
  static final long PATIENCE_MILLIS = 5_000;

  private final RollCall rollCall;
  private final Function<Command, CompletableFuture<?>> ledger;
  private final long patienceMillis;
  private long deadlineMillis = Long.MAX_VALUE;
  private CompletableFuture<?> skipping = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<?> noting;

  Absentees(
      RollCall rollCall, Function<Command, CompletableFuture<?>> ledger, long patienceMillis) {
    this.rollCall = rollCall;
    this.ledger = ledger;
    this.patienceMillis = patienceMillis;
  }

  /**
   * One step, after the roll call has borne out this standing. An era that has given out a version
   * has passed this point with another member, or begun with a rebuild.
   */
  boolean areAllowedFor(Standing standing, long nowMillis) {
    Eras eras = Eras.of(standing.catalog());
    long version = standing.catalog().version();
    if (eras.hasJustSkipped(version)) {
      // The same copy, put back again, must not skip to the same versions.
      if (noting == null) {
        noting = rollCall.spread(new Mark(eras.current(), version));
      }
      return noting.isDone();
    }
    if (!eras.hasJustBegun(version) || rollCall.hasHeardAll(standing)) {
      return true;
    }
    deadlineMillis = Math.min(deadlineMillis, nowMillis + patienceMillis);
    if (nowMillis >= deadlineMillis && skipping.isDone()) {
      skipping = ledger.apply(new Command.Skip(eras.current()));
    }
    return false;
  }
}
