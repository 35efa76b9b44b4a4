package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoadNoticesTest {
  @Test
  void aLoadWaitsForAGatewayNoLongerThanItCanSpare() {
    try (LocalNetworks networks = new LocalNetworks()) {
      Network unanswered = LocalNetworks.filtered(networks.start("first"), (_, _, _) -> false);
      LoadNotices notices = new LoadNotices(unanswered, List.of("second"), CopySettings.NONE);
      assertDoesNotThrow(() -> notices.expect(List.of(), 1).get(1, TimeUnit.MINUTES));
    }
  }
}
