package dev.hindsight.node;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A node's answer on {@link Service#NODE}.
 *
 * @param waitingFor why it is not ready, or the empty string
 * @param life random, and new at each start
 * @param readyShards the shards of which its replica has caught up
 * @param reads how often queries have opened each shard in this life
 * @param ageNanos how long this life has been
 * @param certificateEndSecond since 1970, for the one that ends first; 0 if it has none
 * @param historyPercent see {@link dev.hindsight.replica.history.HistoryFill}. It is 0 below level
 *     3, and 0 is not sent
 */
public record NodeReport(
    NodeState state,
    String waitingFor,
    long life,
    List<Integer> readyShards,
    long cpuNanos,
    Map<Integer, Long> reads,
    long ageNanos,
    long diskFreeBytes,
    long diskBytes,
    long certificateEndSecond,
    int historyPercent) {
  public static final NodeReport UNREACHABLE =
      new NodeReport(NodeState.UNREACHABLE, "", 0, List.of(), 0, Map.of(), 0, 0, 0, 0, 0);

  /** Stands for a node that runs, and refuses this release because they have no level in common. */
  public static final NodeReport OF_DISTANT_RELEASE =
      new NodeReport(
          NodeState.UNREACHABLE,
          "its release has no level in common with this one",
          0,
          List.of(),
          0,
          Map.of(),
          0,
          0,
          0,
          0,
          0);

  /** Whether all its other roles are ready. Only a gateway's wait is listed after a replica's. */
  public boolean awaitsOnlyShards() {
    return waitingFor.startsWith(Node.REPLICA_WAIT) && !waitingFor.contains(Node.GATEWAY_WAIT);
  }

  public byte[] encode() {
    Encoder report =
        new Encoder()
            .string(state.name())
            .string(waitingFor)
            .fixed(life)
            .list(readyShards, (out, shard) -> out.number(shard))
            .number(cpuNanos)
            .list(
                reads.entrySet(),
                (out, entry) -> out.number(entry.getKey()).number(entry.getValue()))
            .number(ageNanos)
            .number(diskFreeBytes)
            .number(diskBytes)
            .number(certificateEndSecond);
    return (historyPercent == 0 ? report : report.number(historyPercent)).toBytes();
  }

  /** Asks a node. It does not fail. */
  public static CompletableFuture<NodeReport> ask(
      Network network, String node, long timeoutMillis) {
    return network
        .call(node, Service.NODE, NodeControl.Request.REPORT.encode(), timeoutMillis)
        .thenApply(NodeReport::decode)
        .exceptionally(
            failure -> sharesNoLevel(network, failure) ? OF_DISTANT_RELEASE : UNREACHABLE);
  }

  /** Every release since 0.4.0 ends such a refusal with the caller's name and levels. */
  private static boolean sharesNoLevel(Network network, Throwable failure) {
    return String.valueOf(failure.getMessage())
        .endsWith(", and %s has %s".formatted(network.self(), Release.OWN.levels()));
  }

  private static NodeReport decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return new NodeReport(
        NodeState.valueOf(in.string()),
        in.string(),
        in.fixed(),
        in.list(Decoder::natural),
        in.number(),
        in.list(_ -> Map.entry(in.natural(), in.number())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.hasMore() ? in.natural() : 0);
  }
}
