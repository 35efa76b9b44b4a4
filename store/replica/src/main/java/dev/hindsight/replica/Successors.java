package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks whether the nodes that have taken a shard over really hold it. The ledger knows only what
 * they once said.
 */
record Successors(Network network, Catalog catalog) {
  private static final long PROBE_MILLIS = 2_000;

  /** Whether a majority of the voters of the shard, or of each of its parts, serves. It blocks. */
  boolean hold(Shard shard) {
    if (shard.retired()) {
      return catalog.layout().shards().stream()
          .filter(part -> part.parent() == shard.id())
          .allMatch(this::hold);
    }
    byte[] probe = new ReplicaRequest.Probe().encode(shard.id());
    List<CompletableFuture<Boolean>> serving =
        shard.voters().stream()
            .map(
                voter ->
                    network
                        .call(voter, Service.REPLICA, probe, PROBE_MILLIS)
                        .handle((reply, failure) -> failure == null && hasAllOfThisHistory(reply)))
            .toList();
    return serving.stream().filter(Fiber::await).count() >= shard.majority();
  }

  private boolean hasAllOfThisHistory(byte[] reply) {
    Decoder in = new Decoder(reply);
    in.number();
    in.bool();
    return in.number() == catalog.history().name() && !in.bool();
  }
}
