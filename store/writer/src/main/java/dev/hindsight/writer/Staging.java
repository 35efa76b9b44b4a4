package dev.hindsight.writer;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Clock;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Majorities.Vote;
import dev.hindsight.writer.SplitWrite.Part;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The batches of one write id on their way to all voters of their shards. */
final class Staging {
  private final Network network;
  private final long history;
  private final WriteId id;
  private final List<Vote> votes = new ArrayList<>();
  private final Majorities majorities;

  Staging(Network network, Clock timers, SplitWrite write, WriteId id, Majorities.Limits limits) {

    this.network = network;
    this.id = id;
    history = write.history();
    for (Part part : write.parts()) {
      List<String> voters = part.shard().voters();
      votes.add(
          new Vote(
              part.shard(),
              voters,
              voters.size(),
              new ReplicaRequest.Stage(history, id, part.batch())));
    }
    majorities = new Majorities(network, timers, write.layout(), votes, limits);
  }

  /** Completes once a majority of every shard holds its batch, or fails once one cannot. */
  CompletableFuture<List<Holder>> start() {
    return majorities.start();
  }

  /** Frees the batches. Only for an id that is certain never to commit. */
  void discard() {
    for (Vote vote : votes) {
      byte[] request = new ReplicaRequest.Discard(history, id).encode(vote.shard.id());
      vote.shard.voters().forEach(node -> network.tell(node, Service.REPLICA, request));
    }
  }
}
