package dev.hindsight.ledger.raft;

/**
 * A member takes a snapshot after so many entries or commands, whichever comes first. That bounds
 * what it replays when it starts.
 */
record SnapshotInterval(long entries, long commands) {
  /**
   * The entries are about two minutes of steady writing. The commands take a few seconds to replay,
   * which is over ten times as long as a snapshot holds up writes.
   */
  static final SnapshotInterval USUAL = new SnapshotInterval(45_000, 500_000);
}
