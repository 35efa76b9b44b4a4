package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the fault checker, which fails if any promise is broken. */
@Tag("real-time")
class FaultsTest {
  @Test
  void promisesHoldWhileNodesFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    Shell run =
        Shell.run(
            "faults",
            "--seed=" + Long.getLong("seed", 1),
            "--duration=45s",
            "--settle=0",
            "--nodes=3",
            "--shards=1",
            "--reads=30",
            "--writes=10",
            "--clients=rights",
            "--served=copy,stores",
            "--faults=kill,pause,partition,empty-disk,crash-all",
            "--port=" + TestCluster.freePorts(),
            "--out=" + folder);

    assertEquals(0, run.status(), run.out() + run.error());
    assertTrue(run.out().contains("recovered"), run.out());
    assertTrue(Files.readString(folder.resolve("timeline.svg")).contains("query p99"));
  }
}
