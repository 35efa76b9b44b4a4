package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopWatchdogTest {
  @Test
  void namesTheCodeThatHoldsALoop() throws Exception {
    CompletableFuture<String> hold = new CompletableFuture<>();
    try (LocalNetworks networks = new LocalNetworks();
        var _ = LoopWatchdog.listen(hold::complete)) {
      networks.start("node").loops().execute(() -> spinUntil(hold));
      assertTrue(hold.join().contains("spinUntil"), hold.join());
    }
  }

  private static void spinUntil(CompletableFuture<?> end) {
    while (!end.isDone()) {
      Thread.onSpinWait();
    }
  }
}
