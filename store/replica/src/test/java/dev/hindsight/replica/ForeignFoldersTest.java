package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Quad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Nodes get folders from before their cluster was wiped. Each test uses another node's. The earlier
 * cluster had more eras, and fewer versions.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class ForeignFoldersTest {
  private static final List<String> KEEPERS = List.of("a", "b", "c");
  private static final List<String> OTHERS = List.of("d", "e", "f");
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("left", List.of(KEEPERS, OTHERS)));

  private final Set<Quad> written = new HashSet<>();
  private Path earlier;
  private Path present;
  private KeptCluster cluster;

  @BeforeAll
  void start(@TempDir Path folder) {
    earlier = folder.resolve("earlier");
    present = folder.resolve("present");
    try (KeptCluster wiped = new KeptCluster(earlier, LAYOUT)) {
      for (int restart = 0; restart < 2; restart++) {
        wiped.write(insert(quads(LEFT, 10_000 + 20 * restart, 10_020 + 20 * restart)));
        wiped.stop(LEDGER);
        wiped.start(LEDGER);
        wiped.awaitReady();
      }
    }
    cluster = new KeptCluster(present, LAYOUT);
    for (int left = 8; left > 0; left--) {
      write();
    }
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private void write() {
    List<Quad> more = quads(LEFT, written.size(), written.size() + 20);
    written.addAll(more);
    cluster.write(insert(more));
  }

  private void startWithEarlier(String node, String part) throws IOException {
    cluster.stop(node);
    Folders.delete(present.resolve(node).resolve(part));
    Files.move(earlier.resolve(node).resolve(part), present.resolve(node).resolve(part));
    cluster.start(node);
    cluster.awaitReady();
    write();
    assertEquals(0, cluster.catalog().outages().stores());
    for (int replica = 0; replica < KEEPERS.size(); replica++) {
      assertEquals(written, cluster.content(KEEPERS.get(replica), OTHERS.get(replica)));
    }
  }

  private void assertKept(String... paths) {
    Stream.of(paths).forEach(path -> assertTrue(Files.exists(present.resolve(path)), path));
  }

  @Test
  void aReplicaThatKeepsNoLogIsRefilled() throws IOException {
    startWithEarlier("d", "");
    assertKept("d/foreign/shard-1.1/log");
  }

  @Test
  void soIsOneShardsFolderOnASoundNode() throws IOException {
    startWithEarlier("e", "shard-1");
    assertKept("e/foreign/shard-1.1/log");
  }

  @Test
  void soIsAShardsLogAlone() throws IOException {
    startWithEarlier("f", "shard-1/log");
    assertKept("f/foreign/shard-1.1/log");
  }

  @Test
  void aKeeperNeitherFencesItsStoreNorEndsTheEra() throws IOException {
    long era = cluster.catalog().timeline().era();
    startWithEarlier("a", "");
    assertEquals(era, cluster.catalog().timeline().era());
    assertKept("a/foreign/shard-0.1/log", "a/keeper/foreign/1/log");
  }

  @Test
  void aShardThatNamesNoClusterGoesWithItsKeepersLog() throws IOException {
    for (String part : List.of("", "log", "data-0")) {
      Files.deleteIfExists(earlier.resolve("b/shard-0").resolve(part).resolve("first-era"));
    }
    startWithEarlier("b", "");
    assertKept("b/foreign/shard-0.1/log");
  }

  @Test
  void theLedgerDoesNotGoBackToTheEarlierCluster() throws IOException {
    startWithEarlier(LEDGER, "");
  }
}
