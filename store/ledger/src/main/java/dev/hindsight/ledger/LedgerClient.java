package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The ledger as other roles see it. One client serves a whole process and all its threads. A future
 * asked for on an event loop completes on that loop.
 */
public interface LedgerClient extends AutoCloseable {
  /**
   * A catalog that includes every write acknowledged, and every snapshot returned, before this
   * call. Fails as {@code LEDGER_UNREACHABLE} after a few seconds without a majority.
   */
  CompletableFuture<Catalog> snapshot();

  /** Whether this node goes through relays, as in a cluster of many gateways. */
  default boolean isRelayed() {
    return false;
  }

  /** The newest catalog that a snapshot has brought, however old, or null before the first. */
  @Nullable Catalog latest();

  /**
   * Runs a command, sending it again as needed for some seconds. Then it fails as {@code
   * LEDGER_UNREACHABLE} or {@code OVERLOADED} if it certainly had no effect, and otherwise as
   * {@code WRITE_OUTCOME_UNKNOWN}.
   */
  CompletableFuture<Outcome> submit(Command command);

  /**
   * Whether a leader can be reached, now or within the time of an election, and the disks of a
   * majority are not frozen. It never fails.
   */
  default CompletableFuture<Boolean> takesCommands() {
    return CompletableFuture.completedFuture(true);
  }

  /** Like {@link #submit}, for a command that may wait some milliseconds to share a Raft entry. */
  default CompletableFuture<Outcome> submitPatiently(Command command) {
    return submit(command);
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

  /** What a replica node keeps for the ledger. The member also weighs the node's testimony. */
  CompletableFuture<Dossier> dossier(Dossier.Request request);

  /** The idempotency keys of the writes up to a version, as a {@link KeyTable} has them. */
  CompletableFuture<byte[]> keys(long version);

  /** Changes are heard as snapshots bring them, so an idle process hears nothing. */
  void listen(CommitListener listener);

  /** Changes the layout or a setting, and gives the new version. A refusal is a failure. */
  default CompletableFuture<Long> amend(Change change) {
    return snapshot()
        .thenCompose(
            catalog -> {
              // A waiver that begins after this snapshot has the id expire.
              Waivers.requireAllowed(catalog, change);
              return submit(
                  new Command.Amend(
                      new WriteId(catalog.version(), ThreadLocalRandom.current().nextLong(), 0),
                      change));
            })
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Refused(Outcome.Reason reason, String message)) {
                throw new HindsightException(
                    reason == Outcome.Reason.INVALID ? ErrorCode.BAD_REQUEST : ErrorCode.NOT_READY,
                    message);
              }
              if (outcome instanceof Outcome.Unwitnessed unsafe) {
                throw new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, unsafe.message());
              }
              return ((Outcome.Committed) outcome).version();
            });
  }

  @Override
  void close();
}
