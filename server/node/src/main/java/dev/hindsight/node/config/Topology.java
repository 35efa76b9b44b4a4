package dev.hindsight.node.config;

import dev.hindsight.catalog.Mirror;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How many of everything a new cluster has. A null count is chosen to suit the nodes. */
public record Topology(
    List<String> stores,
    int shards,
    Map<String, Integer> shardsByStore,
    int replicas,
    @Nullable Integer gateways,
    @Nullable Integer ledgers,
    @Nullable Integer planners,
    @Nullable Integer relays,
    int cells,
    List<Mirror> mirrors) {

  public Topology {
    Usage.require(!stores.isEmpty(), "a cluster needs at least one store");
    Usage.require(shards >= 1 && shards <= 4096, "--shards must be from 1 to 4096");
    shardsByStore.forEach(
        (store, count) -> {
          Usage.require(
              stores.contains(store), "--shards-of names " + store + ", which --stores does not");
          Usage.require(count >= 1 && count <= 4096, "--shards-of must be from 1 to 4096");
        });
    Usage.require(replicas >= 1 && replicas <= 9, "--replicas must be from 1 to 9");
    Usage.require(
        gateways == null || (gateways >= 1 && gateways <= 1000),
        "--gateways must be from 1 to 1000");
    Usage.require(
        ledgers == null || List.of(1, 3, 5).contains(ledgers), "--ledgers must be 1, 3 or 5");
    Usage.require(
        planners == null || (planners >= 1 && planners <= 64), "--planners must be from 1 to 64");
    Usage.require(
        relays == null || (relays >= 0 && relays <= 128), "--relays must be from 0 to 128");
    Usage.require(cells == 0 || cells >= replicas, "--cells must be at least --replicas");
  }

  int shardsOf(String store) {
    return shardsByStore.getOrDefault(store, shards);
  }

  public static Topology of(List<String> stores, int shards, int replicas, int gateways) {
    return new Topology(
        stores, shards, Map.of(), replicas, gateways, null, null, null, 0, List.of());
  }
}
