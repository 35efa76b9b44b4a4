package dev.hindsight.replica;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.concurrent.CompletableFuture;

/**
 * One simulated process's way to the replicas.
 *
 * @param longestMillis no call waits longer
 * @param blocks whether time passes until a call has ended, as for an operator's command
 */
record SimulatedNetwork(
    Simulator simulator, Simulator.Host host, long longestMillis, boolean blocks, Replicas replicas)
    implements Network {

  /** What becomes of a request that has arrived. */
  interface Replicas {
    CompletableFuture<byte[]> handle(String node, int shard, ReplicaRequest request);
  }

  @Override
  public String self() {
    return host.name;
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] message, long timeoutMillis) {
    Decoder in = new Decoder(message);
    int shard = in.natural();
    ReplicaRequest request = ReplicaRequest.decode(in);
    CompletableFuture<byte[]> reply =
        simulator.call(
            host,
            node,
            request,
            Math.min(timeoutMillis, longestMillis),
            ErrorCode.NODE_UNREACHABLE,
            () -> replicas.handle(node, shard, request));
    while (blocks && !reply.isDone()) {
      simulator.run(1);
    }
    return reply;
  }
}
