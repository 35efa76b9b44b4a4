package dev.hindsight.ledger;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the ledger's state machine. Sending one twice does no harm. */
public sealed interface Command {
  /** A replica that has synced a batch, under the incarnation that it had then. */
  record Holder(int shard, String node, long incarnation) {}

  /**
   * Commits a staged write. Gives {@link Outcome.Committed}, {@link Outcome.Duplicate} or {@link
   * Outcome.Refused}. After a refusal for stale holders the same id may be sent with new ones.
   *
   * @param epoch of the layout by which the write was split and staged
   * @param reads what must not have changed, for a conditional update
   * @param idempotencyKey the client's, or the empty string
   */
  record Commit(
      CommitRecord record,
      long epoch,
      List<Holder> holders,
      @Nullable ReadSet reads,
      String idempotencyKey)
      implements Command {}

  /**
   * Settles a write whose outcome is unknown: {@link Outcome.Committed} if it has committed, else a
   * refusal as {@code ABORTED}, after which it never will (or {@code EXPIRED}).
   */
  record Abort(WriteId id) implements Command {}

  /** Keeps a slow write, such as a bulk load, able to commit for another half minute. */
  record Hold(WriteId id) implements Command {}

  /**
   * Starts a new life of a voter or follower, which voids what it has staged and reported. Gives
   * {@link Outcome.Incarnation}.
   *
   * @param nonce random, so that a late copy of this command does not end the life it started
   */
  record Incarnate(int shard, String node, long nonce) implements Command {}

  /**
   * Reports that a replica has durably applied its shard's commits up to a version, and no longer
   * needs their records. Refused as {@code STALE_HOLDERS} if the incarnation is over. Each report
   * is a Raft write: send about one a second at most, and none when nothing changed.
   */
  record Applied(Holder replica, long version) implements Command {}

  /**
   * Changes the layout or a setting. Gives {@link Outcome.Committed}, or a refusal as {@code
   * INVALID} or {@code NOT_SETTLED}.
   */
  record Amend(WriteId id, Change change) implements Command {}

  /** Lets time pass: the floor rises and holds run out. The leader sends one every few seconds. */
  record Tick() implements Command {}
}
