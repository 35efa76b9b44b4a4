package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReadyWithoutDiskTest {
  @Test
  void aStoreWhoseDiskRefusesWritesIsNotReadyAndStillAnswers(@TempDir Path folder)
      throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      gateway.get("/ready").ok();
      Path pulse = folder.resolve("b/pulse");
      Path broken = Files.createSymbolicLink(folder.resolve("broken"), folder);
      Files.move(broken, pulse, StandardCopyOption.ATOMIC_MOVE);

      assertTrue(
          Polling.await(
              Duration.ofSeconds(30),
              () -> gateway.get("/ready").body().contains("store b takes no writes")));
      gateway.get("/ready?stores=any").ok();
      gateway.get("/data?store=b").ok();

      Files.delete(pulse);
      SmallCluster.await(() -> gateway.get("/ready").status() == 200);
    }
  }
}
