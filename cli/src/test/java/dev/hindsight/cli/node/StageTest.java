package dev.hindsight.cli.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.Patience;
import dev.hindsight.cli.rehearsal.Audience;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageTest {
  @Test
  void everyRequestOfARehearsalSucceedsAndNothingIsLeft(@TempDir Path data) throws IOException {
    Path folder = data.resolve("rehearsal");
    try (Stage stage = new Stage(folder)) {
      stage.start();
      assertTrue(Patience.await(Duration.ofMinutes(1), stage::isReady));
      try (Audience audience = stage.audience()) {
        Fiber.await(audience.perform(200));

        assertTrue(audience.answered() >= 200);
      }
    }

    assertFalse(Files.exists(folder));
  }
}
