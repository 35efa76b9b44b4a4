package dev.hindsight.node.sharding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskGaugeTest {
  /** The network closes later, and logs any other failure as an internal error. */
  @Test
  void aClosedGaugeEndsItsReadingAndIsNotReadyForMore(@TempDir Path folder) {
    NodeConfig self = new NodeConfig("n", List.of(), "@n", null, null, Map.of());
    DiskGauge gauge = new DiskGauge(self, folder, List::of);
    CompletableFuture<byte[]> early = gauge.handle(new byte[0]);
    gauge.close();
    CompletableFuture<byte[]> late = gauge.handle(new byte[0]);

    assertNotEquals(0, early.join().length);
    assertEquals(ErrorCode.NOT_READY, HindsightException.of(late.exceptionNow()).code());
  }
}
