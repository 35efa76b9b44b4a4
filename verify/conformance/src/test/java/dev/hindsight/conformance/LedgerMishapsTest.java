package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The fault checker's run of three mishaps of the ledger: an old one that lacks only commits to no
 * shard; an empty one after a split, twice, under running gateways and with a member that returns
 * late; and a waiver.
 */
@Tag("real-time")
class LedgerMishapsTest {
  @Test
  void promisesHoldWhileTheLedgerIsLost(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    Shell run =
        Shell.run(
            "faults",
            "--seed=2169638",
            "--episodes=3",
            "--duration=1h",
            "--settle=0",
            "--nodes=5",
            "--shards=1",
            "--reads=10",
            "--writes=5",
            "--clients=tokens,homes,writers",
            "--faults=ledger-mishap",
            "--port=" + TestCluster.freePorts(),
            "--out=" + folder);

    assertEquals(0, run.status(), run.out() + run.error());
    for (String step :
        List.of("loss=OLD", "cluster split", "two-rebuilds", "--without", "--waive=beta")) {
      assertTrue(run.out().contains(step), step + " is not in " + run.out());
    }
  }
}
