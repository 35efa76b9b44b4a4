package dev.hindsight.simulation;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.member.Consensus;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.simulation.SimulatedRaft.Slot;
import dev.hindsight.simulation.SimulatedRaft.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A plain Raft with trial votes and snapshots, whose leaders are slow to see that they are deposed.
 */
final class RaftGroup implements Consensus.Group {
  private static final long BEAT_MILLIS = 100;
  private static final long ELECTION_MILLIS = 300;
  private static final long ANSWER_MILLIS = 400;
  private static final int ENTRIES_PER_MESSAGE = 8;

  /** With a snapshot, the entries follow that. */
  private record Append(
      String leader,
      long term,
      Snapshot snapshot,
      long previous,
      long previousTerm,
      List<Slot> slots,
      long committed) {}

  /** The index is how far the logs match, or else where the leader should try next. */
  private record Answer(long term, boolean agreed, long index) {}

  private static final class Follower {
    long sent;
    long matched;
    long heardMillis;
    boolean busy;
  }

  private final SimulatedRaft member;
  private final Simulator simulator;
  private final SimulatedRaft.Disk disk;
  private final LogStateMachine machine;
  private final long life;
  private final long suspectTerm;
  private final Map<String, Follower> followers = new TreeMap<>();
  private final Map<Long, CompletableFuture<Boolean>> proposed = new TreeMap<>();
  private String leader = "";
  private long committed;
  private long firstOfTerm;
  private long electionMillis;
  private boolean trusted;
  private boolean failed;
  private boolean closed;

  RaftGroup(SimulatedRaft member, LogStateMachine machine, long suspectTerm) {
    this.member = member;
    this.machine = machine;
    this.suspectTerm = suspectTerm;
    simulator = member.world.simulator();
    disk = member.disk;
    life = simulator.random.nextLong();
    learn(suspectTerm);
    if (disk.snapshot.index() > 0) {
      restore();
    }
    member.host.afterMicros(simulator.random.nextLong(1_000 * BEAT_MILLIS), this::beat);
  }

  private boolean isLeader() {
    return !followers.isEmpty();
  }

  private boolean isOver() {
    return closed || failed;
  }

  private void beat() {
    if (isOver()) {
      return;
    }
    member.host.afterMicros(1_000 * BEAT_MILLIS, this::beat);
    if (isLeader()) {
      if (simulator.nowMillis() - ofMajority(follower -> follower.heardMillis)
          > member.world.deposedMillis()) {
        stepDown();
      }
      followers.forEach(this::send);
    } else if (simulator.nowMillis() >= electionMillis) {
      stepDown();
      long term = disk.term;
      canvass(
          term + 1,
          true,
          () -> {
            learn(term + 1);
            disk.vote = member.host.self();
            canvass(term + 1, false, this::lead);
          });
    }
  }

  /** The most that a majority has, if the leader has all. */
  private long ofMajority(ToLongFunction<Follower> measure) {
    return followers.values().stream().mapToLong(measure).sorted().toArray()[followers.size() / 2];
  }

  private void canvass(long term, boolean trial, Runnable onWin) {
    long before = disk.term;
    long lastIndex = disk.lastIndex();
    long lastTerm = disk.termAt(lastIndex);
    AtomicInteger missing = new AtomicInteger((member.others.size() + 1) / 2);
    for (String other : trusted ? member.others : List.<String>of()) {
      ask(
              other,
              LedgerRequest.RAFT_VOTE,
              peer -> peer.vote(member.host.self(), term, trial, lastTerm, lastIndex))
          .thenAccept(
              answer -> {
                if (answer.agreed
                    && disk.term == before
                    && leader.isEmpty()
                    && missing.decrementAndGet() == 0) {
                  onWin.run();
                }
              });
    }
  }

  private Answer vote(String candidate, long term, boolean trial, long lastTerm, long lastIndex) {
    long ownTerm = disk.termAt(disk.lastIndex());
    boolean fit =
        trusted
            && term > suspectTerm
            && (lastTerm > ownTerm || (lastTerm == ownTerm && lastIndex >= disk.lastIndex()));
    if (trial) {
      return new Answer(disk.term, fit && leader.isEmpty(), 0);
    }
    learn(term);
    boolean granted = fit && term == disk.term && disk.vote.isEmpty();
    disk.vote = granted ? candidate : disk.vote;
    return new Answer(disk.term, granted, 0);
  }

  private CompletableFuture<Answer> ask(
      String other, LedgerRequest kind, Function<RaftGroup, Answer> question) {
    MemberIdentity sent = machine.guard().own();
    return member
        .host
        .call(
            other,
            kind,
            ANSWER_MILLIS,
            target -> {
              RaftGroup peer = member.world.members().get(target).group;
              if (peer == null || peer.isOver() || peer.disk.era != disk.era) {
                return CompletableFuture.<Map.Entry<Answer, MemberIdentity>>completedFuture(null);
              }
              peer.machine.guard().admit(sent);
              return CompletableFuture.completedFuture(
                  Map.entry(question.apply(peer), peer.machine.guard().own()));
            })
        .thenApply(
            reply -> {
              if (reply == null) {
                return null;
              }
              machine.guard().admitReply(sent, reply.getValue());
              return reply.getKey();
            })
        .handle(
            (answer, _) -> {
              if (answer == null || isOver()) {
                return new Answer(0, false, 0);
              }
              learn(answer.term);
              return answer;
            });
  }

  private void learn(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.vote = "";
      stepDown();
    }
  }

  private void stepDown() {
    leader = "";
    electionMillis =
        simulator.nowMillis() + simulator.random.nextLong(ELECTION_MILLIS, 2 * ELECTION_MILLIS);
    followers.clear();
    proposed.values().forEach(result -> result.completeExceptionally(notLeading()));
    proposed.clear();
  }

  private static HindsightException notLeading() {
    return new HindsightException(ErrorCode.NOT_READY, "it does not lead");
  }

  private void lead() {
    leader = member.host.self();
    for (String other : member.others) {
      Follower follower = new Follower();
      follower.sent = disk.lastIndex();
      follower.heardMillis = simulator.nowMillis();
      followers.put(other, follower);
    }
    firstOfTerm = add(null);
  }

  private long add(Proposal proposal) {
    disk.slots.add(new Slot(disk.term, proposal));
    followers.forEach(this::send);
    return disk.lastIndex();
  }

  private void send(String name, Follower follower) {
    if (follower.busy) {
      return;
    }
    follower.busy = true;
    long previous = Math.max(follower.sent, disk.snapshot.index());
    Append append =
        new Append(
            leader,
            disk.term,
            follower.sent < previous ? disk.snapshot : null,
            previous,
            disk.termAt(previous),
            disk.after(previous).stream().limit(ENTRIES_PER_MESSAGE).toList(),
            committed);
    ask(name, LedgerRequest.RAFT_APPEND, peer -> peer.append(append))
        .thenAccept(
            answer -> {
              follower.busy = false;
              if (followers.get(name) == follower && answer.term == disk.term) {
                follower.heardMillis = simulator.nowMillis();
                follower.sent = answer.index;
                follower.matched = answer.agreed ? answer.index : 0;
                long held = ofMajority(each -> each.matched);
                commit(held >= firstOfTerm ? held : 0);
                if (follower.sent < disk.lastIndex()) {
                  send(name, follower);
                }
              }
            });
  }

  private Answer append(Append append) {
    if (append.term < disk.term) {
      return new Answer(disk.term, false, 0);
    }
    learn(append.term);
    stepDown();
    leader = append.leader;
    boolean matches =
        append.previous <= committed
            || (append.previous <= disk.lastIndex()
                && disk.termAt(append.previous) == append.previousTerm);
    if (!matches) {
      if (append.snapshot == null) {
        return new Answer(disk.term, false, committed);
      }
      disk.slots.clear();
      disk.snapshot = append.snapshot;
      restore();
    }
    long index = append.previous;
    for (Slot slot : append.slots) {
      if (++index > committed && (index > disk.lastIndex() || disk.termAt(index) != slot.term())) {
        disk.after(index - 1).clear();
        disk.slots.add(slot);
      }
    }
    commit(Math.min(index, append.committed));
    return new Answer(disk.term, true, index);
  }

  private void restore() {
    committed = disk.snapshot.index();
    machine.restore(disk.snapshot.image());
  }

  private void commit(long index) {
    while (committed < index) {
      Slot slot = disk.after(committed++).getFirst();
      if (slot.proposal() != null) {
        machine.commit(slot.term(), slot.proposal());
        member.world.observer().committed(slot.proposal(), machine);
        Optional.ofNullable(proposed.remove(committed)).ifPresent(result -> result.complete(true));
      }
      if (simulator.random.nextInt(member.world.entriesPerSnapshot()) == 0) {
        disk.slots.subList(0, (int) (committed - disk.snapshot.index())).clear();
        disk.snapshot = new Snapshot(committed, slot.term(), machine.image());
      }
    }
  }

  void fail() {
    failed = true;
    stepDown();
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public long life() {
    return life;
  }

  @Override
  public long term() {
    return disk.term;
  }

  @Override
  public String leader() {
    return leader;
  }

  @Override
  public boolean leads() {
    return isLeader() && committed >= firstOfTerm;
  }

  @Override
  public Consensus.Condition condition() {
    if (!failed) {
      return Consensus.Condition.SOUND;
    }
    return member.isWritable() ? Consensus.Condition.STOPPED : Consensus.Condition.FAILED;
  }

  @Override
  public CompletableFuture<?> propose(Proposal proposal) {
    if (!leads()) {
      return CompletableFuture.failedFuture(notLeading());
    }
    return proposed.computeIfAbsent(add(proposal), _ -> new CompletableFuture<>());
  }

  @Override
  public void trust() {
    trusted = true;
  }

  @Override
  public CompletableFuture<byte[]> handle(LedgerRequest kind, Decoder in) {
    throw new UnsupportedOperationException("groups call each other directly");
  }

  @Override
  public CompletableFuture<?> close() {
    closed = true;
    stepDown();
    return CompletableFuture.runAsync(() -> {}, member.diskThread);
  }
}
