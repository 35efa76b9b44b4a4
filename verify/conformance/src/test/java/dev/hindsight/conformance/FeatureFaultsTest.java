package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fault checker with all its features, each of which must serve. */
@Tag("real-time")
class FeatureFaultsTest {
  @Test
  void promisesHoldForEveryFeature(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    Shell run =
        Shell.run(
            "faults",
            "--seed=" + Long.getLong("seed", 1),
            "--episodes=1",
            "--settle=40s",
            "--nodes=3",
            "--shards=1",
            "--reads=10",
            "--writes=5",
            "--features=all",
            "--faults=auto-split",
            "--port=" + TestCluster.freePorts(),
            "--out=" + folder);
    Path violations = folder.resolve("violations.txt");
    String evidence = Files.exists(violations) ? Files.readString(violations) : "";
    assertEquals(0, run.status(), run.out() + run.error() + evidence);
  }
}
