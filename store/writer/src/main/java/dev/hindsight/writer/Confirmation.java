package dev.hindsight.writer;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Majorities.Vote;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last step before a write is acknowledged: a majority of each of its shards syncs the fact
 * that it has committed. From then on the replicas alone can restore it, whatever becomes of the
 * ledger.
 */
final class Confirmation {
  /** A voter may first have to fetch earlier commits, as a spare would. */
  private static final long EXTRA_PATIENCE_MILLIS = 50;

  private static final long RETRY_MILLIS = 100;

  private final Network network;
  private final LedgerClient ledger;
  private final Timers timers;
  private final Laggards laggards;
  private final long version;
  private final @Nullable WriteId id;
  private final int[] shards;
  private final Majorities.Limits limits;
  private final CompletableFuture<Long> result = new CompletableFuture<>();

  Confirmation(
      Network network,
      LedgerClient ledger,
      Timers timers,
      Laggards laggards,
      long version,
      @Nullable WriteId id,
      int[] shards,
      Majorities.Limits limits) {
    this.network = network;
    this.ledger = ledger;
    this.timers = timers;
    this.laggards = laggards;
    this.version = version;
    this.id = id;
    this.shards = shards;
    this.limits = limits;
  }

  /**
   * Gives the version, or fails as {@code WRITE_OUTCOME_UNKNOWN}.
   *
   * @param layout one that has all the shards, or null to ask the ledger for it
   */
  CompletableFuture<Long> run(@Nullable Layout layout) {
    if (shards.length == 0) {
      result.complete(version);
    } else if (layout == null) {
      askCurrentVoters();
    } else {
      ask(layout);
    }
    return result;
  }

  private void askCurrentVoters() {
    ledger.snapshot().thenAccept(catalog -> ask(catalog.layout())).exceptionally(this::retry);
  }

  private void ask(Layout layout) {
    List<Vote> votes = new ArrayList<>(shards.length);
    for (int shard : shards) {
      votes.add(
          Vote.toConfirm(
              layout.shard(shard),
              laggards,
              new ReplicaRequest.Confirm(version, limits.patient(), id)));
    }
    Majorities majorities = new Majorities(network, timers, layout, votes, limits);
    majorities
        .start(laggards.patienceMillis() + EXTRA_PATIENCE_MILLIS)
        .thenRun(() -> majorities.overtaken().forEach(laggards::note))
        .thenRun(() -> result.complete(version))
        .exceptionally(this::retry);
  }

  private @Nullable Void retry(Throwable failure) {
    if (timers.nowMillis() < limits.deadlineMillis()) {
      timers.after(RETRY_MILLIS, this::askCurrentVoters);
    } else {
      result.completeExceptionally(
          new HindsightException(
              ErrorCode.WRITE_OUTCOME_UNKNOWN,
              "the write has version %d, but is not yet safe without the ledger: %s"
                  .formatted(version, HindsightException.of(failure).getMessage())));
    }
    return null;
  }
}
