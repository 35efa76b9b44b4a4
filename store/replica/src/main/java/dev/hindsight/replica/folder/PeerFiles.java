package dev.hindsight.replica.folder;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Blocking requests to other replicas, for moving files. */
public final class PeerFiles {
  private static final long ANSWER_MILLIS = 30_000;
  private static final long SOON_MILLIS = 2_000;

  private final Network network;
  private volatile boolean stopped;

  public PeerFiles(Network network) {
    this.network = network;
  }

  public boolean isSelf(String node) {
    return node.equals(network.self());
  }

  public byte[] ask(String node, int shard, ReplicaRequest request) {
    return ask(node, shard, request, ANSWER_MILLIS);
  }

  /** Asks a node that may well be down. */
  public byte[] askBriefly(String node, int shard, ReplicaRequest request) {
    return ask(node, shard, request, SOON_MILLIS);
  }

  private byte[] ask(String node, int shard, ReplicaRequest request, long millis) {
    requireRunning();
    return Fiber.await(network.call(node, Service.REPLICA, request.encode(shard), millis));
  }

  /** The answers of those that give one soon. */
  public List<byte[]> askAll(List<String> nodes, int shard, ReplicaRequest request) {
    return nodes.stream()
        .map(node -> network.call(node, Service.REPLICA, request.encode(shard), SOON_MILLIS))
        .toList()
        .stream()
        .flatMap(
            answer -> Fiber.await(answer.thenApply(Stream::of).exceptionally(_ -> Stream.of())))
        .toList();
  }

  /** Fills a new file from the answers to a request for each offset. The caller checks it. */
  public void download(
      String node, int shard, LongFunction<ReplicaRequest> chunkAt, long length, Path target)
      throws IOException {
    SegmentFile.download(offset -> ask(node, shard, chunkAt.apply(offset)), length, target);
  }

  /** The cluster's level, as far as this node knows. */
  public int level() {
    return network.level();
  }

  public void requireRunning() {
    if (stopped) {
      throw new HindsightException(ErrorCode.NOT_READY, "the replica is stopping");
    }
  }

  /** Makes running downloads fail at their next chunk. */
  public void stop() {
    stopped = true;
  }
}
