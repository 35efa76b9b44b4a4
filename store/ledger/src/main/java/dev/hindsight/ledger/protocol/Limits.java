package dev.hindsight.ledger.protocol;

/** The bounds on requests that members, relays and clients all go by. */
public final class Limits {
  /** A bunch of commands, and a Raft entry, stop growing at this size. */
  public static final int BATCH_BYTES = 512 << 10;

  public static final int MAX_COMMAND_BYTES = 15 << 20;

  /** The longest that a look-up is held for something to change. */
  public static final long MAX_WAIT_MILLIS = 30_000;

  private Limits() {}
}
