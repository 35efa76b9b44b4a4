package dev.hindsight.ledger.member;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes unstaged writes from the leader to their replicas, so that a node gets one packet for a
 * whole Raft entry and syncs each shard once. What it does not deliver, the write's gateway does.
 */
public interface Courier {
  /** Leaves every write to its gateway. */
  Courier NONE = (_, parcels) -> parcels.stream().map(Parcel::undelivered).toList();

  /**
   * An unstaged write that has just committed.
   *
   * @param era one that the ledger had reached by then
   */
  record Parcel(CommitRecord record, Outcome.Committed commit, long era) {
    public CompletableFuture<Outcome> undelivered() {
      return CompletableFuture.completedFuture(commit);
    }
  }

  /**
   * Gives each write's outcome within a fraction of a second: {@link Outcome.Delivered}, or else
   * the one that it had. It runs on an event loop.
   *
   * @param parcels in the order of their versions
   */
  List<CompletableFuture<Outcome>> deliver(Layout layout, List<Parcel> parcels);
}
