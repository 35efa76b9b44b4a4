package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange.SetAddress;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AddressWatchTest {
  @Test
  void aMachineThatTheLastLayoutHasReplacedMakesNoColdStart() {
    NodeConfig self =
        new NodeConfig("m", List.of(Role.LEDGER), "127.0.0.1:1", null, null, Map.of());
    Layout here = Layout.EMPTY.with(new SetAddress("m", self.address()));
    Layout elsewhere = Layout.EMPTY.with(new SetAddress("m", "127.0.0.1:2"));
    try (LocalNetworks networks = new LocalNetworks()) {
      NettyNetwork network = networks.start("m");
      AddressWatch.beforeColdStart(List.of(elsewhere, here), self, network);

      HindsightException refusal =
          assertThrows(
              HindsightException.class,
              () -> AddressWatch.beforeColdStart(List.of(here, elsewhere), self, network));
      assertTrue(refusal.getMessage().contains("replaced by 127.0.0.1:2"));
    }
  }
}
