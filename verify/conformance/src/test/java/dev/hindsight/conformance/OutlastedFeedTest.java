package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fault checker's run in which a gateway misses more commits than it can replay. */
@Tag("real-time")
class OutlastedFeedTest {
  @Test
  void promisesHoldAcrossAJump(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    Shell run =
        Shell.run(
            "faults",
            "--seed=1",
            "--episodes=1",
            "--settle=0",
            // A ledger member in the gateway's process could catch up first, and replay it all.
            "--nodes=5",
            "--shards=1",
            "--reads=30",
            "--writes=10",
            "--faults=outlast-feed",
            "--port=" + TestCluster.freePorts(),
            "--out=" + folder);

    assertEquals(0, run.status(), run.out() + run.error());
    Matcher victim = Pattern.compile("outlast-feed (\\S+) (paused|cut)").matcher(run.out());
    assertTrue(victim.find(), run.out());
    String log = Files.readString(folder.resolve("cluster/logs/" + victim.group(1) + ".log"));
    assertTrue(
        Pattern.compile("Jumped over the commits from version (\\d+) to (\\d+)")
            .matcher(log)
            .results()
            .anyMatch(
                jump -> Long.parseLong(jump.group(2)) - Long.parseLong(jump.group(1)) > 16_000),
        log);
  }
}
