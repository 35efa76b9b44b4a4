package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Remains;

/** The first byte of a message to a member or a relay. Ordinals are sent: only append. */
public enum LedgerRequest {
  /**
   * A reader's id, version and era, and {@link News} to write back. Gives a pace, eras and news.
   */
  READ,
  /** {@link News} from the leader. */
  LEARN,
  /**
   * Any number of commands, end to end. Gives a {@link Receipt} for each, or {@code NOT_READY} from
   * all but the leader.
   */
  SUBMIT,
  COMMITS,
  LAYOUT,
  /** Whether to fence off the current term. Gives a {@link MemberStatus}. */
  STATUS,
  /**
   * The members to wait for, the log to keep and its new name, and a {@link Command.Resume} or
   * {@link Command.Restore} with which to start again.
   */
  OVERRIDE,
  RAFT_VOTE,
  RAFT_APPEND,
  RAFT_SNAPSHOT,
  /** The leader's word to stand for election at once. */
  RAFT_STAND,
  /** Gives what a member tells the others about its disk and its lag. */
  HEALTH,
  /** As {@link #SUBMIT}, for commands that may wait for others. */
  SUBMIT_PATIENTLY,
  /** A {@link Dossier.Request}. */
  DOSSIER,
  /** A version. Gives the idempotency keys up to it. */
  KEYS,
  /** A whole {@link #SUBMIT} or {@link #SUBMIT_PATIENTLY}, which any member hands to its leader. */
  PASS_ON,
  /** Gives false if the member's log has failed, or its disk has not answered for seconds. */
  CAN_SYNC,
  /** Gives the {@link Remains} of the member's log, whether or not the ledger works. */
  REMAINS;

  private static final LedgerRequest[] ALL = values();

  public Encoder begin() {
    return new Encoder().number(ordinal());
  }

  public static LedgerRequest of(Decoder in) {
    return in.oneOf(ALL);
  }
}
