package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.state.KeptLog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A member's disk and its part in Raft. Each era is a Raft group of its own, so that no two logs
 * are ever spliced. No method blocks, and those that give futures take effect in the order of the
 * calls.
 */
public interface Consensus {
  /**
   * The log on disk, with the entries that may not have been committed. Only with no group open.
   */
  CompletableFuture<Optional<KeptLog>> recover();

  /**
   * Replaces what is on disk with an era's first log, which it then gives the machine. The member
   * has no past in that group, so it votes at once.
   */
  CompletableFuture<Group> found(long era, List<byte[]> image, LogStateMachine machine);

  /**
   * Follows a group that a majority of others run, from an empty log unless the one on disk is of
   * that era. It follows no leader below their highest term, and never votes in it or before.
   */
  CompletableFuture<Group> join(long era, long highestTerm, LogStateMachine machine);

  /** Whether the disk has lately taken a write. */
  boolean isWritable();

  /** How a member's Raft is doing. */
  enum Condition {
    SOUND,
    /** It has been waiting for its disk for a moment. */
    STALLED,
    /** It has been waiting for its disk for seconds. */
    FROZEN,
    /** Its log has failed, and the disk still does not work. It may answer readers. */
    FAILED,
    /** Only a new start will help. */
    STOPPED
  }

  /**
   * One era's Raft, which gives its {@link LogStateMachine} each committed proposal. For any
   * thread.
   */
  interface Group {
    /** Random. */
    long life();

    long term();

    /** Whom it takes for the leader, or the empty string. */
    String leader();

    /** Whether it takes proposals, and has given the machine all that earlier terms committed. */
    boolean leads();

    Condition condition();

    /** Completes once the machine has it. After a failure it may still be committed. */
    CompletableFuture<?> propose(Proposal proposal);

    /** Lets a member that has caught up vote. */
    void trust();

    /** Answers another member's Raft. */
    CompletableFuture<byte[]> handle(LedgerRequest kind, Decoder in);

    /** From the call on, it acknowledges nothing and votes for nobody. */
    CompletableFuture<?> close();
  }
}
