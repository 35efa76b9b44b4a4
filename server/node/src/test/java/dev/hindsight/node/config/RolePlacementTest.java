package dev.hindsight.node.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RolePlacementTest {
  private static final List<String> STORES = List.of("a", "b", "c", "d");

  private static ClusterConfig place(Topology topology, int nodes, int zones) {
    List<RolePlacement.Site> sites =
        IntStream.range(0, nodes)
            .mapToObj(index -> new RolePlacement.Site("n" + index, "zone" + index * zones / nodes))
            .toList();
    return place(topology, sites, zones > 1);
  }

  private static ClusterConfig place(
      Topology topology, List<RolePlacement.Site> sites, boolean tls) {
    return RolePlacement.place(
        topology,
        sites,
        tls,
        Settings.DEFAULT,
        (index, name, roles) ->
            new NodeConfig(
                name,
                roles,
                "@" + name,
                null,
                sites.isEmpty() ? null : sites.get(index).zone(),
                Map.of()));
  }

  @Test
  void byDefaultEveryRoleAndReplicaHasAProcess() {
    ClusterConfig config = place(Topology.of(STORES, 2, 3, 2), 0, 1);
    assertEquals(4 * 2 * 3 + 2 + 3 + 3, config.nodes().size());
    for (NodeConfig node : config.nodes()) {
      assertEquals(1, node.roles().size());
      assertEquals(
          node.has(Role.REPLICA) ? 1 : 0, config.firstLayout().shardsOn(node.name()).size());
    }
  }

  @Test
  void membersGetMachinesOfEightCoresToThemselvesAndGatewaysTheLargerOnes() {
    Map<Integer, Integer> cores = Map.of(4, 32, 7, 8, 20, 8, 21, 8, 40, 8, 47, 8);
    List<RolePlacement.Site> sites =
        IntStream.range(0, 48)
            .mapToObj(
                at -> new RolePlacement.Site("n" + at, "zone" + at / 16, cores.getOrDefault(at, 1)))
            .toList();

    ClusterConfig config =
        place(
            new Topology(STORES, 1, Map.of(), 3, null, null, null, null, 0, List.of()),
            sites,
            true);

    assertEquals(List.of("n7", "n20", "n21", "n40", "n47"), config.namesWith(Role.LEDGER));
    assertEquals(37, config.namesWith(Role.GATEWAY).size());
    assertEquals(Role.GATEWAY, config.nodes().get(4).roles().getFirst());
    for (Role role : List.of(Role.LEDGER, Role.RELAY)) {
      config.nodesWith(role).forEach(node -> assertEquals(List.of(role), node.roles()));
    }
  }

  @Test
  void packingKeepsAShardsReplicasApartAndUsesEveryNode() {
    for (int nodes = 3; nodes <= 32; nodes++) {
      ClusterConfig config = place(Topology.of(STORES, 2, 3, 2), nodes, 1);
      Layout layout = config.firstLayout();
      layout.shards().forEach(shard -> assertEquals(3, Set.copyOf(shard.voters()).size()));
      assertEquals(3, config.nodesWith(Role.LEDGER).size());
      for (String replica : config.namesWith(Role.REPLICA)) {
        assertFalse(layout.shardsOn(replica).isEmpty(), replica + " of " + nodes);
      }
    }
  }

  @Test
  void whereNodesHoldManyShardsAStoresNeighboursShareThemAndStayBalanced() {
    ClusterConfig config =
        place(new Topology(STORES, 27, Map.of(), 3, null, null, null, null, 0, List.of()), 29, 3);
    for (ClusterConfig.StoreConfig store : config.stores()) {
      assertTrue(Set.copyOf(store.shards()).size() <= 11, store.toString());
      for (List<String> shard : store.shards()) {
        assertEquals(3, shard.stream().map(name -> config.node(name).zone()).distinct().count());
      }
    }
    IntSummaryStatistics held =
        config.namesWith(Role.REPLICA).stream()
            .mapToInt(name -> config.firstLayout().shardsOn(name).size())
            .summaryStatistics();
    assertTrue(held.getMax() - held.getMin() <= 3, held.toString());
  }

  @Test
  void losingAZoneLeavesEveryMajority() {
    for (int nodes = 6; nodes <= 60; nodes++) {
      ClusterConfig config = place(Topology.of(STORES, 3, 3, 3), nodes, 3);
      List<List<String>> groups = new ArrayList<>(List.of(config.namesWith(Role.LEDGER)));
      assertEquals(5, groups.getFirst().size());
      config.stores().forEach(store -> groups.addAll(store.shards()));
      for (List<String> group : groups) {
        List<String> zones = group.stream().map(name -> config.node(name).zone()).toList();
        zones.forEach(zone -> assertTrue(2 * Collections.frequency(zones, zone) < zones.size()));
      }
    }
  }

  @Test
  void byDefaultMostMachinesAreGatewaysAndNoneOfTheLedgersHoldsData() {
    Topology untuned = new Topology(STORES, 3, Map.of(), 3, null, null, null, null, 0, List.of());
    for (int nodes : new int[] {3, 9, 10, 16, 24, 48, 99, 100, 240, 1000}) {
      ClusterConfig config = place(untuned, nodes, 3);

      assertTrue(config.nodesWith(Role.GATEWAY).size() >= 0.6 * nodes, nodes + " machines");
      for (Shard shard : config.firstLayout().shards()) {
        List<NodeConfig> voters = shard.voters().stream().map(config::node).toList();
        assertEquals(3, voters.stream().map(NodeConfig::zone).distinct().count());
        assertTrue(
            nodes < 10
                || voters.stream()
                    .noneMatch(node -> node.has(Role.LEDGER) || node.has(Role.RELAY)));
        assertTrue(nodes < 100 || voters.stream().noneMatch(node -> node.has(Role.GATEWAY)));
      }
    }
  }

  @Test
  void aLargeClusterKeepsReplicasOffTheNumberOfGatewaysThatItIsGiven() {
    ClusterConfig config =
        place(new Topology(STORES, 20, Map.of(), 3, 32, null, null, null, 0, List.of()), 100, 3);

    assertEquals(32, config.nodesWith(Role.GATEWAY).size());
    for (NodeConfig node : config.nodesWith(Role.REPLICA)) {
      assertTrue(List.of(Role.REPLICA, Role.PLANNER).containsAll(node.roles()), node.name());
    }
  }

  @Test
  void aLargeClusterGetsRelaysAndAStoreItsOwnNumberOfShards() {
    Topology topology =
        new Topology(
            STORES, 1, Map.of(STORES.getFirst(), 4), 3, 48, null, null, null, 0, List.of());
    ClusterConfig config = place(topology, 90, 3);
    assertEquals(
        List.of(4, 1, 1, 1), config.stores().stream().map(store -> store.shards().size()).toList());
    assertEquals(6, config.nodesWith(Role.RELAY).size());
    config.nodesWith(Role.RELAY).forEach(node -> assertEquals(List.of(Role.RELAY), node.roles()));
  }

  @Test
  void theThreeRelaysThatANodeUsesAreSharedOutAndNotAllInItsZone() {
    ClusterConfig config =
        place(new Topology(STORES, 1, Map.of(), 3, 240, null, null, null, 0, List.of()), 300, 3);
    Map<String, Integer> users = new HashMap<>();
    for (NodeConfig gateway : config.nodesWith(Role.GATEWAY)) {
      List<String> used = config.relaysOf(gateway).subList(0, 3);
      used.forEach(relay -> users.merge(relay, 1, Integer::sum));
      assertEquals(
          List.of(true, true, false),
          used.stream().map(relay -> config.node(relay).zone().equals(gateway.zone())).toList());
    }
    assertEquals(16, users.size());
    assertTrue(Collections.max(users.values()) <= 54, users.toString());
  }

  private static ClusterConfig inCells(int cells, int nodes) {
    return place(
        new Topology(STORES, 3, Map.of(), 3, 24, null, null, 6, cells, List.of()), nodes, 3);
  }

  @Test
  void aGatewayHasEveryShardOnceInItsOwnCellAndZone() {
    ClusterConfig config = inCells(6, 60);
    Layout layout = config.firstLayout();

    for (NodeConfig gateway : config.nodesWith(Role.GATEWAY)) {
      var distances = config.distancesFrom(gateway.name());
      for (Shard shard : layout.shards()) {
        assertEquals(
            List.of(0, 1, 2, 2, 2, 2),
            shard.nodes().stream().map(distances::applyAsInt).sorted().toList());
        assertEquals(
            3, shard.voters().stream().map(voter -> config.node(voter).zone()).distinct().count());
      }
      assertEquals(gateway.zone(), config.node(config.relaysOf(gateway).getFirst()).zone());
    }
    config
        .cells()
        .forEach(
            cell ->
                assertEquals(
                    1, cell.stream().map(name -> config.node(name).zone()).distinct().count()));
  }

  @Test
  void aCellWithNoRoomForReplicasIsRefused() {
    assertThrows(HindsightException.class, () -> inCells(6, 40));
  }

  @Test
  void tooFewNodesForTheReplicasIsRefused() {
    assertEquals(
        "3 replicas need as many nodes, but there are only 2",
        assertThrows(HindsightException.class, () -> place(Topology.of(STORES, 1, 3, 1), 2, 1))
            .getMessage());
  }

  @Test
  void configurationSurvivesItsFileAndAnEditorsMarks(@TempDir Path folder) throws IOException {
    ClusterConfig config = place(Topology.of(STORES, 2, 3, 2), 5, 3);
    Path file = folder.resolve("cluster.json");
    config.write(file);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertEquals(config, ClusterConfig.read(file));

    Files.writeString(file, Files.readString(file).replace("\"format\" : 2", "\"format\" : 3"));
    assertThrows(HindsightException.class, () -> ClusterConfig.read(file));
  }
}
