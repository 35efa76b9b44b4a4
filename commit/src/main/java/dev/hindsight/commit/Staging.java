package dev.hindsight.commit;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.commit.SplitWrite.Part;
import dev.hindsight.commit.protocol.ReplicaRequest;
import dev.hindsight.commit.protocol.Timers;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The batches of one write id on their way to replicas, and what is said to those afterwards.
 *
 * <p>A sync is most of what a small write costs, so only a majority is asked at first. The other
 * voters are asked if one of those fails or is slow, and otherwise get the batch with the notice.
 */
final class Staging {

  private static final long ASK_AGAIN_MILLIS = 100;

  private enum Answer {
    SPARE,
    AWAITED,
    HOLDS,
    FAILED
  }

  /** One shard's voters. */
  private static final class Vote {
    final Part part;
    final byte[] request;
    final List<String> voters;
    final Answer[] answers;

    Vote(Part part, WriteId id, List<String> voters) {
      this.voters = voters;
      this.part = part;
      request = new ReplicaRequest.Stage(id, part.batch()).encode(part.shard().id());
      answers = new Answer[voters.size()];
      // Every voter should have prepared a load before it commits.
      int asked = part.batch().hasFiles() ? answers.length : part.shard().majority();
      Arrays.setAll(answers, voter -> voter < asked ? Answer.AWAITED : Answer.SPARE);
    }

    int count(Answer wanted) {
      int count = 0;
      for (Answer answer : answers) {
        count += answer == wanted ? 1 : 0;
      }
      return count;
    }
  }

  private final Network network;
  private final Timers timers;
  private final Laggards laggards;
  private final Layout layout;
  private final WriteId id;
  private final long deadlineMillis;
  private final long answerMillis;
  private final long beganMillis;
  private final List<Vote> votes = new ArrayList<>();
  private final List<Holder> holders = new ArrayList<>();
  private final CompletableFuture<List<Holder>> staged = new CompletableFuture<>();
  private int shardsShort;

  Staging(
      Network network,
      Timers timers,
      Laggards laggards,
      SplitWrite write,
      WriteId id,
      long deadlineMillis,
      long answerMillis) {
    this.answerMillis = answerMillis;
    this.network = network;
    this.timers = timers;
    this.laggards = laggards;
    this.layout = write.layout();
    this.id = id;
    this.deadlineMillis = deadlineMillis;
    beganMillis = timers.nowMillis();
    write.parts().forEach(part -> votes.add(new Vote(part, id, laggards.order(part.shard()))));
    shardsShort = votes.size();
  }

  /** The mask of the stores that the write touches. */
  long stores() {
    long stores = 0;
    for (Vote vote : votes) {
      stores |= 1L << vote.part.shard().store();
    }
    return stores;
  }

  /** Completes once a majority of every shard holds its batch, or fails once one cannot. */
  CompletableFuture<List<Holder>> start() {
    if (votes.isEmpty()) {
      staged.complete(List.of());
    }
    for (Vote vote : votes) {
      voters(vote, Answer.AWAITED).forEach(voter -> ask(vote, voter));
    }
    timers.after(laggards.patienceMillis(), () -> votes.forEach(this::askSpares));
    return staged;
  }

  private synchronized List<Integer> voters(Vote vote, Answer answer) {
    return IntStream.range(0, vote.answers.length)
        .filter(voter -> vote.answers[voter] == answer)
        .boxed()
        .toList();
  }

  private void askSpares(Vote vote) {
    List<Integer> spares;
    synchronized (this) {
      if (staged.isDone() || vote.count(Answer.HOLDS) >= vote.part.shard().majority()) {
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
        .call(node, Service.REPLICA, vote.request, answerMillis)
        .thenApply(reply -> new Holder(vote.part.shard().id(), node, new Decoder(reply).number()))
        .whenComplete(
            (holder, failure) -> {
              if (failure == null) {
                held(vote, voter, holder);
              } else {
                failed(vote, voter, HindsightException.of(failure));
              }
            });
  }

  private void held(Vote vote, int voter, Holder holder) {
    List<Holder> all;
    synchronized (this) {
      vote.answers[voter] = Answer.HOLDS;
      holders.add(holder);
      if (vote.count(Answer.HOLDS) != vote.part.shard().majority() || --shardsShort > 0) {
        return;
      }
      all = List.copyOf(holders);
    }
    laggards.staged(timers.nowMillis() - beganMillis);
    votes.forEach(this::noteLaggards);
    staged.complete(all);
  }

  /** Only voters that a spare has overtaken: when all are slow, another would do no better. */
  private synchronized void noteLaggards(Vote vote) {
    for (int voter = 0; voter < vote.part.shard().majority(); voter++) {
      if (vote.answers[voter] != Answer.HOLDS && !vote.part.batch().hasFiles()) {
        laggards.note(vote.voters.get(voter));
      }
    }
  }

  private void failed(Vote vote, int voter, HindsightException cause) {
    Shard shard = vote.part.shard();
    boolean hopeless;
    synchronized (this) {
      vote.answers[voter] = Answer.FAILED;

      hopeless = vote.answers.length - vote.count(Answer.FAILED) < shard.majority();
    }
    if (hopeless) {
      staged.completeExceptionally(noMajority(layout, shard, cause));
    } else if (!staged.isDone()) {
      askSpares(vote);
      // The voter that is still awaited may be paused, while this one is only restarting.
      timers.after(ASK_AGAIN_MILLIS, () -> askAgain(vote, voter));
    }
  }

  private void askAgain(Vote vote, int voter) {
    synchronized (this) {
      if (staged.isDone() || timers.nowMillis() >= deadlineMillis) {
        return;
      }
      vote.answers[voter] = Answer.AWAITED;
    }
    ask(vote, voter);
  }

  static HindsightException noMajority(Layout layout, Shard shard, HindsightException cause) {
    return new HindsightException(
        cause.code() == ErrorCode.OVERLOADED ? ErrorCode.OVERLOADED : ErrorCode.STORE_UNREACHABLE,
        "store %s is unreachable: fewer than %d of the %d replicas of shard %d took the write (%s)"
            .formatted(
                layout.store(shard.store()).name(),
                shard.majority(),
                shard.voters().size(),
                shard.id(),
                cause.getMessage()));
  }

  /** Tells every replica of the commit, with the batch for those that may lack it. */
  void announce(Outcome.Committed commit) {
    // With no links to pass on, replicas hear of the commit from the ledger.
    for (int i = 0; i < commit.previous().size(); i++) {
      Vote vote = votes.get(i);
      Shard shard = vote.part.shard();
      Link link = new Link(commit.version(), commit.previous().get(i), id);
      byte[] bare = new ReplicaRequest.Notice(link, null).encode(shard.id());
      byte[] whole = new ReplicaRequest.Notice(link, vote.part.batch()).encode(shard.id());
      for (int voter = 0; voter < vote.answers.length; voter++) {
        network.tell(vote.voters.get(voter), Service.REPLICA, mayLack(vote, voter) ? whole : bare);
      }
      shard.followers().forEach(follower -> network.tell(follower.node(), Service.REPLICA, whole));
    }
  }

  private synchronized boolean mayLack(Vote vote, int voter) {
    return vote.answers[voter] == Answer.FAILED || vote.answers[voter] == Answer.SPARE;
  }

  /** Frees the batches. Only for an id that is certain never to commit. */
  void discard() {
    for (Vote vote : votes) {
      byte[] request = new ReplicaRequest.Discard(id).encode(vote.part.shard().id());
      vote.part.shard().voters().forEach(node -> network.tell(node, Service.REPLICA, request));
    }
  }
}
