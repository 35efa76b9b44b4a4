package dev.hindsight.ledger;

import dev.hindsight.catalog.Timeline;
import java.util.List;

/** The ledger's definite answer to a {@link Command}. */
public sealed interface Outcome {
  /**
   * The write has this version. It may be acknowledged once its shards have confirmed it.
   *
   * @param previous for each of the record's shards, in order, the commit before this one. Empty if
   *     the id had already committed
   */
  record Committed(long version, List<Long> previous) implements Outcome {}

  /** The write has this version, its stores hold it, and a majority of each shard has synced it. */
  record Delivered(long version) implements Outcome {}

  /**
   * Another write with the same idempotency key has this version. This one will never commit.
   *
   * @param unconfirmedShards those of its shards that must confirm it before it is acknowledged
   */
  record Duplicate(long version, List<Integer> unconfirmedShards) implements Outcome {
    public Duplicate(long version) {
      this(version, List.of());
    }
  }

  /**
   * The replica must apply its shard's commits up to {@code lastCommit} before it answers.
   *
   * @param timeline the only one that this life may serve. A forced start ends it
   */
  record Incarnation(long incarnation, long lastCommit, Timeline timeline) implements Outcome {}

  /** It is in force, but a store that it names does not hold it yet. It may be sent again. */
  record Unheld(String message) implements Outcome {}

  record Done() implements Outcome {}

  /** The command changed nothing, and no late copy of a refused commit will. */
  record Refused(Reason reason, String message) implements Outcome {
    public static Refused invalid(String message) {
      return new Refused(Reason.INVALID, message);
    }
  }

  /** The ordinals are sent: only append. */
  enum Reason {
    /** A touched shard has new voters or was split. Split and stage again. */
    STALE_EPOCH,
    /** The holders are not a majority of a shard's current incarnations. Stage again. */
    STALE_HOLDERS,
    /** Something that the update read has changed. Run it again. */
    READ_CHANGED,
    /** A graph already has another home. */
    GRAPH_HOME,
    ABORTED,
    /**
     * The id is below the floor or beyond the last version, so it cannot commit now, and the ledger
     * has forgotten whether it did. A client gives this only if it knows that it did not.
     */
    EXPIRED,
    /** A shard is behind, or its store is out of service. Try again later. */
    NOT_SETTLED,
    INVALID,
    /**
     * It was not even proposed, since a store that it needs is down, or over half of all. A client
     * gives this only if no other copy of it can have been taken.
     */
    UNAVAILABLE,
    /** The new keepers are being sent the log, or the store's last change is still under way. */
    KEEPERS_CHANGING,
    /**
     * For a writer's commands: as {@link #UNAVAILABLE}, but no call to the nodes that it needs has
     * failed yet. They may only be busy.
     */
    LATE,
    /**
     * From level 2. Another write had taken the idempotency key before this one began, so no copy
     * of this one can have committed, in whichever log.
     */
    KEY_USED
  }
}
