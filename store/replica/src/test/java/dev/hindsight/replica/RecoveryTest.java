package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.replica.folder.ShardFolders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTest {
  @TempDir Path folder;
  private LocalCluster cluster;
  private final Set<Quad> written = new HashSet<>();

  @BeforeEach
  void start() {
    cluster = new LocalCluster(folder);
    write(LEFT, 10_500);
    write(LEFT, 10);
    write(RIGHT, 10);
    VOTERS.forEach(this::assertWhole);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void write(Term graph, int count) {
    List<Quad> quads = quads(graph, written.size(), written.size() + count);
    cluster.write(insert(quads));
    written.addAll(quads);
  }

  private void assertWhole(String node) {
    assertEquals(written, cluster.content(node), node);
  }

  private static void flipABit(Path file) throws IOException {
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      long at = Math.min(60, open.length() / 2);
      open.seek(at);
      int old = open.read();
      open.seek(at);
      open.write(old ^ 4);
    }
  }

  @Test
  void aReplicaRestartsFromItsOwnFolderAlone() {
    VOTERS.forEach(cluster::stop);
    cluster.start("a");

    assertWhole("a");
  }

  @Test
  @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
  void logsThatWereNamedInALocalesOwnDigitsAreRead() throws IOException {
    VOTERS.forEach(cluster::stop);
    for (Path file : cluster.filesOf("a")) {
      if (file.endsWith("log/000000000001.log")) {
        Files.move(file, file.resolveSibling(String.format(Locale.of("ar", "EG"), "%012d.log", 1)));
      }
    }
    assertTrue(new ShardFolders(cluster.folderOf("a")).lastCommit(2) > 0);
    cluster.start("a");

    assertWhole("a");
  }

  @Test
  void aReplicaFetchesTheWritesAndLoadsThatItMissed() {
    cluster.stop("c");
    write(LEFT, 10);
    write(RIGHT, 10_500);
    write(RIGHT, 10);
    cluster.stop("a");
    cluster.start("c");

    assertWhole("c");
    write(LEFT, 10_500);
    assertWhole("c");
  }

  @Test
  void aWipedReplicaCopiesAPeerThatHasForgottenItsHistory() throws IOException {
    cluster.stop("c");
    Folders.delete(cluster.folderOf("c"));
    Term large = Term.string("x".repeat(1 << 20));
    for (int i = 0; i < 10; i++) {
      Quad quad = new Quad(Term.iri("urn:large:" + i), LocalCluster.PREDICATE, large, RIGHT);
      cluster.write(insert(List.of(quad)));
      written.add(quad);
    }
    cluster.stop("b");
    await(() -> !Files.exists(cluster.folderOf("a").resolve("shard-2/log/000000000001.log")));
    cluster.start("c");

    assertWhole("c");
    assertTrue(Files.exists(cluster.folderOf("c").resolve("shard-2/data-1")));
  }

  @Test
  void eachKindOfFileIsRepairedAfterAFlippedBitOrACut() throws IOException {
    for (String kind : List.of("/log/", "/data-", "/loads/")) {
      for (boolean cut : List.of(false, true)) {
        cluster.stop("b");
        for (Path file : cluster.filesOf("b")) {
          if (file.toString().contains(kind) && cut) {
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 45));
          } else if (file.toString().contains(kind)) {
            flipABit(file);
          }
        }
        write(LEFT, 5);
        cluster.start("b");

        assertWhole("b");
      }
    }
  }

  @Test
  void theScrubRepairsDamageWhileRunning() throws IOException {
    await(() -> cluster.server("b").status().getFirst().diskBytes() > 0);
    Path damaged = cluster.folderOf("b").resolve("shard-0/data-0");
    for (Path file : Folders.list(damaged)) {
      flipABit(file);
    }

    await(() -> !Files.exists(damaged));

    assertWhole("b");
  }

  @Test
  void aReplicaThatCannotWriteItsLogAcknowledgesNothingAndStillAnswers() throws IOException {
    cluster.stop("b");
    cluster.start("b");
    assertWhole("b");
    for (int number = 2; number < 2_000; number++) {
      Files.createDirectory(
          cluster.folderOf("b").resolve("shard-2/log/%012d.log".formatted(number)));
    }
    write(RIGHT, 5);
    cluster.stop("c");

    HindsightException failure = assertThrows(HindsightException.class, () -> write(RIGHT, 5));

    assertEquals(ErrorCode.WRITE_NOT_APPLIED, failure.code());
    assertWhole("b");
    for (Path obstacle : Folders.list(cluster.folderOf("b").resolve("shard-2/log"))) {
      if (Files.isDirectory(obstacle)) {
        Files.delete(obstacle);
      }
    }
    write(RIGHT, 5);
    cluster.stop("a");
    cluster.stop("b");
    cluster.start("b");
    assertWhole("b");
  }

  @Test
  void aNewNodeTakesOverFromADroppedOne() {
    cluster.start("d");
    for (int shard = 0; shard < 3; shard++) {
      cluster.amend(new LayoutChange.AddFollower(shard, "d"));
    }
    write(LEFT, 10);
    assertWhole("d");
    for (int shard = 0; shard < 3; shard++) {
      cluster.amend(new LayoutChange.AddVoter(shard, "d"));
      cluster.amend(new LayoutChange.DropNode(shard, "a"));
    }
    cluster.stop("b");
    write(LEFT, 10);

    assertWhole("d");
    await(
        () ->
            Stream.of(cluster.folderOf("a").toFile().list())
                .allMatch(List.of("keeper", "pulse")::contains));
  }

  @Test
  void aShardSplitsWhileOneReplicaIsAway() throws IOException {
    cluster.stop("c");
    write(LEFT, 10);
    cluster.amend(new LayoutChange.SplitShard(0));
    assertWhole("a");
    write(LEFT, 30);
    assertWhole("a");

    Folders.delete(cluster.folderOf("c"));
    cluster.start("c");
    write(LEFT, 10_500);

    VOTERS.forEach(this::assertWhole);
    await(() -> Files.exists(cluster.folderOf("a").resolve("shard-3/data-1/in-range")));
    assertWhole("a");
    cluster.stop("a");
    cluster.start("a");
    assertWhole("a");
  }

  /** The ledger goes by what the dead node last reported. */
  @Test
  void aDroppedNodeKeepsItsFolderUntilTheOthersServeTheShard() throws IOException {
    cluster.amend(new LayoutChange.DropNode(2, "b"));
    await(
        () ->
            cluster.ledger.commits(2, 0, 0, 0).join().truncatedThrough()
                == cluster.ledger.latest().lastCommit(2));
    cluster.stop("c");
    Folders.delete(cluster.folderOf("c"));
    cluster.amend(new LayoutChange.DropNode(2, "a"));
    await(() -> cluster.server("a").status().size() == 2);

    cluster.start("c");
    cluster.amend(new LayoutChange.AddFollower(2, "a"));
    assertWhole("c");
  }
}
