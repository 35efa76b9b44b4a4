package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.node.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Release 0.5.0 cannot read a configuration that has {@code --table-memory}. */
class TableMemoryLevelTest {
  @Test
  void itIsRefusedUntilThereIsNoWayBack() throws IOException {
    try (TestCluster cluster =
        TestCluster.reopen(Path.of("src/test/old-clusters/0.5.0-stopped.zip"))) {
      Path folder = cluster.local().folder();
      Shell.failsWith("needs level 3", "cluster", "set", "--dir", folder, "--table-memory=200m");
      cluster.command("down");
      Shell.failsWith("needs level 3", "cluster", "up", "--dir", folder, "--table-memory=200m");
      assertFalse(
          Files.readString(folder.resolve(ClusterConfig.FILE_NAME)).contains("tableMemory"));

      cluster.command("up");
      cluster.command("upgrade", "--finish");
      cluster.command("down");
      cluster.command("up", "--table-memory=200m");
      assertEquals(200L << 20, cluster.local().config().settings().tableMemory());
    }
  }
}
