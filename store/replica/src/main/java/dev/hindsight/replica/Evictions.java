package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes room in a full {@link Backlog} by having the ledger abort the writes that have waited long
 * in it. Their gateways have mostly died, and the ledger's floor would pass them only after further
 * commits, which they keep out. A writer that is alive begins a new round. On the replica's thread.
 */
final class Evictions {
  private static final long PATIENCE_MILLIS = 5_000;
  private static final int MOST_AT_ONCE = 1_024;

  private final Surroundings world;
  private final Backlog backlog;
  private final Serial serial;
  private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);

  Evictions(Surroundings world, Backlog backlog, Serial serial) {
    this.world = world;
    this.backlog = backlog;
    this.serial = serial;
  }

  /** Completes once it has done what it can, which may be nothing. */
  CompletableFuture<Void> makeRoom() {
    if (!backlog.isFull() || backlog.isBehind()) {
      return CompletableFuture.completedFuture(null);
    }
    if (round.isDone()) {
      List<WriteId> old =
          backlog.heldSince(world.timers().nowMillis() - PATIENCE_MILLIS, MOST_AT_ONCE);
      round =
          CompletableFuture.allOf(
              old.stream().map(this::evict).toArray(CompletableFuture<?>[]::new));
    }
    return round;
  }

  private CompletableFuture<?> evict(WriteId id) {
    return world
        .ledger()
        .submit(new Command.Abort(id))
        .thenAcceptAsync(
            outcome -> {
              if (outcome instanceof Outcome.Refused refused
                  && refused.reason() == Outcome.Reason.ABORTED) {
                backlog.drop(id);
              }
            },
            serial)
        .exceptionally(_ -> null);
  }
}
