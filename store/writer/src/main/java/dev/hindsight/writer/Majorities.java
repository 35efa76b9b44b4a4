package dev.hindsight.writer;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Clock;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One request to the voters of each of some shards, until a majority of each has done it.
 *
 * <p>Some voters may be left as spares, which are asked only if another fails or is slow.
 */
final class Majorities {
  private static final long ASK_AGAIN_MILLIS = 100;

  private enum Answer {
    SPARE,
    AWAITED,
    DONE,
    /** It has failed, but is up. See {@link ReplicaWait#isLate}. */
    LATE,
    FAILED
  }

  /** A shard has no majority yet, though enough of its voters are up. */
  static final class Late extends HindsightException {
    private Late(HindsightException lack) {
      super(lack.code(), lack.getMessage());
    }
  }

  /**
   * One shard's voters, in the order in which they are asked. Each replies with its incarnation.
   */
  static final class Vote {
    final Shard shard;
    final List<String> voters;
    private final byte[] request;
    private final Answer[] answers;

    Vote(Shard shard, List<String> voters, int askedFirst, ReplicaRequest request) {
      this.shard = shard;
      this.voters = voters;
      this.request = request.encode(shard.id());
      answers = new Answer[voters.size()];
      Arrays.setAll(answers, voter -> voter < askedFirst ? Answer.AWAITED : Answer.SPARE);
    }

    /** Asks a majority to apply and sync a commit. */
    static Vote toConfirm(Shard shard, SlowVoters slowVoters, ReplicaRequest.Confirm request) {
      return new Vote(shard, slowVoters.order(shard), shard.majority(), request);
    }

    private int count(Answer wanted) {
      int count = 0;
      for (Answer answer : answers) {
        count += answer == wanted ? 1 : 0;
      }
      return count;
    }
  }

  /**
   * @param deadlineMillis after it, a voter that has failed is not asked again
   * @param lateMillis until then, one that is only late is asked again nevertheless
   * @param answerMillis how long a voter that is alive may take
   */
  record Limits(long deadlineMillis, long lateMillis, long answerMillis) {
    boolean allowAnotherTry(long nowMillis, boolean late) {
      return nowMillis < deadlineMillis || (late && nowMillis < lateMillis);
    }
  }

  private final Network network;
  private final Clock timers;
  private final Layout layout;
  private final List<Vote> votes;
  private final Limits limits;
  private final List<Holder> holders = new ArrayList<>();
  private final CompletableFuture<List<Holder>> reached = new CompletableFuture<>();
  private int shardsShort;

  Majorities(Network network, Clock timers, Layout layout, List<Vote> votes, Limits limits) {
    this.network = network;
    this.timers = timers;
    this.layout = layout;
    this.votes = votes;
    this.limits = limits;
    shardsShort = votes.size();
  }

  /** Completes once a majority of every shard has answered, or fails once one cannot. */
  CompletableFuture<List<Holder>> start() {
    if (votes.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    for (Vote vote : votes) {
      voters(vote, Answer.AWAITED).forEach(voter -> ask(vote, voter));
    }
    return reached;
  }

  /** Completes once a majority of every shard has answered, and asks the spares after a time. */
  CompletableFuture<List<Holder>> start(long spareMillis) {
    Runnable cancel = timers.afterMillis(spareMillis, () -> votes.forEach(this::askSpares));
    start().whenComplete((_, _) -> cancel.run());
    return reached;
  }

  /** The voters that a spare has overtaken. When all are slow, another would do no better. */
  synchronized List<String> overtaken() {
    List<String> late = new ArrayList<>();
    for (Vote vote : votes) {
      for (int voter = 0; voter < vote.shard.majority(); voter++) {
        if (vote.answers[voter] != Answer.DONE) {
          late.add(vote.voters.get(voter));
        }
      }
    }
    return late;
  }

  private synchronized List<Integer> voters(Vote vote, Answer answer) {
    List<Integer> voters = new ArrayList<>(vote.answers.length);
    for (int voter = 0; voter < vote.answers.length; voter++) {
      if (vote.answers[voter] == answer) {
        voters.add(voter);
      }
    }
    return voters;
  }

  private void askSpares(Vote vote) {
    List<Integer> spares;
    synchronized (this) {
      if (reached.isDone() || vote.count(Answer.DONE) >= vote.shard.majority()) {
        return;
      }
      spares = voters(vote, Answer.SPARE);
      spares.forEach(voter -> vote.answers[voter] = Answer.AWAITED);
    }
    spares.forEach(voter -> ask(vote, voter));
  }

  private void ask(Vote vote, int voter) {
    String node = vote.voters.get(voter);
    network
        .call(node, Service.REPLICA, vote.request, limits.answerMillis)
        .thenApply(reply -> new Holder(vote.shard.id(), node, new Decoder(reply).number()))
        .whenComplete(
            (holder, failure) -> {
              if (failure == null) {
                done(vote, voter, holder);
              } else {
                failed(vote, voter, HindsightException.of(failure));
              }
            });
  }

  private void done(Vote vote, int voter, Holder holder) {
    List<Holder> all;
    synchronized (this) {
      vote.answers[voter] = Answer.DONE;
      holders.add(holder);
      if (vote.count(Answer.DONE) != vote.shard.majority() || --shardsShort > 0) {
        return;
      }
      all = List.copyOf(holders);
    }
    reached.complete(all);
  }

  private void failed(Vote vote, int voter, HindsightException cause) {
    int up;
    int late;
    synchronized (this) {
      vote.answers[voter] = ReplicaWait.isLate(cause) ? Answer.LATE : Answer.FAILED;
      up = vote.answers.length - vote.count(Answer.FAILED);
      late = vote.count(Answer.LATE);
    }
    if (up - late < vote.shard.majority()) {
      HindsightException lack = noMajority(layout, vote.shard, cause);
      reached.completeExceptionally(up < vote.shard.majority() ? lack : new Late(lack));
    } else if (!reached.isDone()) {
      askSpares(vote);
      // The voter that is still awaited may be paused, while this one is only restarting.
      timers.afterMillis(ASK_AGAIN_MILLIS, () -> askAgain(vote, voter));
    }
  }

  private void askAgain(Vote vote, int voter) {
    synchronized (this) {
      if (reached.isDone()
          || !limits.allowAnotherTry(timers.nowMillis(), vote.answers[voter] == Answer.LATE)) {
        return;
      }
      vote.answers[voter] = Answer.AWAITED;
    }
    ask(vote, voter);
  }

  static HindsightException noMajority(Layout layout, Shard shard, HindsightException cause) {
    return new HindsightException(
        cause.code() == ErrorCode.OVERLOADED ? ErrorCode.OVERLOADED : ErrorCode.STORE_UNREACHABLE,
        "store %s is unreachable: fewer than %d of the %d replicas of shard %s took the write (%s)"
            .formatted(
                layout.store(shard.store()).name(),
                shard.majority(),
                shard.voters().size(),
                layout.nameOf(shard),
                cause.getMessage()));
  }
}
