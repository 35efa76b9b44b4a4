package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.faults.load.OldProxy;
import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
    return succeeds("export", url).lines().sorted().toList();
  }

  private static List<JsonNode> homes(String url) throws IOException {
    return ConfigJson.MAPPER.readTree(succeeds("stores", url)).findValues("graphs");
  }

  /** Cuts each file short and changes it, and puts it back. */
  private static void assertDamageIsRefused(Path backup, String url) throws IOException {
    for (String name : List.of("data.nq.gz", "backup.json", "SHA256SUMS")) {
      Path file = backup.resolve(name);
      byte[] whole = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(whole, whole.length / 2));
      failsWith("cut short or damaged", "restore", url, backup);
      byte[] damaged = whole.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      failsWith("cut short or damaged", "restore", url, backup);
      Files.delete(file);
      failsWith("not a finished backup", "restore", url, backup);
      Files.write(file, whole);
    }
  }

  @Test
  void restoreIntoAnotherShapeKeepsDataHomesAndSharedBlankNodes() throws IOException {
    Path backup = folder.resolve("backup");
    List<String> saved;
    List<JsonNode> homes;
    try (TestCluster old = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + old.gateway();
      succeeds("update", url, DATA);
      Path file = Files.writeString(folder.resolve("g.nt"), "<urn:s> <urn:r> <urn:o> .\n");
      succeeds("load", url, "--store=b", "--graph=urn:g", file);
      String odd = "_:g <urn:name> \"\\u0000\\uFEFF\\U0001F48A\\r\\\\\"^^<urn:type> _:g .\n";
      odd += "<urn:s> <urn:r> <urn:o> _:%s .\n".formatted("g".repeat(2 << 20));
      succeeds("load", url, "--store=b", Files.writeString(folder.resolve("odd.nq"), odd));
      succeeds(
          "load",
          url,
          "--store=a",
          Files.writeString(folder.resolve("list.ttl"), "[] <urn:list> (1) ."));
      succeeds("update", url, "INSERT { ?x <urn:made> 1 } WHERE { BIND(BNODE('a b') AS ?x) }");
      homes = homes(url);
      try (OldProxy proxy = new OldProxy(old.gateway())) {
        failsWith("the export is incomplete", "export", "--url=" + proxy.url());
      }
      try (OldProxy proxy = new OldProxy(old.gateway())) {
        succeeds("backup", "--url=" + proxy.url(), backup);
      }
      saved = quads(url);
      succeeds("update", url, "INSERT DATA { <urn:s> <urn:p> <urn:later> }");
      failsWith("not empty", "restore", url, backup);
      failsWith("not empty", "backup", url, folder);
    }
    try (TestCluster fresh =
        TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1", "--shards=3")) {
      String url = "--url=" + fresh.gateway();
      assertDamageIsRefused(backup, url);
      succeeds("restore", url, backup);
      assertEquals(10, saved.size());
      assertEquals(saved, quads(url));
      assertEquals("true\n", succeeds("query", url, "ASK { ?x <urn:p> 007; <urn:q> 1 }"));
      assertEquals(4, homes.getLast().size());
      assertEquals(homes, homes(url));

      succeeds("update", url, "DROP ALL");
      succeeds("restore", url, Path.of("src/test/old-backups/format-1"));
      assertEquals(
          List.of(
              "<urn:s> <urn:dose> \"2.50\"^^<http://www.w3.org/2001/XMLSchema#decimal> <urn:kept> .",
              "<urn:s> <urn:name> \"Äb\\n# c\"@de <urn:store:a> ."),
          quads(url));
    }
  }

  @Test
  void aKeptBackupOfFormatSevenRestoresEachOfItsVersions() throws IOException {
    Path backup = Path.of("src/test/old-backups/format-7");
    try (TestCluster fresh = TestCluster.up("--stores=genes,drugs", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      String added = "_:bc50af1369ae637e0fcddd0c80_0 <urn:p> \"new\" <urn:store:genes> .";
      succeeds("restore", url, backup, "--to=2027-01-08T18:22:20+01:00");
      assertEquals(List.of("<urn:s> <urn:p> \"old\" <urn:store:drugs> .", added), quads(url));
      succeeds("restore", url, backup, "--store=drugs");
      assertEquals(List.of("<urn:s> <urn:p> \"last\" <urn:g> .", added), quads(url));
      failsWith("it has versions 1 to 3", "restore", url, backup, "--to=4");
      failsWith("of an earlier release", "backup", url, backup.resolveSibling("format-5"));
    }
  }

  @Test
  void aWriteInTheBackupIsNotAppliedAgainAfterARestore() throws IOException {
    Path backup = folder.resolve("backup");
    String insert = "INSERT DATA { [] <urn:p> 1 }";
    try (TestCluster old = TestCluster.up("--nodes=1", "--replicas=1")) {
      succeeds("update", "--url=" + old.gateway(), "--idempotency-key=once", insert);
      succeeds("backup", "--url=" + old.gateway(), backup);
    }
    try (TestCluster fresh = TestCluster.up("--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      succeeds("restore", url, backup);
      succeeds("update", url, "--idempotency-key=once", insert);
      assertEquals(1, quads(url).size());
    }
  }
}
