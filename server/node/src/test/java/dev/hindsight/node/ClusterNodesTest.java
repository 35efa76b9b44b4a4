package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Settings;
import dev.hindsight.wire.LocalNetworks;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClusterNodesTest {
  private static final NodeConfig FIRST = gateway("gateway-1", 7001);
  private static final NodeConfig SECOND = gateway("gateway-2", 7002);
  private static final NodeConfig REPLICA = replica("node-1");
  private static final ClusterConfig AT_START = configOf(FIRST, SECOND, REPLICA);

  private final LocalNetworks networks = new LocalNetworks();
  private final LedgerClient ledger = RemoteLedger.connect(networks.start("self"), List.of("none"));
  private final ClusterNodes nodes = new ClusterNodes(AT_START, ledger);
  private Catalog catalog = Catalog.of(Layout.EMPTY);

  @AfterEach
  void stop() {
    ledger.close();
    networks.close();
  }

  private static NodeConfig gateway(String name, int port) {
    return new NodeConfig(
        name, List.of(Role.GATEWAY), "@" + name, "127.0.0.1:" + port, "east", Map.of());
  }

  private static NodeConfig replica(String name) {
    return new NodeConfig(name, List.of(Role.REPLICA), "@" + name, null, null, Map.of());
  }

  private static ClusterConfig configOf(NodeConfig... all) {
    return new ClusterConfig(
        2, "id", false, Settings.DEFAULT, List.of(), List.of(), List.of(all), List.of());
  }

  private void announce(NodeConfig node) {
    catalog =
        catalog
            .apply(NodeRecord.of(node, AT_START).asSetting())
            .apply(new LayoutChange.SetAddress(node.name(), node.address()));
  }

  @Test
  void anAddedGatewayIsListedWithItsAddressAndZoneAndIsNoReplicaNode() {
    announce(gateway("gateway-3", 7003));
    announce(replica("node-2"));

    ClusterNodes.View view = nodes.at(catalog);

    assertEquals("http://127.0.0.1:7003", view.gatewayUrls().get("gateway-3"));
    assertEquals("east", view.zonesOfGateways().get("gateway-3"));
    assertEquals(Set.of("node-1", "node-2"), view.zonesOfReplicaNodes().keySet());
  }

  @Test
  void aMovedGatewayHasItsNewAddress() {
    announce(gateway("gateway-1", 8001));

    assertEquals("http://127.0.0.1:8001", nodes.at(catalog).gatewayUrls().get("gateway-1"));
  }

  @Test
  void removedNodesNoLongerCount() {
    catalog =
        catalog
            .apply(ShardingSettings.removed("gateway-2"))
            .apply(ShardingSettings.removed("node-1"));

    assertEquals(List.of("gateway-1"), nodes.at(catalog).gateways());
    assertEquals(Map.of(), nodes.at(catalog).zonesOfReplicaNodes());
  }

  @Test
  void olderAndNewerConfigurationsAgreeOnTheOrder() {
    NodeConfig tenth = gateway("gateway-10", 7010);
    NodeConfig ninth = gateway("gateway-9", 7009);
    announce(tenth);
    announce(ninth);
    ClusterNodes newer = new ClusterNodes(configOf(FIRST, SECOND, REPLICA, tenth, ninth), ledger);

    assertEquals(
        List.of("gateway-1", "gateway-2", "gateway-9", "gateway-10"), nodes.at(catalog).gateways());
    assertEquals(nodes.at(catalog), newer.at(catalog));
  }

  @Test
  void anotherSettingLeavesTheViewTheSameObject() {
    assertSame(nodes.at(catalog), nodes.at(catalog.apply(new Change.Setting("other", "value"))));
  }
}
