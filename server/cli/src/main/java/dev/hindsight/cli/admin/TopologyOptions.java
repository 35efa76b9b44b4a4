package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Mirror;
import dev.hindsight.node.config.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code up} and {@code init} shape a new cluster. */
final class TopologyOptions {
  static final List<String> NAMES =
      List.of(
          "--stores",
          "--shards",
          "--shards-of",
          "--replicas",
          "--gateways",
          "--ledgers",
          "--planners",
          "--relays",
          "--cells",
          "--mirror");

  @Option(
      names = "--stores",
      split = ",",
      paramLabel = "NAME",
      description = "The stores. The first takes triples that name no graph. Default: main.")
  List<String> stores = List.of("main");

  @Option(names = "--shards", paramLabel = "N", description = "Shards in each store. Default: 1.")
  int shards = 1;

  @Option(
      names = "--shards-of",
      paramLabel = "STORE=N",
      description = "Gives one store another number of shards. Repeatable.")
  Map<String, Integer> shardsByStore = new HashMap<>();

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each shard. Default: 3.")
  int replicas = 3;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Gateways. Default: 2 on one machine; on several, nearly all of them.")
  @Nullable Integer gateways;

  @Option(names = "--ledgers", paramLabel = "N", description = "Ledger members: 1, 3 or 5.")
  @Nullable Integer ledgers;

  @Option(names = "--planners", paramLabel = "N", description = "Planners. Default: 3.")
  @Nullable Integer planners;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description =
          "Nodes that read the ledger for gateways. Default: from 32 gateways, one for every 7; past 56, the square root of their number.")
  @Nullable Integer relays;

  /**
   * Saves about a tenth of the packets of queries that ask stores, and gives each busy shard a
   * replica in every cell. It is off because each write then goes to every cell, and a query on a
   * serving copy asks no store. Turn it on in a large cluster without serving copies. See
   * journal/scale.md.
   */
  @Option(
      names = "--cells",
      paramLabel = "N",
      description = "Divides gateways and replica nodes into groups that each hold all the data.")
  int cells;

  /**
   * Keeps a store readable while its own replicas are down. It is off because it costs that store's
   * disk and writes again, and speeds up no query. Turn it on for a store that must outlast its
   * nodes and that no serving copy holds. See journal/source-selection.md.
   */
  @Option(
      names = "--mirror",
      paramLabel = "STORE=OTHER",
      description = "Has OTHER's nodes keep read-only replicas of STORE. Repeatable.")
  List<String> mirrors = List.of();

  Topology topology() {
    return new Topology(
        stores,
        shards,
        shardsByStore,
        replicas,
        gateways,
        ledgers,
        planners,
        relays,
        cells,
        mirrors.stream().map(Mirror::parse).toList());
  }
}
