package dev.hindsight.ledger.keeper;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.wire.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Commits that a keeper passes on to replicas whose nodes are not sent the log. So the leader's
 * work grows with the number of stores, and not with that of machines.
 *
 * @param routes by shard
 */
public record Fanout(Delivery commits, Map<Integer, Route> routes) {
  /** The longest that a keeper waits for the voters that are needed. */
  public static final long PATIENCE_MILLIS = 1_000;

  /**
   * The way of one shard's commits.
   *
   * @param nodes where the shard's commits go
   * @param needed the keeper answers once so many of the {@code voters} have synced them
   */
  public record Route(List<String> nodes, List<String> voters, int needed) {}

  /** Gives, by shard, the nodes that have synced its commits. */
  CompletableFuture<Map<Integer, List<String>>> run(Network network) {
    Map<String, Delivery> byNode = new TreeMap<>();
    for (Delivery.Item item : commits.items()) {
      for (String node : requireNonNull(routes.get(item.shard())).nodes) {
        byNode
            .computeIfAbsent(
                node, _ -> new Delivery(commits.history(), commits.way(), new ArrayList<>()))
            .items()
            .add(item);
      }
    }
    Tally tally = new Tally(routes);
    CompletableFuture.allOf(
            byNode.entrySet().stream()
                .map(
                    each ->
                        LogOwner.keeper(each.getKey())
                            .call(
                                network,
                                each.getValue().encode(LedgerRequest.DELIVER.begin()),
                                PATIENCE_MILLIS,
                                Decoder::ints)
                            .thenAccept(shards -> tally.add(each.getKey(), shards)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> tally.end());
    return tally.result;
  }

  private static final class Tally {
    final CompletableFuture<Map<Integer, List<String>>> result = new CompletableFuture<>();
    private final Map<Integer, List<String>> synced = new HashMap<>();
    private final Map<Integer, Route> routes;

    Tally(Map<Integer, Route> routes) {
      this.routes = routes;
    }

    synchronized void add(String node, int[] shards) {
      if (result.isDone()) {
        return;
      }
      Arrays.stream(shards)
          .forEach(shard -> synced.computeIfAbsent(shard, _ -> new ArrayList<>()).add(node));
      if (routes.entrySet().stream()
          .allMatch(
              each ->
                  synced.getOrDefault(each.getKey(), List.of()).stream()
                          .filter(each.getValue().voters::contains)
                          .count()
                      >= each.getValue().needed)) {
        end();
      }
    }

    synchronized void end() {
      result.complete(synced);
    }
  }

  public Encoder encode() {
    return ById.encode(
        commits.encode(LedgerRequest.PASS_ON.begin()),
        routes,
        (out, route) ->
            out.list(route.nodes, Encoder::string)
                .list(route.voters, Encoder::string)
                .number(route.needed));
  }

  static Fanout decode(Decoder in) {
    return new Fanout(
        Delivery.decode(in),
        ById.decode(
            in, _ -> new Route(in.list(Decoder::string), in.list(Decoder::string), in.natural())));
  }

  static byte[] encodeAnswer(Map<Integer, List<String>> synced) {
    return ById.encode(new Encoder(), synced, (out, nodes) -> out.list(nodes, Encoder::string))
        .toBytes();
  }

  public static Map<Integer, List<String>> decodeAnswer(Decoder in) {
    return ById.decode(in, _ -> in.list(Decoder::string));
  }
}
