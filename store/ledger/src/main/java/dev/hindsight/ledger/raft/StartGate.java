package dev.hindsight.ledger.raft;

import java.util.concurrent.atomic.AtomicReference;

/**
 * What a member may do in an era's Raft group. A founder has no past there. Any other may have lost
 * entries, votes and terms with its disk.
 *
 * <pre>
 * WARM    appends only           a majority without it is trusted, and will elect leaders
 * TRUSTED plain Raft             a founder, or one that has caught up since it joined
 * FAILED  no votes, no appends   once a write to its log has failed, or it has left the group
 * </pre>
 *
 * <p>The majority that let it join includes a member of every majority that it was ever part of, so
 * they know every term that it may have forgotten. It follows no leader below that term and votes
 * only above it. No clock or I/O; thread-safe.
 */
final class StartGate {
  enum Stage {
    WARM,
    TRUSTED,
    FAILED
  }

  private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.WARM);
  private final long highestTermAtStart;

  StartGate(long highestTermAtStart) {
    this.highestTermAtStart = highestTermAtStart;
  }

  static StartGate ofFounder() {
    StartGate gate = new StartGate(0);
    gate.trust();
    return gate;
  }

  void trust() {
    stage.compareAndSet(Stage.WARM, Stage.TRUSTED);
  }

  /** Ratis would go on, and acknowledge a repeat of the entry that it holds only in memory. */
  void fail() {
    stage.set(Stage.FAILED);
  }

  boolean isTrusted() {
    return stage.get() == Stage.TRUSTED;
  }

  boolean hasFailed() {
    return stage.get() == Stage.FAILED;
  }

  long lowestLeaderTerm() {
    return highestTermAtStart;
  }

  /** Whether it may vote, for itself or another. A trial vote binds nobody, so any term will do. */
  boolean mayVote(long term, boolean trial) {
    return (trial || term > highestTermAtStart) && isTrusted();
  }
}
