package dev.hindsight.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeNamesTest {
  @Test
  void anAddedNodeIsNamedAfterItsHostUnlessAnotherIs(@TempDir Path folder) throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "db1\ndb2\ndb3\n");
    Path out = folder.resolve("prod");
    assertEquals(0, Main.run("cluster", "init", "--hosts=" + hosts, "--out=" + out, "--stores=a"));
    LocalCluster cluster = LocalCluster.open(out);

    assertEquals("db4", cluster.nameOn("db4", "node-", Set.of()));
    assertEquals("node-1", cluster.nameOn("db3", "node-", Set.of()));
    assertEquals("node-2", cluster.nameOn("db4", "node-", Set.of("db4", "node-1")));
  }
}
