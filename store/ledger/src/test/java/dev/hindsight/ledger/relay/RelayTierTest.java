package dev.hindsight.ledger.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RelayTierTest {
  @Test
  void neitherMembersNorRelaysGetMoreReadersThanAboutTheRootOfTheGateways() {
    assertEquals(0, RelayTier.sizeFor(31));
    for (int gateways = 32; gateways <= 2_000; gateways++) {
      int relays = RelayTier.sizeFor(gateways);
      double most = Math.max(22, Math.sqrt(gateways) + 1);
      assertTrue(relays >= 3 && relays <= most, gateways + " gateways");
      assertTrue(gateways <= relays * most, gateways + " gateways");
    }
  }
}
