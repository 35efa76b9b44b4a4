package dev.hindsight.node.sharding;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Where a replica may go without undoing what the cluster's first layout provided for.
 *
 * @param storesApart whether no process may hold two stores, as in the default local cluster
 */
record PlacementRules(List<List<String>> cells, boolean storesApart, Confinement confinement) {
  static PlacementRules of(ClusterConfig config) {
    Layout first = config.firstLayout();
    return new PlacementRules(
        config.cells(),
        !config.tls()
            && config.nodesWith(Role.REPLICA).stream()
                .allMatch(
                    node -> node.roles().size() == 1 && storesOn(first, node.name()).count() <= 1),
        new Confinement(config.settings().noCopy()));
  }

  PlacementRules asOf(Catalog catalog) {
    return new PlacementRules(cells, storesApart, confinement.asOf(catalog));
  }

  /** A mirror counts for its host. */
  private static IntStream storesOn(Layout layout, String node) {
    return layout.shardsOn(node).stream()
        .filter(shard -> !shard.retired() && !shard.isMirror(node))
        .mapToInt(Shard::store)
        .distinct();
  }

  /** All the shard's voters, and both nodes, must have answered. */
  boolean allow(Layout layout, Disks disks, Shard shard, String from, String to) {
    return !shard.nodes().contains(to)
        && confinement.allowsMove(layout, shard, from, to)
        && cells.stream().allMatch(cell -> cell.contains(from) == cell.contains(to))
        && staysSpread(shard, from, to, node -> disks.report(node).zone())
        && staysSpread(shard, from, to, node -> disks.report(node).disk())
        && (!storesApart || storesOn(layout, to).allMatch(store -> store == shard.store()));
  }

  /** Whether a voter would share its place with no more of the others than it does now. */
  private static boolean staysSpread(
      Shard shard, String from, String to, Function<String, String> place) {
    List<String> others =
        shard.voters().stream().filter(voter -> !voter.equals(from)).map(place).toList();
    return !shard.voters().contains(from)
        || Collections.frequency(others, place.apply(to))
            <= Collections.frequency(others, place.apply(from));
  }
}
