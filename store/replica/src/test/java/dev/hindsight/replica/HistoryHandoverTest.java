package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.replica.history.Impact;
import dev.hindsight.replica.history.RollbackCheckpoints;
import dev.hindsight.storage.FrozenSegments;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retained changes and rollback states outlast splits, moves, restarts and damage. */
class HistoryHandoverTest {
  private static final String ANSWERED = "answered";
  private static final int WHOLE = 2;
  private static final int HALF = 3;
  private static final int QUARTER = 5;

  @TempDir Path folder;
  private LocalCluster cluster;
  private Network reader;
  private long load;
  private long replacement;

  @BeforeEach
  void start() {
    cluster = new LocalCluster(folder);
    cluster.raiseLevel();
    reader = cluster.networks.start("reader");
    load = cluster.write(insert(quads(RIGHT, 0, 90_000)));
    replacement = cluster.write(Write.of(List.of(RIGHT), List.of(), quads(RIGHT, 0, 2_500)));
    VOTERS.forEach(cluster::content);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private String outcome(String node, int shard, ReplicaRequest request) {
    try {
      Fiber.await(reader.call(node, Service.REPLICA, request.encode(shard), 30_000));
      return ANSWERED;
    } catch (HindsightException refusal) {
      return refusal.code().name();
    }
  }

  private String readLoad(String node, int shard) {
    return outcome(node, shard, new ReplicaRequest.ReadChanges(0, 0, load, load, 500));
  }

  private String readState(String node, int shard) {
    return outcome(node, shard, new ReplicaRequest.ReadKept(0, 1, 0, load, load));
  }

  private Path stateOn(String node) {
    return cluster.folderOf(node).resolve("shard-2/kept/" + load + "-" + (replacement - 1));
  }

  /** Nobody can list the history of the store's first shard, as if that took long. */
  private void holdHistoryBack() {
    cluster.unreachable =
        (shard, request) -> shard == WHOLE && request instanceof ReplicaRequest.ListHistory;
  }

  private void releaseHistory() {
    cluster.unreachable = (_, _) -> false;
  }

  private void split(int shard) {
    cluster.amend(new LayoutChange.SplitShard(shard));
    VOTERS.forEach(cluster::content);
  }

  private boolean canSpare(String node) {
    return new Successors(reader, cluster.ledger.latest()).canSpare(node);
  }

  @Test
  void aQuarterGetsTheHistoryThatItsHalfStillLacked() {
    holdHistoryBack();
    split(WHOLE);
    split(HALF);
    assertEquals("NOT_READY", readLoad("a", QUARTER));
    releaseHistory();
    await(() -> readLoad("a", QUARTER).equals(ANSWERED));
    assertEquals(ANSWERED, readState("a", QUARTER));
  }

  @Test
  void aHalfStillAwaitsItsParentsHistoryAfterARestart() {
    holdHistoryBack();
    split(WHOLE);
    VOTERS.forEach(cluster::stop);
    VOTERS.forEach(cluster::start);
    VOTERS.forEach(cluster::content);
    assertEquals("NOT_READY", readLoad("a", HALF));
    releaseHistory();
    await(() -> readLoad("a", HALF).equals(ANSWERED));
  }

  /** Even if its heirs have forgotten it, as those of the previous release did at a restart. */
  @Test
  void aNodeCanBeSparedOnlyOnceItsHistoryHasBeenFetched() throws IOException {
    holdHistoryBack();
    split(WHOLE);
    VOTERS.forEach(cluster::stop);
    for (String node : VOTERS) {
      Files.deleteIfExists(cluster.folderOf(node).resolve("shard-3/changes-0/lenders"));
    }
    VOTERS.forEach(cluster::start);
    VOTERS.forEach(cluster::content);
    assertFalse(canSpare("a"));
    releaseHistory();
    await(() -> canSpare("a"));
    assertTrue(VOTERS.stream().filter(node -> readLoad(node, HALF).equals(ANSWERED)).count() >= 2);
  }

  @Test
  void aDamagedOrMissingStateIsFetchedAgainUnasked() throws IOException {
    cluster.stop("a");
    cluster.stop("b");
    Path segment =
        Folders.list(stateOn("a")).stream()
            .filter(FrozenSegments::isSegment)
            .findAny()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 2] ^= 4;
    Files.delete(segment);
    Files.write(segment, bytes);
    Folders.delete(stateOn("b"));
    for (String node : List.of("a", "b")) {
      cluster.start(node);
      await(() -> isSound(stateOn(node)));
    }
    assertEquals(ANSWERED, readState("a", WHOLE));
  }

  private static boolean isSound(Path state) {
    try {
      for (Path file : Folders.list(state)) {
        if (FrozenSegments.isSegment(file)) {
          FrozenSegments.check(file);
        }
      }
      FrozenSegments.check(state.resolve(FrozenSegments.MANIFEST));
      return true;
    } catch (IOException | HindsightException _) {
      return false;
    }
  }

  @Test
  void oneDeletedFileOfALoadIsFetchedAgainUnasked() throws IOException {
    cluster.stop("a");
    Path file = cluster.folderOf("a").resolve("shard-2/changes-0/" + load + "/0");
    Files.delete(file);
    cluster.start("a");
    await(() -> Files.exists(file));
  }

  @Test
  void reloadsThatChangeLittleDoNotPushOutAState() throws IOException {
    long last = 0;
    for (int night = 1; night <= 6; night++) {
      cluster.write(insert(quads(RIGHT, 0, 2_500 + night)));
      last = cluster.write(Write.of(List.of(RIGHT), List.of(), quads(RIGHT, 0, 2_500 + night)));
    }
    assertTrue(isKeptOnceMeasured(last));
    for (int bulk = 1; bulk <= 5; bulk++) {
      last = cluster.write(insert(quads(RIGHT, bulk * 3_000, bulk * 3_000 + 2_000)));
      assertEquals(bulk < 5, isKeptOnceMeasured(last));
    }
  }

  @Test
  void norDoSmallReplacementsWhoseOwnStatesOutlastIdleOnes() throws IOException {
    long small = 0;
    for (int night = 1; night <= 6; night++) {
      small =
          cluster.write(Write.of(List.of(RIGHT), List.of(), quads(RIGHT, night, 2_500 + night)));
    }
    for (int idle = 0; idle <= RollbackCheckpoints.MOST_LESSER; idle++) {
      cluster.write(Write.of(List.of(RIGHT), List.of(), quads(RIGHT, 6, 2_506)));
    }
    assertTrue(isKeptOnceMeasured(small));
    assertTrue(Files.exists(stateOn("a").resolveSibling((small - 1) + "-" + (small - 1))));
  }

  @Test
  void aShardThatABulkWriteLeftAloneKeepsItsStateThroughIdleReloads() throws IOException {
    Term hub = Term.iri("urn:hub");
    long bulk =
        cluster.write(
            insert(
                quads(LEFT, 0, 3_000).stream()
                    .map(quad -> new Quad(hub, quad.predicate(), quad.object(), LEFT))
                    .toList()));
    for (int reload = 0; reload <= RollbackCheckpoints.MOST_LESSER; reload++) {
      cluster.write(Write.of(List.of(), quads(LEFT, 0, 2_000), List.of()));
    }
    cluster.content("a");
    List<Path> folders =
        List.of(
            cluster.folderOf("a").resolve("shard-0/kept"),
            cluster.folderOf("a").resolve("shard-1/kept"));
    folders.forEach(HistoryHandoverTest::awaitRatings);
    cluster.stop("a");
    for (Path kept : folders) {
      RollbackCheckpoints states = new RollbackCheckpoints(kept);
      states.maintain(() -> 1L << 40, 1L << 40);
      assertTrue(states.marks().containsKey(bulk), states.describe());
    }
  }

  private static void awaitRatings(Path kept) {
    await(
        () ->
            SharedDisk.children(kept)
                .noneMatch(state -> Files.exists(state.resolve(Impact.UNSURE.mark()))));
  }

  private boolean isKeptOnceMeasured(long commit) throws IOException {
    cluster.content("a");
    Path kept = stateOn("a").getParent();
    assertTrue(Files.exists(kept.resolve((commit - 1) + "-" + (commit - 1))));
    awaitRatings(kept);
    cluster.stop("a");
    new RollbackCheckpoints(kept).maintain(() -> 1L << 40, 1L << 40);
    boolean isKept = Files.exists(stateOn("a"));
    cluster.start("a");
    return isKept;
  }
}
