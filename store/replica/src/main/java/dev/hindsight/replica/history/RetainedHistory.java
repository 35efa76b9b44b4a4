package dev.hindsight.replica.history;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.Lenders.Source;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.writer.protocol.BulkMark;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * What a replica keeps of its shard's past: the {@link ChangeLog} and the {@link
 * RollbackCheckpoints}. Neither can be made again from the data, so both are scrubbed, and fetched
 * from other folders where they are missing. Methods do not block, unless they say so.
 */
public final class RetainedHistory {
  /** Whoever wants a pass of the backfill waits so long for it. */
  private static final long PASS_WAIT_MILLIS = 1_000;

  public final ChangeLog changes;
  public final RollbackCheckpoints kept;
  public final HistoryBackfill backfill;
  public final ImpactSurvey survey;
  private final ChangeBudget budget;
  private final CheckpointScrubber scrub;
  private final Shard shard;
  private final Executor threads;
  private volatile boolean stopped;

  public RetainedHistory(
      Path folder,
      Shard shard,
      long history,
      PeerFiles peers,
      LongSupplier applied,
      Executor threads)
      throws IOException {
    this.shard = shard;
    this.threads = threads;
    budget = new ChangeBudget(folder.toFile());
    changes = new ChangeLog(folder, shard, history, budget, threads);
    kept = new RollbackCheckpoints(folder.resolve(FolderLayout.ROLLBACK_STATES));
    backfill =
        new HistoryBackfill(
            new HistoryFetcher(changes, kept, history, peers), shard.id(), applied, threads);
    survey = new ImpactSurvey(kept, peers, history, threads);
    scrub = new CheckpointScrubber(kept, backfill::hurry);
  }

  /** Applies a commit to a store, and keeps its history. It blocks unless the commit is small. */
  public void apply(Commit commit, ShardChange change, BulkMark mark, ShardStore store) {
    long version = commit.link().version();
    boolean large = RollbackCheckpoints.isDue(store, change.clearedGraphs(), mark);
    if (large) {
      kept.keep(store, version);
    }
    changes.add(commit, change, store);
    if (large) {
      applyAndMeasure(version, change, mark, store);
    } else {
      store.apply(version, change);
    }
  }

  /** If the measurement fails, the state stays {@link Impact#UNSURE}. */
  private void applyAndMeasure(long version, ShardChange change, BulkMark mark, ShardStore store) {
    ShardView before = store.view(store.appliedVersion());
    try {
      store.apply(version, change);
      ShardView after = store.view(version);
      Blocking.run(
              threads,
              () ->
                  kept.measured(
                      version, Impact.measure(shard, change, mark, before, after, () -> stopped)))
          .whenComplete((_, _) -> List.of(before, after).forEach(ShardView::close));
    } catch (RuntimeException failure) {
      before.close();
      throw failure;
    }
  }

  public CompletableFuture<byte[]> read(ReplicaRequest.ReadChanges request) {
    return read(
        () -> {
          try (PagePermit turn = new PagePermit()) {
            if (!turn.tryTake()) {
              throw new HindsightException(
                  ErrorCode.OVERLOADED, "too many are reading its changes");
            }
            return changes.read(request).encode();
          }
        });
  }

  public CompletableFuture<byte[]> read(ReplicaRequest.ReadChangedQuads request) {
    return read(
        () -> {
          try (PagePermit turn = new PagePermit()) {
            return changes.read(request, turn).encode();
          }
        });
  }

  /** A rollback that meets damage has the state repaired. */
  public CompletableFuture<byte[]> readKept(Callable<byte[]> reader) {
    return read(reader)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && HindsightException.of(failure).code() == ErrorCode.CORRUPT) {
                Blocking.run(threads, scrub::checkAll);
              }
            });
  }

  /** A replica that has only a part of the history says so, and does not call the rest gone. */
  private CompletableFuture<byte[]> read(Callable<byte[]> reader) {
    boolean coming = backfill.awaitsLender();
    return Blocking.call(threads, reader)
        .exceptionally(
            thrown -> {
              HindsightException cause = HindsightException.of(thrown);
              boolean missing =
                  cause.code() == ErrorCode.VERSION_GONE || cause.code() == ErrorCode.NOT_FOUND;
              throw coming && missing ? partial() : cause;
            });
  }

  private static HindsightException partial() {
    return new HindsightException(ErrorCode.NOT_READY, "its history is still being copied");
  }

  public CompletableFuture<Void> note(ReplicaRequest.NoteBackup note) {
    return Blocking.run(
        threads,
        () -> changes.backups.note(new BackupMarks.Mark(note.backup(), note.through(), 0)));
  }

  public CompletableFuture<Void> sealChanges(long through) {
    return Blocking.run(threads, () -> changes.sealThrough(through));
  }

  /**
   * Gives a replica that has copied a peer's data a moment to fetch the history too. A half only
   * begins to fetch its parent's, since all writes to the shard wait for it. It never fails.
   */
  public CompletableFuture<?> awaitLenders(List<String> nodes) {
    if (backfill.awaitsLender()) {
      CompletableFuture<Void> pass = backfill.advance(nodes);
      if (!backfill.awaitsOnlyThisNode()) {
        return briefly(pass);
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Gives whether it has all that it wants of an offered folder, and otherwise goes on fetching.
   */
  public CompletableFuture<Boolean> take(ReplicaRequest.OfferHistory offer) {
    Source source = new Source(offer.node(), offer.source());
    return briefly(backfill.offer(source, offer.epoch()))
        .thenApply(_ -> backfill.hasTaken(source, offer.epoch()));
  }

  private static CompletableFuture<?> briefly(CompletableFuture<Void> pass) {
    return pass.handle((_, _) -> true)
        .completeOnTimeout(false, PASS_WAIT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Trims and scrubs, and has what is missing fetched. It blocks. */
  public void maintain(boolean caughtUp, Layout layout) throws IOException {
    if (changes.takeDamage()) {
      backfill.hurry();
    }
    if (caughtUp) {
      backfill.advance(layout.shard(shard.id()).nodes());
      survey.advance(layout.shardsOf(shard.store()));
    }
    scrub.schedule.advance(threads);
    try {
      kept.maintain();
      kept.shedWhile(budget::statesMustYield);
    } finally {
      changes.maintain();
    }
  }

  /** Ends work in the background. */
  public void stop() {
    stopped = true;
    changes.stop();
  }
}
