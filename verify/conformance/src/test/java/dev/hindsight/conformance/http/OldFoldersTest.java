package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.TestFolders;
import dev.hindsight.core.Folders;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.client.LedgerAdmin;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data folders that earlier versions wrote. Never rewrite one: when a format changes, add
 * the file that {@code -DkeepFolder=NAME.zip} writes.
 */
@Timeout(180)
class OldFoldersTest {
  private static final Path KEPT = Path.of("src/test/old-folders");
  private static final int LOADED = 2100;
  private static final String KEYED =
      "INSERT DATA { GRAPH <urn:g> { <urn:x> <urn:name> 'Äb'@de ; <urn:dose> 2.50 } }";
  private static final String QUERY = "SELECT ?n { ?s <urn:name> ?n ; <urn:dose> ?d }";

  @TempDir Path root;

  @Test
  void everyKeptFolderOpens() throws Exception {
    try (Stream<Path> files = Files.list(KEPT)) {
      List<Path> archives = files.toList();
      assertTrue(archives.contains(KEPT.resolve("format-1.zip")));
      for (Path archive : archives) {
        Path folder = root.resolve(archive.getFileName().toString());
        TestFolders.unzip(archive, folder);
        check(folder, archive.toString().contains("prefix"));
      }
    }
  }

  @Test
  void oldShardsWhoseLedgerIsLostAreLeftForTheEarlierReleaseToRebuild() throws Exception {
    TestFolders.unzip(KEPT.resolve("format-4-prefix.zip"), root);
    Folders.delete(root.resolve("ledger"));
    try (SmallCluster cluster = new SmallCluster(root, SmallCluster.NODES)) {
      LedgerAdmin admin = cluster.admin();
      SmallCluster.await(() -> admin.statuses().getFirst().state().contains("go back"));
    }

    assertTrue(Files.exists(root.resolve("a/dossier")));
    assertTrue(Files.notExists(root.resolve("ledger/raft-7")));
  }

  /** A revocation takes a version, and leaves no trace in any shard. */
  @Test
  void soIsAnOldLedgerThatLacksAVersionWhichANodeHasNoted() throws Exception {
    TestFolders.unzip(KEPT.resolve("format-4-prefix.zip"), root);
    new SealedFile("hindsight-dossier", 1)
        .write(root.resolve("a/dossier"), out -> out.fixed(1).number(1_000));

    try (SmallCluster cluster = new SmallCluster(root, SmallCluster.NODES)) {
      LedgerAdmin admin = cluster.admin();
      SmallCluster.await(
          () ->
              admin.statuses().stream()
                  .anyMatch(it -> it.serves() || it.state().contains("go back")));
    }
    assertTrue(Files.notExists(root.resolve("ledger/raft-7")));
  }

  @Test
  void aFolderOfThisVersionOpens() throws Exception {
    write(root);
    String name = System.getProperty("keepFolder");
    if (name != null) {
      try (FileSystem zip = FileSystems.newFileSystem(KEPT.resolve(name), Map.of("create", true))) {
        TestFolders.copy(root, zip.getPath("/"));
      }
    }
    check(root, true);
  }

  private static void write(Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.send("POST", "/load?store=b", "text/turtle", OnSmallCluster.numbered(LOADED)).ok();
      client
          .send("POST", "/tokens", "application/json", "{\"name\": \"ann\", \"read\": [\"a\"]}")
          .ok();
      client.with("Idempotency-Key", "once").update(KEYED).ok();
      client.update("DELETE DATA { <urn:s7> <urn:p> '7' }").ok();
      client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();

      SmallCluster.await(
          () -> {
            client.get("/sparql?cache=off&query=" + Client.encode(QUERY)).ok();
            return holdsHistory(folder);
          });
    }
  }

  private static void check(Path folder, boolean hasPrefix) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      // A planner rewrites its log at the start, with what it could read.
      assertTrue(holdsHistory(folder));
      Client client = cluster.gateway();
      assertEquals(
          IntStream.range(0, LOADED)
              .filter(i -> i != 7)
              .mapToObj(i -> "urn:s" + i + "," + i)
              .sorted()
              .toList(),
          client.rows("SELECT ?s ?o { GRAPH <urn:store:b> { ?s <urn:p> ?o } }"));
      assertEquals(
          List.of("Äb,de,2.50"),
          client.rows(
              "SELECT ?n (LANG(?n) AS ?l) ?d { GRAPH <urn:g> { ?s <urn:name> ?n ; <urn:dose> ?d } }"));
      assertEquals(hasPrefix, client.get("/stores").ok().body().contains("urn:doc:"));
      assertTrue(client.get("/tokens").ok().body().contains("\"ann\""));
      assertEquals(
          "3",
          client.with("Idempotency-Key", "once").update(KEYED).ok().header("Hindsight-Version"));
      client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s7> <urn:p> '7' } }").ok();
      assertEquals(LOADED + 2, client.quads().size());
    }
  }

  private static boolean holdsHistory(Path folder) {
    return folder.resolve("planner/statistics.log").toFile().length() > 100;
  }
}
