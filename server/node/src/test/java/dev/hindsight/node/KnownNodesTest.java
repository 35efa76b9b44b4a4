package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.gateway.routes.NodeDirectory;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Settings;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownNodesTest {
  /** Each letter is a gateway that answers. Its node is ready if that is a capital. */
  @ParameterizedTest
  @CsvSource({"AbC, b", "abC, ab", "abc, a", "a, ''"})
  void unreadyGatewaysStepAsideButNeverAllOfThem(String answering, String spared) {
    List<NodeDirectory.Member> gateways =
        answering
            .chars()
            .mapToObj(
                name ->
                    new NodeDirectory.Member(
                        Character.toString(name),
                        List.of(),
                        true,
                        Character.isUpperCase(name),
                        false,
                        0,
                        0,
                        0,
                        0))
            .toList();

    assertEquals(
        spared,
        gateways.stream()
            .filter(gateway -> !gateway.ready())
            .map(NodeDirectory.Member::name)
            .filter(name -> KnownNodes.canSpare(name, gateways))
            .collect(Collectors.joining()));
  }

  /** As on a gateway that has started while the ledger is down, and so has no layout. */
  @Test
  void aStoppedNodeIsListedWithAllItsRoles() {
    NodeConfig stopped =
        new NodeConfig(
            "stopped",
            List.of(Role.GATEWAY, Role.REPLICA, Role.LEDGER),
            "@stopped",
            "127.0.0.1:1",
            null,
            Map.of());
    ClusterConfig config =
        new ClusterConfig(
            2, "id", false, Settings.DEFAULT, List.of(), List.of(), List.of(stopped), List.of());
    try (LocalNetworks networks = new LocalNetworks()) {
      Network network = networks.start("self");
      try (var ledger = RemoteLedger.connect(network, List.of("stopped"))) {
        NodeDirectory.Member listed =
            new KnownNodes(
                    config, new ClusterNodes(config, ledger), "self", List.of(), network, ledger)
                .ask()
                .join()
                .getLast();

        assertFalse(listed.answers());
        assertEquals(Set.of("gateway", "replica", "ledger"), Set.copyOf(listed.roles()));
      }
    }
  }
}
