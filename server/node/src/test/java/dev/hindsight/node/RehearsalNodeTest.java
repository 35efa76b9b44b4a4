package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.rehearsal.RehearsalClients;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalNodeTest {
  @Test
  void everyRequestOfARehearsalSucceedsAndNothingIsLeft(@TempDir Path data) throws IOException {
    Path folder = data.resolve("rehearsal");
    try (RehearsalNode stage = new RehearsalNode(folder)) {
      stage.start();
      assertTrue(Polling.await(Duration.ofMinutes(1), stage::isReady));
      try (RehearsalClients audience = stage.audience()) {
        Fiber.await(audience.perform(200));

        assertTrue(audience.answered() >= 200);
      }
    }

    assertFalse(Files.exists(folder));
  }
}
