package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallRestoreTest {
  @Test
  void aWholeRestoreOfAFewQuadsKeepsAStateAndASmallLoadOfLabelsNone(@TempDir Path folder)
      throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + cluster.gateway();
      succeeds("update", url, "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }");
      succeeds("backup", url, folder.resolve("saved"));
      String emptied = succeeds("update", url, "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }");
      succeeds("restore", url, folder.resolve("saved"));
      new Endpoint(cluster.gateway())
          .load(
              "format=nq&keep-labels=true", "_:x <urn:p> <urn:o> <urn:store:a> .".getBytes(UTF_8));
      succeeds("update", url, "DELETE WHERE { GRAPH <urn:store:a> { ?s ?p ?o } }");
      // A write is acknowledged before it is applied, and a read of the replicas waits for that.
      new Endpoint(cluster.gateway())
          .query("SELECT * { ?s ?p ?o }", "copies=off", Endpoint.TSV)
          .succeeded();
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
