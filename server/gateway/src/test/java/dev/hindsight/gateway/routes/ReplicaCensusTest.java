package dev.hindsight.gateway.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaCensusTest {
  private record Unanswering(String self, boolean silent) implements Network {
    @Override
    public boolean isSilent(String node) {
      return silent;
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      return new CompletableFuture<>();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatAnswersNoProbeIsDownOnlyIfItAnswersNoPing(boolean silent) {
    Layout layout = Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("n"))));
    assertEquals(silent, ReplicaCensus.isDown(new Unanswering("g", silent), layout, 0).join());
  }
}
