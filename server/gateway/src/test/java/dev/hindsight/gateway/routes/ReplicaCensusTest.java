package dev.hindsight.gateway.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaCensusTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("n"))));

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

  private record Failing(String self, ErrorCode code) implements Network {
    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      return CompletableFuture.failedFuture(new HindsightException(code, "no"));
    }
  }

  @ParameterizedTest
  @CsvSource({"NOT_READY, false", "OVERLOADED, false", "NODE_UNREACHABLE, true"})
  void aStoreWhoseVotersAreOnlyGettingReadyIsNotDown(ErrorCode answer, boolean down) {
    assertEquals(down, ReplicaCensus.isDown(new Failing("g", answer), LAYOUT, 0).join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatAnswersNoProbeIsDownOnlyIfItAnswersNoPing(boolean silent) {
    assertEquals(silent, ReplicaCensus.isDown(new Unanswering("g", silent), LAYOUT, 0).join());
  }
}
