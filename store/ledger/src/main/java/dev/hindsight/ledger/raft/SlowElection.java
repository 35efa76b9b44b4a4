package dev.hindsight.ledger.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.jspecify.annotations.Nullable;

/**
 * A candidate's way to be elected by members whose disks are slower than Ratis waits for votes.
 * Ratis begins a new term at each try, which they must save again, so no try would succeed.
 *
 * <p>A voter that was late in one term is asked early for its vote in the next, and its trial vote
 * is held back until it has saved that. Ratis then asks as usual, and the voter has nothing to
 * write. The early answer is never counted. No clock or I/O; thread-safe.
 */
final class SlowElection {
  private static final long NONE = Long.MIN_VALUE;

  private final Set<String> late = new HashSet<>();
  private final Map<String, CompletableFuture<RequestVoteReplyProto>> heldBack = new HashMap<>();
  private long termOfTrial = NONE;
  private long termOfVote = NONE;

  /** A trial vote in a term shows that no save of that term is under way. */
  synchronized void beginsTrial(long term) {
    termOfTrial = term == termOfTrial ? term : NONE;
  }

  /** Also for a member that a voter has turned down, which must keep no rival waiting. */
  synchronized void forgetVoters() {
    late.clear();
    heldBack.clear();
  }

  /** Notes that a trial vote was granted, after which Ratis may save the next term. */
  synchronized void passedTrial(long term) {
    termOfTrial = term;
  }

  synchronized void asked(long term) {
    if (term > termOfVote) {
      termOfVote = term;
      forgetVoters();
    }
  }

  synchronized void wasLate(String voter, long term) {
    if (term == termOfVote) {
      late.add(voter);
    }
  }

  /** Whether a candidate in this term is waiting for its own disk, or for its voters'. */
  synchronized boolean awaitsDisks(long term) {
    return term == termOfVote ? !late.isEmpty() || !heldBack.isEmpty() : term == termOfTrial + 1;
  }

  /** The trial vote that this voter has granted, if it is being held back or has been. */
  synchronized @Nullable CompletableFuture<RequestVoteReplyProto> trialOf(String voter, long term) {
    CompletableFuture<RequestVoteReplyProto> trial = heldBack.get(voter);
    return term != termOfVote || trial == null || trial.isCompletedExceptionally() ? null : trial;
  }

  /** Gives a granted trial vote back, once a voter that was late has answered the early request. */
  synchronized CompletableFuture<RequestVoteReplyProto> holdBack(
      String voter,
      long term,
      RequestVoteReplyProto trial,
      Supplier<CompletableFuture<?>> askEarly) {
    if (term != termOfVote || !late.remove(voter)) {
      return CompletableFuture.completedFuture(trial);
    }
    CompletableFuture<RequestVoteReplyProto> held = askEarly.get().thenApply(_ -> trial);
    heldBack.put(voter, held);
    return held;
  }
}
