package dev.hindsight.ledger.raft;

import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.MemberStatus.LogEnd;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a member may do in Raft, given that its disk may have lost entries, votes and terms.
 *
 * <pre>
 * SHUT    no votes, no appends   until enough others have answered since this start
 * WARM    appends only           a majority without it is trusted, and will elect leaders
 * COLD    appends, and votes     for a log at least as good as the best that answered
 * TRUSTED plain Raft             once it has applied an entry written after this start
 * FAILED  no votes, no appends   from a failed write to its log until it starts again
 * </pre>
 *
 * <p>Those that answered include a member of every majority that it was ever part of, so they know
 * every term that it may have forgotten. It follows no leader below that term and votes only above
 * it. No clock or I/O; thread-safe.
 */
final class StartGate {
  enum Stage {
    SHUT,
    WARM,
    COLD,
    TRUSTED,
    FAILED
  }

  private final int memberCount;
  private final @Nullable List<String> overrideWaitsFor;
  private Stage stage = Stage.SHUT;
  private long highestTermAtStart;
  private long lowestLeaderTerm;
  private LogEnd bestLog = LogEnd.EMPTY;
  private boolean fencedOthers;
  private volatile long logName;
  private String waitingFor = "the other members";

  /** With an override, the named members are enough, whatever they have lost. */
  StartGate(int memberCount, @Nullable List<String> overrideWaitsFor) {
    this.memberCount = memberCount;
    this.overrideWaitsFor = overrideWaitsFor;
  }

  /** See {@link LogName}. */
  long logName() {
    return logName;
  }

  void name(long name) {
    logName = name;
  }

  synchronized Stage stage() {
    return stage;
  }

  synchronized String waitingFor() {
    return waitingFor;
  }

  /**
   * Takes the answers to one round of asking.
   *
   * <p>An absent member may be a leader that still counts what a member acknowledged before it lost
   * its disk. So a cold start without everyone first has those present leave their term behind.
   *
   * @param fenced whether that round asked them to
   * @return whether the next round must
   */
  synchronized boolean hear(MemberStatus self, List<MemberStatus> others, boolean fenced) {
    if (stage == Stage.FAILED) {
      return false;
    }
    int majority = memberCount / 2 + 1;
    List<MemberStatus> present = Stream.concat(Stream.of(self), others.stream()).toList();
    LogEnd best = Collections.max(present.stream().map(MemberStatus::log).toList());
    int absent = memberCount - present.size();
    Stage next = Stage.COLD;
    if (overrideWaitsFor != null) {
      if (!present.stream().map(MemberStatus::name).toList().containsAll(overrideWaitsFor)) {
        return false;
      }
    } else if (others.stream().filter(MemberStatus::trusted).count() >= majority) {
      next = Stage.WARM;
    } else if (present.size() < Math.min(memberCount, majority + 1)) {
      waitingFor =
          Math.min(memberCount, majority + 1)
              + " of "
              + memberCount
              + " ledger members to run; "
              + present.size()
              + " do";
      return false;
    } else if (absent + present.stream().filter(member -> hasLostItsLog(member, best)).count()
        > memberCount - majority) {
      waitingFor = "an operator: most ledger members have lost their data";
      return false;
    } else if (absent > 0 && !fenced && !fencedOthers) {
      return true;
    }
    if (stage == Stage.SHUT || fenced) {
      highestTermAtStart = Collections.max(present.stream().map(MemberStatus::term).toList());
      lowestLeaderTerm = Math.max(lowestLeaderTerm, highestTermAtStart);
    }
    fencedOthers |= fenced;
    bestLog = best;
    stage = next;
    waitingFor = "a leader to bring it up to date";
    return false;
  }

  /**
   * Whether a majority has had a cold start without this member, as four of five can. If they had
   * been wiped or put back, they have used its terms and indexes for other entries, which Raft
   * cannot tell.
   */
  synchronized boolean hasMissedColdStart(MemberStatus self, List<MemberStatus> others) {
    int majority = memberCount / 2 + 1;
    List<Long> eras = others.stream().filter(MemberStatus::trusted).map(MemberStatus::era).toList();
    return stage == Stage.SHUT
        && overrideWaitsFor == null
        && memberCount > majority + 1
        && !self.log().equals(LogEnd.EMPTY)
        && eras.size() >= majority
        && !eras.contains(self.era());
  }

  /** Entry 0 may be a first leader's own; there is no entry 1 until a majority has had entry 0. */
  private static boolean hasLostItsLog(MemberStatus member, LogEnd best) {
    return member.damaged() || (member.log().equals(LogEnd.EMPTY) && best.index() > 0);
  }

  synchronized void fence(long currentTerm) {
    lowestLeaderTerm = Math.max(lowestLeaderTerm, currentTerm + 1);
  }

  synchronized void trust() {
    stage = stage == Stage.FAILED ? stage : Stage.TRUSTED;
  }

  /** Ratis would go on, and acknowledge a repeat of the entry that it holds only in memory. */
  synchronized void fail() {
    stage = Stage.FAILED;
    waitingFor = "room on its disk, or for the disk to work again";
  }

  synchronized boolean takesAppends() {
    return stage != Stage.SHUT && stage != Stage.FAILED;
  }

  synchronized long lowestLeaderTerm() {
    return lowestLeaderTerm;
  }

  /** Whether it may vote, for itself or another. A trial vote binds nobody, so any term will do. */
  synchronized boolean mayVote(long term, boolean trial, LogEnd candidateLog) {
    return (trial || term > highestTermAtStart)
        && (stage == Stage.TRUSTED
            || (stage == Stage.COLD && candidateLog.compareTo(bestLog) >= 0));
  }
}
