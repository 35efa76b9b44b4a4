package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;
import java.util.function.Predicate;

/**
 * Asks whether the nodes that have taken a shard over really hold it, with its retained changes and
 * kept states. The ledger knows only what they once said. Methods block.
 */
public record Successors(Network network, Catalog catalog) {
  private static final long HAND_OVER_MILLIS = 10_000;

  /** Whether a majority of the voters of the shard, or of each of its parts, serves. */
  boolean hold(Shard shard) {
    return majoritiesSay(shard, new ReplicaRequest.Probe(), this::hasAllOfThisHistory);
  }

  /**
   * Whether those majorities also have all the history in this folder. They fetch what they lack.
   */
  boolean takeOver(Shard shard) {
    return majoritiesSay(
        shard,
        new ReplicaRequest.OfferHistory(
            catalog.timeline().name(), network.self(), shard.id(), catalog.layout().epoch()),
        reply -> new Decoder(reply).bool());
  }

  /**
   * Whether a node that holds no more shards can go, without taking the last copy of some history
   * along. If it does not say, every shard needs a voter that awaits no history from anybody.
   */
  public boolean canSpare(String node) {
    byte[] request = new ReplicaRequest.HandOver().encode(0);
    byte[] reply =
        Fiber.await(
            network
                .call(node, Service.REPLICA, request, HAND_OVER_MILLIS)
                .exceptionally(_ -> new byte[0]));
    if (reply.length > 0) {
      return new Decoder(reply).bool();
    }
    return catalog.layout().shards().stream()
        .filter(shard -> !shard.retired())
        .map(shard -> ask(shard, new ReplicaRequest.Probe()))
        .allMatch(
            replies -> replies.isEmpty() || replies.stream().anyMatch(this::hasAllOfThisHistory));
  }

  private boolean majoritiesSay(Shard shard, ReplicaRequest request, Predicate<byte[]> yes) {
    if (shard.retired()) {
      return catalog.layout().shards().stream()
          .filter(part -> part.parent() == shard.id())
          .allMatch(part -> majoritiesSay(part, request, yes));
    }
    return ask(shard, request).stream().filter(yes).count() >= shard.majority();
  }

  private List<byte[]> ask(Shard shard, ReplicaRequest request) {
    return new PeerFiles(network).askAll(shard.voters(), shard.id(), request);
  }

  private boolean hasAllOfThisHistory(byte[] reply) {
    Decoder in = new Decoder(reply);
    in.number();
    in.bool();
    return in.number() == catalog.timeline().name() && !in.bool();
  }
}
