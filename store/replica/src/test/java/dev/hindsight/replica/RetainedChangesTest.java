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
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.replica.history.ChangeBudget;
import dev.hindsight.replica.history.ChangeClock;
import dev.hindsight.replica.history.ChangeLog;
import dev.hindsight.replica.history.HistoryListing;
import dev.hindsight.replica.history.RunningAges;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.ReplicaWait;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.LoggedChange;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each replica's changes, from version 0 on, must add up to what it holds. */
class RetainedChangesTest {
  private static final Term SIDE = Term.iri("http://example.org/side");

  @TempDir Path folder;
  private LocalCluster cluster;
  private Network reader;
  private long cleared;

  @BeforeEach
  void start() {
    cluster = new LocalCluster(folder);
    reader = cluster.networks.start("reader");
    cluster.write(insert(quads(LEFT, 0, 90_000)));
    cluster.write(insert(quads(SIDE, 0, 18_000)));
    cluster.write(insert(quads(RIGHT, 0, 10)));
    cleared = cluster.write(Write.of(List.of(SIDE, RIGHT), quads(LEFT, 0, 9), quads(SIDE, 5, 15)));
    cluster.write(insert(quads(RIGHT, 20, 30)));
    VOTERS.forEach(cluster::content);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aNewReplicaLearnsHowFarABackupHasCome() {
    cluster.raiseLevel();
    VOTERS.forEach(each -> ask(each, 0, new ReplicaRequest.NoteBackup(0, 7, cleared)));
    cluster.start("d");
    cluster.amend(new LayoutChange.AddFollower(0, "d"));
    cluster.content("d");
    await(
        () ->
            HistoryListing.decode(ask("d", 0, new ReplicaRequest.ListHistory(0, 0)))
                .backups()
                .stream()
                .anyMatch(mark -> mark.backup() == 7 && mark.through() == cleared));
  }

  /** Like a gateway, it waits for a replica whose history is still being copied. */
  private byte[] ask(String node, int shard, ReplicaRequest request) {
    ReplicaWait wait = new ReplicaWait(cluster.ledger.latest().layout().shard(shard));
    while (true) {
      try {
        return Fiber.await(reader.call(node, Service.REPLICA, request.encode(shard), 30_000));
      } catch (HindsightException failure) {
        wait.heard(node, failure);
        if (!wait.pause()) {
          throw failure;
        }
      }
    }
  }

  private void replay(String node, Shard shard, Set<Quad> state) {
    long last = cluster.ledger.latest().lastCommit(shard.id());
    for (long reached = 0; reached < last; ) {
      LoggedChange.Page page =
          LoggedChange.Page.decode(
              ask(node, shard.id(), new ReplicaRequest.ReadChanges(0, reached, last, last, 500)));
      for (LoggedChange logged : page.changes()) {
        ShardChange change = ShardChange.decode(new Decoder(logged.change()));
        change.deletes().stream()
            .filter(quad -> shard.owns(quad.subject().hash()))
            .forEach(state::remove);
        for (int source = logged.clears() ? -1 : 0;
            source < logged.subtracted() + logged.added();
            source++) {
          read(node, shard.id(), logged.version(), source)
              .forEach(source < logged.subtracted() ? state::remove : state::add);
        }
        change.inserts().stream()
            .filter(quad -> shard.owns(quad.subject().hash()))
            .forEach(state::add);
      }
      reached = page.reached();
    }
  }

  private List<Quad> read(String node, int shard, long version, int source) {
    return read(() -> node, shard, version, source);
  }

  private List<Quad> read(Supplier<String> nextNode, int shard, long version, int source) {
    List<Quad> all = new ArrayList<>();
    for (var page = new LoggedChange.Quads(0, 0, true, new byte[0]); page.more(); ) {
      page =
          LoggedChange.Quads.decode(
              ask(
                  nextNode.get(),
                  shard,
                  new ReplicaRequest.ReadChangedQuads(
                      0, version, source, page.edition(), page.reached())));
      for (Decoder in = new Decoder(page.terms()); in.hasMore(); ) {
        all.add(new Quad(in.term(), in.term(), in.term(), in.term()));
      }
    }
    return all;
  }

  /** It may refuse for a while, but must never give anything else. */
  private void assertWhole(String node) {
    Set<Quad> content = cluster.content(node);
    Set<Quad> state = new HashSet<>();
    await(
        () -> {
          state.clear();
          try {
            cluster.ledger.latest().layout().shardsOn(node).stream()
                .filter(shard -> !shard.retired())
                .forEach(shard -> replay(node, shard, state));
            return true;
          } catch (HindsightException refusal) {
            return false;
          }
        });
    assertEquals(content, state);
  }

  @Test
  void whatAKilledNodeLeavesIsEnough() throws IOException {
    for (int from = 100; from < 1_000; from += 10) {
      cluster.write(insert(quads(RIGHT, from, from + 10)));
    }
    cluster.content("a");
    Path shard = cluster.folderOf("a").resolve("shard-2");
    await(() -> new ShardFolder(shard).flushedVersion() > cleared);
    // Stopping saves the changes that are still in memory, and a kill would not.
    byte[] atKill = Files.readAllBytes(shard.resolve("changes-0/open"));
    long flushed = new ShardFolder(shard).flushedVersion();
    VOTERS.forEach(cluster::stop);
    assertTrue(flushed < cluster.ledger.latest().version());
    Folders.delete(shard.resolve("changes-0"));
    Files.write(Files.createDirectory(shard.resolve("changes-0")).resolve("open"), atKill);
    cluster.start("a");
    assertWhole("a");
  }

  @Test
  void theyFollowASplitAndAMoveToAnotherNode() {
    cluster.amend(new LayoutChange.SplitShard(0));
    cluster.write(insert(quads(SIDE, 50, 80)));
    await(() -> VOTERS.stream().allMatch(cluster::serves));
    cluster.start("d");
    cluster.amend(new LayoutChange.AddFollower(3, "d"));
    cluster.content("d");
    cluster.amend(new LayoutChange.AddVoter(3, "d"));
    for (String node : VOTERS) {
      cluster.amend(new LayoutChange.DropNode(3, node));
    }
    await(
        () ->
            VOTERS.stream()
                .allMatch(node -> Files.notExists(cluster.folderOf(node).resolve("shard-3"))));
    VOTERS.forEach(cluster::stop);
    assertWhole("d");
  }

  @Test
  void damagedAndLostFilesAreFetchedAgain() throws IOException {
    cluster.stop("a");
    for (Path file : cluster.filesOf("a")) {
      if (file.toString().contains("shard-0/changes-")
          || file.toString().matches(".*/changes-0/\\d+/.*")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[Math.min(60, bytes.length / 2)] ^= 4;
        Files.delete(file);
        Files.write(file, bytes);
      }
    }
    Folders.delete(cluster.folderOf("a").resolve("shard-2/changes-0"));
    cluster.start("a");
    awaitFirstLoadUnasked();
    assertWhole("a");
  }

  /** As when the scrub has deleted them, and the node is killed before it has fetched them. */
  @Test
  void aLoadsFilesThatWereLostBeforeARestartAreFetchedAgain() throws IOException {
    cluster.stop("a");
    Folders.delete(cluster.folderOf("a").resolve("shard-1/changes-0/1"));
    cluster.start("a");
    awaitFirstLoadUnasked();
    assertWhole("a");
  }

  private void awaitFirstLoadUnasked() {
    Path load = Path.of("shard-1/changes-0/1/0");
    await(
        () -> {
          try {
            return Files.mismatch(
                    cluster.folderOf("a").resolve(load), cluster.folderOf("b").resolve(load))
                < 0;
          } catch (IOException deleted) {
            return false;
          }
        });
  }

  @Test
  void aReadingGoesOnAfterARestartAndClearedQuadsGetFilesOfTheirOwn() {
    Path kept = cluster.folderOf("a").resolve("shard-0/changes-0/" + cleared);
    await(() -> bytesIn(kept) < bytesIn(kept.resolveSibling("1")));
    for (long version : List.of(1L, cleared)) {
      int source = version == cleared ? LoggedChange.CLEARED : 0;
      AtomicInteger pages = new AtomicInteger();
      Supplier<String> restarting =
          () -> {
            if (pages.incrementAndGet() == 2) {
              cluster.stop("a");
              cluster.start("a");
              await(() -> cluster.serves("a"));
              reader = cluster.networks.start("reader-" + version);
            }
            return "a";
          };
      assertEquals(read("a", 0, version, source), read(restarting, 0, version, source));
      assertTrue(pages.get() > 2);
    }
  }

  private static long bytesIn(Path parent) {
    return SharedDisk.children(parent).mapToLong(file -> file.toFile().length()).sum();
  }

  /** All that the node has dated is put a month back, which is the same as a clock that jumps. */
  @Test
  void aTimeOfDayThatJumpsAheadDeletesNone() throws IOException {
    VOTERS.forEach(cluster::stop);
    Path shard = cluster.folderOf("a").resolve("shard-0");
    Instant then = Instant.now().minus(Duration.ofDays(30));
    List<Path> kept = Folders.list(shard.resolve("changes-0"));
    for (Path each : kept) {
      Files.setLastModifiedTime(each, FileTime.from(then));
    }
    Files.writeString(shard.resolve("changes.age"), Long.toString(then.getEpochSecond()));
    try (ChangeLog log =
        new ChangeLog(
            shard,
            cluster.ledger.latest().layout().shard(0),
            0,
            new ChangeBudget(shard.toFile()),
            Runnable::run)) {
      log.maintain();
    }
    assertEquals(kept, Folders.list(shard.resolve("changes-0")));

    // Release 0.4.0, which an operator may go back to, ages files by the time of day.
    Path fresh = Files.createFile(shard.resolve("fresh"));
    new ChangeClock(shard.resolve("changes-0")).setAge(fresh, 0);
    assertTrue(
        Files.getLastModifiedTime(fresh).toInstant().isAfter(then.plus(Duration.ofDays(29))));
  }

  @Test
  void theyGoAfterSevenDays() throws IOException {
    cluster.stop("a");
    Path changes = cluster.folderOf("a").resolve("shard-0/changes-0");
    for (Path each : Folders.list(changes)) {
      Files.setLastModifiedTime(
          each, FileTime.from(Instant.now().minus(Duration.ofHours(7 * 24 + 1))));
    }
    cluster.stop("b");
    cluster.stop("c");
    cluster.start("a");
    await(() -> SharedDisk.children(changes).findAny().isEmpty());
    HindsightException gone =
        assertThrows(
            HindsightException.class,
            () -> replay("a", cluster.ledger.latest().layout().shard(0), new HashSet<>()));
    assertEquals(ErrorCode.VERSION_GONE, gone.code());
  }

  @Test
  void aStartOnAClockThatWasAheadDoesNotAgeFilesThatAreCopiedLater(@TempDir Path shard)
      throws IOException {
    Path changes = Files.createDirectory(shard.resolve("changes-0"));
    new RunningAges(System::nanoTime)
        .set(shard.resolve("changes"), Duration.ofMillis(System.currentTimeMillis()).plusDays(30));
    Path copied = Files.createFile(changes.resolve("copied"));

    ChangeClock clock = new ChangeClock(changes);
    clock.catchUp();

    assertTrue(clock.ageMillis(copied) < Duration.ofDays(1).toMillis());
  }
}
