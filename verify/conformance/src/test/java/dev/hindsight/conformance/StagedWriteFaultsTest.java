package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The faults that strike between staging and commit, on stores whose every write is staged. */
@Tag("real-time")
class StagedWriteFaultsTest {
  @Test
  void promisesHoldWhenCommitsComeLateOrAreLost(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    Shell run =
        Shell.run(
            "faults",
            "--seed=1",
            "--episodes=2",
            "--duration=1h",
            "--settle=0",
            "--nodes=7",
            "--stores=alpha,beta",
            "--no-copy=alpha",
            "--no-copy=beta",
            "--served=stores",
            "--reads=10",
            "--writes=5",
            "--faults=late-commit,unsynced-and-lost-ledger",
            "--port=" + TestCluster.freePorts(),
            "--out=" + folder);

    assertEquals(0, run.status(), run.out() + run.error());
    for (String step : List.of("late-commit node", "a query saw the write")) {
      assertTrue(run.out().contains(step), step + " is not in " + run.out());
    }
  }
}
