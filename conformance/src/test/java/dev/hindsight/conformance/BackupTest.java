package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.config.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final String DATA =
      """
      INSERT DATA {
        GRAPH <urn:store:a> { _:x <urn:p> 007 . <urn:s> <urn:text> "two\\nlines"@en-gb }
        GRAPH <urn:store:b> { _:x <urn:q> 1 }
      }""";

  @TempDir Path folder;

  private static List<String> quads(String url) {
    return succeeds("export", url).replaceAll("_:\\S+", "_:").lines().sorted().toList();
  }

  @Test
  void restoreIntoAnotherShapeKeepsDataHomesAndSharedBlankNodes() throws IOException {
    Path backup = folder.resolve("backup");
    List<String> saved;
    try (TestCluster old = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + old.gateway();
      succeeds("update", url, DATA);
      Path file = Files.writeString(folder.resolve("g.nt"), "<urn:s> <urn:r> <urn:o> .\n");
      succeeds("load", url, "--store=b", "--graph=urn:g", file);
      succeeds("backup", url, backup);
      saved = quads(url);
      failsWith("not empty", "restore", url, backup);
      failsWith("not empty", "backup", url, backup);
    }
    try (TestCluster fresh =
        TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1", "--shards=3")) {
      String url = "--url=" + fresh.gateway();
      Path data = backup.resolve("data.nq.gz");
      byte[] whole = Files.readAllBytes(data);
      byte[] damaged = whole.clone();
      damaged[damaged.length - 6] ^= 1;
      Files.write(data, damaged);
      failsWith("data.nq.gz", "restore", url, backup);
      failsWith("not a finished backup", "restore", url, folder);

      Files.write(data, whole);
      succeeds("restore", url, backup);
      assertEquals(4, saved.size());
      assertEquals(saved, quads(url));
      assertEquals("true\n", succeeds("query", url, "ASK { ?x <urn:p> 007; <urn:q> 1 }"));
      JsonNode second = Json.MAPPER.readTree(succeeds("stores", url)).at("/stores/1/graphs");
      assertTrue(second.toString().contains("urn:g"), second.toString());
    }
  }
}
