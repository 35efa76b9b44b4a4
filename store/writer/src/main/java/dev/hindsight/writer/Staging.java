package dev.hindsight.writer;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Majorities.Answer;
import dev.hindsight.writer.Majorities.Vote;
import dev.hindsight.writer.SplitWrite.Part;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The batches of one write id on their way to replicas, and what is said to those afterwards. A
 * voter that was not asked to stage its batch gets it with the notice.
 */
final class Staging {
  private final Network network;
  private final Timers timers;
  private final Laggards laggards;
  private final WriteId id;
  private final List<Part> parts;
  private final List<Vote> votes = new ArrayList<>();
  private final Majorities majorities;

  Staging(
      Network network,
      Timers timers,
      Laggards laggards,
      SplitWrite write,
      WriteId id,
      Majorities.Limits limits) {
    this.network = network;
    this.timers = timers;
    this.laggards = laggards;
    this.id = id;
    parts = write.parts();
    for (Part part : parts) {
      Shard shard = part.shard();
      votes.add(
          new Vote(
              shard,
              laggards.order(shard),
              // Every voter should have prepared a load before it commits.
              part.batch().hasFiles() ? shard.voters().size() : shard.majority(),
              new ReplicaRequest.Stage(id, part.batch(), part.buildsOn(), limits.patient())));
    }
    majorities = new Majorities(network, timers, write.layout(), votes, limits);
  }

  /** Completes once a majority of every shard holds its batch, or fails once one cannot. */
  CompletableFuture<List<Holder>> start() {
    long beganMillis = timers.nowMillis();
    return majorities
        .start(laggards.patienceMillis())
        .thenApply(
            holders -> {
              laggards.staged(timers.nowMillis() - beganMillis);
              if (parts.stream().noneMatch(part -> part.batch().hasFiles())) {
                majorities.overtaken().forEach(laggards::note);
              }
              return holders;
            });
  }

  /** Tells every replica of the commit, with the batch for those that may lack it. */
  void announce(Outcome.Committed commit, long era) {
    // With no links to pass on, replicas hear of the commit from the ledger.
    for (int i = 0; i < commit.previous().size(); i++) {
      Vote vote = votes.get(i);
      Shard shard = vote.shard;
      Link link = new Link(commit.version(), commit.previous().get(i), id);
      byte[] bare = new ReplicaRequest.Notice(link, null, era).encode(shard.id());
      byte[] whole = new ReplicaRequest.Notice(link, parts.get(i).batch(), era).encode(shard.id());
      for (int voter = 0; voter < vote.voters.size(); voter++) {
        Answer answer = majorities.answer(vote, voter);
        boolean mayLack = answer == Answer.FAILED || answer == Answer.SPARE;
        network.tell(vote.voters.get(voter), Service.REPLICA, mayLack ? whole : bare);
      }
      shard.followers().forEach(follower -> network.tell(follower.node(), Service.REPLICA, whole));
    }
  }

  /** Frees the batches. Only for an id that is certain never to commit. */
  void discard() {
    for (Vote vote : votes) {
      byte[] request = new ReplicaRequest.Discard(id).encode(vote.shard.id());
      vote.shard.voters().forEach(node -> network.tell(node, Service.REPLICA, request));
    }
  }
}
