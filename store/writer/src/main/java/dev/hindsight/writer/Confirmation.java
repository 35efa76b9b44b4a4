package dev.hindsight.writer;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Majorities.Vote;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last step of a write that the ledger's leader has not seen to its end: a majority of each of
 * its shards applies and syncs it. A voter applies only what its store holds, so that proves both.
 */
final class Confirmation {
  /** After this the other voters are asked too. One may first have to fetch earlier commits. */
  private static final long SPARE_MILLIS = 60;

  private static final long RETRY_MILLIS = 100;

  private final Network network;
  private final LedgerClient ledger;
  private final Clock timers;
  private final SlowVoters slowVoters;
  private final long version;
  private final int[] shards;
  private final Majorities.Limits limits;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private @Nullable Timeline timeline;

  Confirmation(
      Network network,
      LedgerClient ledger,
      Clock timers,
      SlowVoters slowVoters,
      long version,
      int[] shards,
      Majorities.Limits limits) {
    this.network = network;
    this.ledger = ledger;
    this.timers = timers;
    this.slowVoters = slowVoters;
    this.version = version;
    this.shards = shards;
    this.limits = limits;
  }

  /**
   * Gives the version, or fails as {@code WRITE_OUTCOME_UNKNOWN}.
   *
   * @param known the catalog that the write was split by, or null to ask the ledger for one
   */
  CompletableFuture<Long> run(@Nullable Catalog known) {
    if (shards.length == 0) {
      result.complete(version);
    } else if (known == null) {
      askCurrentVoters();
    } else {
      ask(known);
    }
    return result;
  }

  private void askCurrentVoters() {
    ledger.snapshot().thenAccept(this::ask).exceptionally(this::retry);
  }

  private void ask(Catalog catalog) {
    // Another history may have given the same version to another write.
    timeline = requireNonNullElse(timeline, catalog.timeline());
    if (timeline.name() != catalog.timeline().name() || timeline.skipped(version)) {
      giveUp("a forced start may have left it behind");
      return;
    }
    Layout layout = catalog.layout();
    List<Vote> votes = new ArrayList<>(shards.length);
    for (int shard : shards) {
      votes.add(
          Vote.toConfirm(
              layout.shard(shard),
              slowVoters,
              new ReplicaRequest.Confirm(catalog.timeline().name(), version)));
    }
    Majorities majorities = new Majorities(network, timers, layout, votes, limits);
    majorities
        .start(SPARE_MILLIS)
        .thenRun(() -> majorities.overtaken().forEach(slowVoters::note))
        .thenRun(() -> result.complete(version))
        .exceptionally(this::retry);
  }

  private @Nullable Void retry(Throwable failure) {
    HindsightException cause = HindsightException.of(failure);
    if (limits.allowAnotherTry(timers.nowMillis(), cause instanceof Majorities.Late)) {
      timers.afterMillis(RETRY_MILLIS, this::askCurrentVoters);
    } else {
      giveUp(cause.getMessage());
    }
    return null;
  }

  private void giveUp(String why) {
    result.completeExceptionally(
        new HindsightException(
            ErrorCode.WRITE_OUTCOME_UNKNOWN,
            "the write has version %d, but is not yet safe without the ledger: %s"
                .formatted(version, why)));
  }
}
