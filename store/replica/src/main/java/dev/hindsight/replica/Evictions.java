package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Drops the staged batches that can never commit, once their store holds the entry that says so.
 * Until then a forced start may still undo that.
 *
 * <p>It makes room in a full {@link PendingCommits} by having the ledger abort the writes that have
 * waited long in it. Their gateways have mostly died, and the ledger's floor would pass them only
 * after further commits, which they keep out. A writer that is alive begins a new round. On the
 * replica's thread.
 */
final class Evictions {
  private static final long PATIENCE_MILLIS = 5_000;
  private static final int MOST_AT_ONCE = 1_024;

  private final ReplicaContext world;
  private final PendingCommits pendingCommits;
  private final SerialExecutor serial;
  private final Supplier<CompletableFuture<Boolean>> barrier;
  private final Set<WriteId> condemned = new LinkedHashSet<>();
  private CompletableFuture<Void> sweeping = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);

  /**
   * @param barrier gives true once the store holds all that was executed before the call
   */
  Evictions(
      ReplicaContext world,
      PendingCommits pendingCommits,
      SerialExecutor serial,
      Supplier<CompletableFuture<Boolean>> barrier) {
    this.barrier = barrier;
    this.world = world;
    this.pendingCommits = pendingCommits;
    this.serial = serial;
  }

  /** Marks a batch for the next sweep. */
  void condemn(WriteId id) {
    if (pendingCommits.holds(id)) {
      condemned.add(id);
    }
  }

  /** Drops the marked batches after one barrier, unless a sweep is under way. It never fails. */
  CompletableFuture<Void> sweep() {
    if (sweeping.isDone() && !condemned.isEmpty()) {
      List<WriteId> due = List.copyOf(condemned);
      sweeping =
          barrier
              .get()
              .exceptionally(_ -> false)
              .thenAcceptAsync(
                  passed -> {
                    if (passed) {
                      due.forEach(pendingCommits::drop);
                      due.forEach(condemned::remove);
                    }
                  },
                  serial);
    }
    return sweeping;
  }

  /** Completes once it has done what it can, which may be nothing. */
  CompletableFuture<Void> makeRoom() {
    if (!pendingCommits.isFull() || pendingCommits.isBehind()) {
      return CompletableFuture.completedFuture(null);
    }
    if (round.isDone()) {
      List<WriteId> old =
          pendingCommits.heldSince(world.timers().nowMillis() - PATIENCE_MILLIS, MOST_AT_ONCE);
      round =
          CompletableFuture.allOf(
                  Stream.concat(Stream.of(sweeping), old.stream().map(this::evict))
                      .toArray(CompletableFuture<?>[]::new))
              .thenComposeAsync(_ -> sweep(), serial);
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
                condemn(id);
              }
            },
            serial)
        .exceptionally(_ -> null);
  }
}
