package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ledger as other roles see it. One client serves a whole process and all its threads. A future
 * asked for on an event loop completes on that loop.
 */
public interface LedgerClient extends AutoCloseable {
  /** How many rounds have brought a snapshot, by their route, and how many were spared. */
  record RoundCounts(long direct, long relayed, long reused) {}

  /**
   * A catalog that includes every write acknowledged, and every snapshot returned, before this
   * call. Fails as {@code LEDGER_UNREACHABLE} after a few seconds without a majority.
   */
  CompletableFuture<Catalog> snapshot();

  /**
   * Takes a {@link #snapshot}, but fails at once while this node {@link #isBehind}, and soon if cut
   * off.
   */
  default CompletableFuture<Catalog> snapshotUnlessBehind() {
    return snapshot();
  }

  /**
   * A catalog that includes every write acknowledged before this call, if one is at hand. That is
   * only where {@link dev.hindsight.catalog.SnapshotReuse} is on. Another node may have returned a
   * later one.
   */
  default @Nullable Catalog reusableSnapshot() {
    return null;
  }

  /**
   * Completes, on any thread, once every node's queries see a snapshot that this one had by some
   * time. It is done at once unless snapshots are reused.
   */
  default CompletableFuture<?> untilSeenByAll(Catalog snapshot, long takenNanos) {
    return CompletableFuture.completedFuture(true);
  }

  /** Whether snapshots have been waiting for this node to get and apply the commits before them. */
  default boolean isBehind() {
    return false;
  }

  default RoundCounts rounds() {
    return new RoundCounts(0, 0, 0);
  }

  /** The newest catalog that this node has heard of, however old. Null until the first snapshot. */
  @Nullable Catalog latest();

  /**
   * Runs a command, sending it again as needed for some seconds. Then it fails as {@code
   * LEDGER_UNREACHABLE} or {@code OVERLOADED} if it certainly had no effect, and otherwise as
   * {@code WRITE_OUTCOME_UNKNOWN}.
   */
  CompletableFuture<Outcome> submit(Command command);

  /**
   * Runs a command as {@link #submit(Command)} does, but gives its outcome while a gateway is still
   * syncing its high-water mark, so that the caller can sync something else meanwhile.
   *
   * @param syncs is given what must complete, on any thread, before a client hears the outcome
   */
  default CompletableFuture<Outcome> submit(Command command, Consumer<CompletableFuture<?>> syncs) {
    return submit(command);
  }

  /**
   * Whether a leader can be reached, now or within the time of an election, and the disks of a
   * majority are not frozen. It never fails.
   */
  default CompletableFuture<Boolean> takesCommands() {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * A shard's commits after a version. If there are none and the layout's epoch is at most {@code
   * knownEpoch}, it may wait up to {@code waitMillis} for either to change.
   */
  CompletableFuture<ShardCommits> commits(
      int shard, long afterVersion, long knownEpoch, long waitMillis);

  /**
   * The layout alone, for nodes that need no catalog. It waits up to {@code waitMillis} for an
   * epoch above {@code knownEpoch}; pass -1 to get one at once. It may be a moment old.
   */
  CompletableFuture<Layout> layout(long knownEpoch, long waitMillis);

  /** The idempotency keys of the writes up to a version, as a {@link KeyTable} has them. */
  CompletableFuture<byte[]> keys(long version);

  /**
   * From level 2. Those that are too old for {@link #keys}, as {@link Command.Expire} takes them.
   */
  default CompletableFuture<byte[]> expiredKeys(long version) {
    throw new UnsupportedOperationException("this client serves no backups");
  }

  /**
   * Of the first versions in a range, which must not be empty. It fails as {@code VERSION_GONE} if
   * they are forgotten, or the ledger has left that history.
   */
  default CompletableFuture<CommitNotes> notes(long history, long after, long through) {
    throw new UnsupportedOperationException("this client serves no change stream");
  }

  /** What the writes in such a range would have removed from a store. It fails likewise. */
  default CompletableFuture<UnplacedDeletes.Recalled> unplacedDeletes(
      long history, int store, long after, long through) {
    throw new UnsupportedOperationException("this client serves no change stream");
  }

  /** From the next snapshot on, changes are heard within a moment, even if no other is taken. */
  void listen(CommitListener listener);

  /** Has a listener hear nothing more. */
  default void stopListening(CommitListener listener) {
    throw new UnsupportedOperationException("this client's listeners last as long as it does");
  }

  /**
   * Changes the layout or a setting, and gives the new version. A refusal is a failure. It waits
   * some seconds for stores that are down, and for new keepers to get the log.
   */
  default CompletableFuture<Long> amend(Change change) {
    return amend(change, "").thenApply(Amendment::versionOf);
  }

  /**
   * The same with an idempotency key, which must be empty below level 4. It gives {@link
   * Outcome.Committed}, or {@link Outcome.Duplicate} if the key has been used.
   */
  default CompletableFuture<Outcome> amend(Change change, String idempotencyKey) {
    return new Amendment(this, change, idempotencyKey).run();
  }

  /**
   * Like {@link #amend}, without waiting for stores or keepers, for a caller who has other duties
   * meanwhile.
   */
  default CompletableFuture<Long> amendAtOnce(Change change) {
    return new Amendment(this, change, "").runOnce().thenApply(Amendment::versionOf);
  }

  @Override
  void close();
}
