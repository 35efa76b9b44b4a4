package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** The first byte of a message to a member, a relay or a keeper. Ordinals are sent: only append. */
public enum LedgerRequest {
  /**
   * A {@link RoundQuestion}. Gives {@link RoundTerms}, a {@link TimelineHeader} and news. A member
   * adds its {@link MemberIdentity}.
   */
  READ,
  /** The leader's era, its {@link CommitBatch}, and the version that each store holds. */
  LEARN,
  /**
   * Any number of commands, end to end. Gives an outcome for each, or {@code NOT_READY} from all
   * but the leader.
   */
  SUBMIT,
  COMMITS,
  LAYOUT,
  /** Gives a {@link MemberStatus}. */
  STATUS,
  /**
   * An operator's {@link StartOrder}. Gives whether the start was forced, once its era is founded.
   */
  START,
  RAFT_VOTE,
  RAFT_APPEND,
  RAFT_SNAPSHOT,
  /** The leader's word to stand for election at once. */
  RAFT_STAND,
  /** Gives what a member tells the others about its disk and its lag. */
  HEALTH,
  /** An era. Its leader commits an entry, and gives the index. */
  BARRIER,
  /** An era to which the member is sealed, and the member that has its first log. */
  FOUND,
  /** A version. Gives the idempotency keys up to it. */
  KEYS,
  /** To a member, a whole {@link #SUBMIT} for its leader. To a keeper, commits for other nodes. */
  PASS_ON,
  /** Gives false if the member's log has failed, or its disk has not answered for seconds. */
  CAN_SYNC,
  /** To a member or a keeper: an era to be sealed to, if any. Gives a report of its log. */
  SURVEY,
  /** To a member or a keeper. Gives a {@link LogPage}. */
  READ_LOG,
  /** To a keeper: entries. */
  KEEP,
  /** To a keeper: commits for the node's own shards. */
  DELIVER,
  /** To a keeper. Gives the shards that the node serves, without waiting for its disk. */
  PING,

  /**
   * An {@link Offset}, whether the reader replays changes, and whether it must be answered at once.
   * Gives a {@link TimelineHeader}, news, and a whole catalog if blocks will not do.
   */
  FEED,

  /** A history and a range of versions. Gives the {@code CommitNotes} of the first of them. */
  NOTES,
  /** A request between members, their era, and the sender's {@link MemberIdentity}. */
  GUARDED,
  /** An era, and the life and {@link MemberIdentity} of a process that would join it. */
  ENROL,
  /** Gives {@link HeldVersions}. */
  HELD,
  /** A history, a store and a range of versions. Gives their unplaced deletes. */
  UNPLACED_DELETES,
  /** To a keeper. Gives the era that it has promised, without waiting for its disk. */
  PROMISE,
  /** To a gateway: an era to be sealed to, if any. Gives a {@link GatewayReport}. */
  HIGH_WATER,
  /** A version. Gives the expired idempotency keys up to it. */
  EXPIRED_KEYS;

  private static final LedgerRequest[] ALL = values();

  public Encoder begin() {
    return new Encoder().number(ordinal());
  }

  public static LedgerRequest of(Decoder in) {
    return in.oneOf(ALL);
  }
}
