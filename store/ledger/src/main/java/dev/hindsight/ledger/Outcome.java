package dev.hindsight.ledger;

import java.util.List;

/** The ledger's definite answer to a {@link Command}. */
public sealed interface Outcome {
  /**
   * The write has this version.
   *
   * @param previous for each of the record's shards, in order, the commit before this one. Empty if
   *     the id had already committed: replicas then pull the links themselves
   */
  record Committed(long version, List<Long> previous) implements Outcome {}

  /** The write has this version, and a majority of each of its shards has synced that. */
  record Delivered(long version) implements Outcome {}

  /**
   * Another write with the same idempotency key has this version. This one will never commit.
   *
   * @param unconfirmedShards those of its shards of which no majority has reported applying it
   */
  record Duplicate(long version, List<Integer> unconfirmedShards) implements Outcome {
    public Duplicate(long version) {
      this(version, List.of());
    }
  }

  /**
   * The replica must apply its shard's commits up to {@code lastCommit} before it answers.
   *
   * @param floor a gateway's word on a version below this may stem from a ledger that was lost
   *     since
   */
  record Incarnation(long incarnation, long lastCommit, long floor) implements Outcome {}

  /** It has this version, but no store could note that, or not the one that it concerns. */
  record Unwitnessed(long version) implements Outcome {
    public String message() {
      return "it is in force as version %d, but not yet safe without the ledger: no store answers that could note it, or not the one that it concerns"
          .formatted(version);
    }
  }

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
    /** Too few of the new voters hold the shard's commits yet. Try again soon. */
    NOT_SETTLED,
    INVALID
  }
}
