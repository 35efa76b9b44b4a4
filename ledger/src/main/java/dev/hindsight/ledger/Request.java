package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** The first byte of a message to a member or a relay. Ordinals are sent: only append. */
enum Request {
  /** A reader's id, the version it has, and {@link News} to write back. Gives a pace and news. */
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
   * The members to wait for, the stores not to wait for, and a {@link Command.Restore} with which
   * to start again.
   */
  OVERRIDE,
  RAFT_VOTE,
  RAFT_APPEND,
  RAFT_SNAPSHOT,
  /** The leader's word to stand for election at once. */
  RAFT_STAND,
  /** Gives {@link Vitals}. */
  PULSE,
  /** As {@link #SUBMIT}, for commands that may wait for others. */
  SUBMIT_PATIENTLY;

  private static final Request[] ALL = values();

  Encoder begin() {
    return new Encoder().number(ordinal());
  }

  static Request of(Decoder in) {
    return in.oneOf(ALL);
  }
}
