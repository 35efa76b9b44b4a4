package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallRestoreTest {
  @Test
  void aWholeRestoreOfAFewQuadsKeepsAStateForARollback(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + cluster.gateway();
      succeeds("update", url, "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }");
      succeeds("backup", url, folder.resolve("saved"));
      String emptied = succeeds("update", url, "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }");
      succeeds("restore", url, folder.resolve("saved"));
      cluster.command("down");
      try (Stream<Path> files = Files.walk(cluster.local().folder())) {
        assertEquals(
            1,
            files
                .filter(file -> Files.isDirectory(file) && file.resolveSibling("").endsWith("kept"))
                .count());
      }
      cluster.command("up");

      succeeds("rollback", url, "--store=b", "--to=" + emptied.replaceAll("\\D", ""));
      assertEquals("", succeeds("export", url));
    }
  }
}
