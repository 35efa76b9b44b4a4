package dev.hindsight.node.sharding;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.replica.ShardSize;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * What a replica node says of its room.
 *
 * @param disk the same for nodes that share one
 * @param heldBytes all of its replicas' files, also those that will pass, or give way when room is
 *     short
 * @param keptBytes those of them that only rollbacks and the change stream need
 */
public record DiskReport(
    String zone,
    String disk,
    long freeBytes,
    long heldBytes,
    long keptBytes,
    long memoryBytes,
    Map<Integer, ShardSize> shards) {
  private static final long ANSWER_MILLIS = 5_000;

  /** Of those that answer, and are replica nodes. It blocks. */
  public static Map<String, DiskReport> ask(Network network, Collection<String> nodes) {
    Map<String, CompletableFuture<byte[]>> calls = new TreeMap<>();
    nodes.forEach(
        node -> calls.put(node, network.call(node, Service.DISK, new byte[0], ANSWER_MILLIS)));
    Map<String, DiskReport> reports = new TreeMap<>();
    calls.forEach(
        (node, call) -> {
          byte[] reply = Fiber.await(call.exceptionally(_ -> new byte[0]));
          if (reply.length > 0) {
            reports.put(node, decode(new Decoder(reply)));
          }
        });
    return reports;
  }

  byte[] encode() {
    return new Encoder()
        .string(zone)
        .string(disk)
        .number(freeBytes)
        .number(heldBytes)
        .number(keptBytes)
        .number(memoryBytes)
        .list(
            shards.values(),
            (out, size) ->
                out.number(size.shard())
                    .number(size.bytes())
                    .bool(size.serving())
                    .bool(size.inRange()))
        .toBytes();
  }

  private static DiskReport decode(Decoder in) {
    return new DiskReport(
        in.string(),
        in.string(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.list(_ -> new ShardSize(in.natural(), in.number(), in.bool(), in.bool())).stream()
            .collect(Collectors.toMap(ShardSize::shard, size -> size)));
  }
}
