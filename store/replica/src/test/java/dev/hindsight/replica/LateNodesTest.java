package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.ledger.Command;
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.replica.salvage.SavedWrites;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Disks are put back to before a write to the second shard, whose nodes keep no log. Its replica z
 * is not put back, and in some tests neither is keeper d.
 */
class LateNodesTest {
  private static final Layout LAYOUT =
      Layout.EMPTY
          .with(
              new LayoutChange.AddStore(
                  "left", List.of(List.of("b", "c", "d"), List.of("x", "y", "z"))))
          .with(new LayoutChange.AddStore("right", List.of(List.of("b"))))
          .with(new LayoutChange.AddStore("third", List.of(List.of("c"))));
  private static final String[] ALL_BUT_Z = {LEDGER, "b", "c", "d", "x", "y"};

  @TempDir Path folder;
  @TempDir Path copies;
  private final Set<Quad> present = new HashSet<>();
  private KeptCluster cluster;
  private List<Quad> shared;
  private List<Quad> lost;
  private long lostVersion;
  private int used;

  @BeforeEach
  void branchOff() throws IOException {
    cluster = new KeptCluster(folder, LAYOUT);
    shared = write(10);
    present.addAll(shared);
    cluster.stop(ALL_BUT_Z);
    cluster.copyTo(copies, ALL_BUT_Z);
    cluster.start(ALL_BUT_Z);
    cluster.awaitReady();
    takeVersionsThrough(cluster.catalog().version() + 10);
    lost = write(20);
    lostVersion = cluster.catalog().lastCommit(1);
    cluster.content("z");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private List<Quad> write(int count) {
    List<Quad> quads =
        quads(LEFT, used, used + 1_000).stream()
            .filter(quad -> LAYOUT.shard(1).owns(quad.subject().hash()))
            .limit(count)
            .toList();
    used += 1_000;
    cluster.write(insert(quads));
    return quads;
  }

  private void takeVersionsThrough(long version) {
    while (cluster.catalog().version() < version) {
      cluster.ledger.amend(new Change.Setting("filler", "" + cluster.catalog().version())).join();
    }
  }

  private void putBackAllBut(String... late) throws IOException {
    cluster.stop("z");
    cluster.stop(ALL_BUT_Z);
    cluster.putBack(
        copies,
        Stream.of(ALL_BUT_Z).filter(node -> !List.of(late).contains(node)).toArray(String[]::new));
    await(() -> Stream.of("b", "c", "x", "y").allMatch(node -> cluster.server(node).ready()));
  }

  /** Gives the new era. */
  private long restartLedger() {
    cluster.stop(LEDGER);
    cluster.start(LEDGER);
    return cluster.catalog().timeline().era();
  }

  private long promiseOf(String node) {
    byte[] answer = cluster.ask(node, new ReplicaRequest.ListRemains("left"));
    return RecoverableFiles.decode(new Decoder(answer)).metadata().promise();
  }

  private void awaitFence() {
    await(() -> cluster.catalog().outages().fenced() != 0);
  }

  private void assertDiscardKeepsThePresentAndSavesTheRest(Salvage salvage) throws IOException {
    assertHasTheLostWrite(salvage.save(false));
    salvage.discard();
    cluster.awaitReady();
    assertEquals(present, cluster.content("z"));
    assertEquals(present, cluster.content("x"));
  }

  private void assertHasTheLostWrite(SavedWrites saved) throws IOException {
    List<SavedWrites.Patch> patches = saved.patches();
    assertEquals(1, patches.size());
    Path file = patches.getFirst().file();
    assertEquals(new SavedWrites.Patch(file, lost.size(), 0, false), patches.getFirst());
    String rows = Files.readString(file);
    lost.forEach(quad -> assertTrue(rows.contains("A " + quad.subject() + " "), rows));
  }

  @Test
  void aReplicaWithAHigherPromiseFencesItsStoreAndStopsNoLedger() throws IOException {
    restartLedger();
    long lostEra = restartLedger();
    await(() -> promiseOf("z") >= lostEra);
    putBackAllBut();
    await(() -> cluster.server("d").ready());
    present.addAll(write(5));
    // So the cold start comes before the fence.
    cluster.deaf.add("z");
    cluster.start("z");
    await(() -> cluster.catalog().timeline().era() > lostEra);
    cluster.deaf.clear();
    awaitFence();
  }

  /** Without this step, the return of z would begin a cold start amid the salvage. */
  private void putBackAndPassTheLostEra() throws IOException {
    long lostEra = cluster.catalog().timeline().era();
    putBackAllBut();
    cluster.passEra(lostEra);
  }

  private void awaitSetAside() {
    await(() -> Files.exists(folder.resolve("z/aside/shard-1.1")));
  }

  @Test
  void aReplicaThatIsAheadButHasMissedAWriteSetsItsFolderAside() throws IOException {
    putBackAndPassTheLostEra();
    present.addAll(write(5));
    assertTrue(cluster.catalog().lastCommit(1) < lostVersion);
    cluster.start("z");
    awaitFence();
    awaitSetAside();

    Salvage salvage = cluster.salvage("left");
    salvage.export();
    assertDiscardKeepsThePresentAndSavesTheRest(salvage);
  }

  @Test
  void oneDiscardSufficesThoughTheReplicaFoundItsStoreFencedAlready() throws IOException {
    putBackAndPassTheLostEra();
    present.addAll(write(5));
    LostCommits.fence(cluster.ledger, LAYOUT.shard(1)).join();
    cluster.start("z");

    Salvage salvage = cluster.salvage("left");
    salvage.export();
    salvage.discard();
    awaitSetAside();
    assertEquals(0, cluster.catalog().outages().fenced());
  }

  /** Unless the present has written too, it is only ahead, and an export has its write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatFindsItsStoreFencedAlreadyHasItsWriteSaved(boolean written) throws IOException {
    putBackAndPassTheLostEra();
    if (written) {
      takeVersionsThrough(lostVersion);
      present.addAll(write(5));
    }
    LostCommits.fence(cluster.ledger, LAYOUT.shard(1)).join();
    cluster.start("z");

    Salvage salvage = cluster.salvage("left");
    assertEquals(present.size() + (written ? 0 : lost.size()), salvage.export().quads());
    assertHasTheLostWrite(salvage.save(written));
  }

  @Test
  void soItIsByALoadIfItsShardHasBeenSplit() throws IOException {
    putBackAndPassTheLostEra();
    cluster.amend(new LayoutChange.SplitShard(1));
    LostCommits.fence(cluster.ledger, LAYOUT.shard(1)).join();
    cluster.start("z");

    Salvage salvage = cluster.salvage("left");
    assertEquals(present.size(), salvage.export().quads());
    assertHasTheLostWrite(salvage.save(true));
  }

  private Salvage salvageOfTwoBranchesThatEndAtOneVersion() throws IOException {
    LateKeeperTest.leaveOnlyAnImageOf(1, lostVersion, cluster);
    putBackAllBut("d");
    takeVersionsThrough(lostVersion - 1);
    present.addAll(write(5));
    cluster.content("x", "y");
    cluster.start("d");
    awaitFence();
    cluster.start("z");

    return cluster.salvage("left");
  }

  @Test
  void aSalvageTellsApartTwoBranchesThatEndAtOneVersion() throws IOException {
    Salvage salvage = salvageOfTwoBranchesThatEndAtOneVersion();
    Salvage.Findings found = salvage.export();
    assertEquals(List.of(), found.losses());
    assertEquals(shared.size() + lost.size(), found.quads());
    assertHasTheLostWrite(salvage.save(false));
  }

  @Test
  void andCanDiscardTheOneThatWasLeftBehind() throws IOException {
    Salvage salvage = salvageOfTwoBranchesThatEndAtOneVersion();
    assertTrue(salvage.export().mayDiscard());
    assertDiscardKeepsThePresentAndSavesTheRest(salvage);
  }

  private String rowsOf(SavedWrites saved) throws IOException {
    StringBuilder rows = new StringBuilder();
    for (SavedWrites.Patch patch : saved.patches()) {
      rows.append(Files.readString(patch.file()));
    }
    return rows.toString();
  }

  private static boolean adds(String rows, Quad quad) {
    return rows.contains("A " + quad.subject() + " ");
  }

  private Set<Quad> lostBranch() {
    return Set.copyOf(Stream.concat(shared.stream(), lost.stream()).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eitherBranchCanStayAfterADiscardHasDiedAndTheLedgerHasRestarted(boolean loads)
      throws IOException {
    salvageOfTwoBranchesThatEndAtOneVersion();
    Salvage dying =
        cluster.salvage(
            "left",
            cluster.watched(
                (_, arguments) -> {
                  if (arguments.stream().anyMatch(Command.Salvage.class::isInstance)) {
                    throw new IllegalStateException("killed");
                  }
                }));
    dying.export();
    assertThrows(IllegalStateException.class, dying::discard);
    assertTrue(Files.exists(folder.resolve("z/aside/shard-1.1")));
    cluster.wipe("salvage");

    Salvage salvage = cluster.salvage("left");
    assertEquals(List.of(), salvage.export().losses());
    restartLedger();
    if (loads) {
      String rows = rowsOf(salvage.save(true));
      salvage.load();
      cluster.awaitReady();
      assertEquals(lostBranch(), cluster.content("x"));
      present.forEach(quad -> assertTrue(shared.contains(quad) || adds(rows, quad), rows));
    } else {
      assertDiscardKeepsThePresentAndSavesTheRest(salvage);
    }
  }

  /** Nothing would take the lost write out of its folder. */
  @Test
  void aDiscardWaitsForASilentReplicaAndNoSalvagePassesOverOneThatReturns() throws IOException {
    salvageOfTwoBranchesThatEndAtOneVersion();
    cluster.stop("z");
    Salvage salvage = cluster.salvage("left");

    assertTrue(salvage.export().againstDiscard().startsWith("z may have writes"));
    assertThrows(HindsightException.class, salvage::discard);
    cluster.start("z");
    String refusal = assertThrows(HindsightException.class, salvage::load).getMessage();
    assertTrue(refusal.contains("has come back during the export"), refusal);
  }

  @Test
  void replicasThatAreAllAheadKeepWhatBothBranchesHave() throws IOException {
    long lostEra = cluster.catalog().timeline().era();
    cluster.stop("z");
    cluster.stop(ALL_BUT_Z);
    cluster.putBack(copies, LEDGER, "b", "c", "d");
    cluster.passEra(lostEra);
    await(() -> Stream.of("b", "c", "d").allMatch(node -> cluster.server(node).ready()));
    cluster.start("x", "y", "z");
    awaitFence();

    Salvage salvage = cluster.salvage("left");
    assertTrue(salvage.export().mayDiscard());
    String rows = rowsOf(salvage.save(false));
    lost.forEach(quad -> assertTrue(adds(rows, quad), rows));
    salvage.discard();
    cluster.awaitReady();
    assertEquals(present, cluster.content("x", "y", "z"));
  }

  /** Neither ledger lists the write that it gave the last version to. */
  private void endAtOneVersionThatNoLogDescribes(String... late) throws IOException {
    long lostEra = cluster.catalog().timeline().era();
    putBackAllBut(late);
    takeVersionsThrough(lostVersion - 1);
    present.addAll(write(5));
    assertEquals(lostVersion, cluster.catalog().lastCommit(1));
    cluster.standInUntilForgotten("z", 1, copies);
    cluster.passEra(lostEra);
  }

  @Test
  void oneDiscardSufficesThoughTheLedgerHasForgottenTheWriteThatAReplicaLacks() throws IOException {
    endAtOneVersionThatNoLogDescribes();
    LostCommits.fence(cluster.ledger, LAYOUT.shard(1)).join();
    cluster.start("z");

    Salvage salvage = cluster.salvage("left");
    salvage.export();
    assertDiscardKeepsThePresentAndSavesTheRest(salvage);
  }

  private void fenceForBranchesThatNoLogTellsApart() throws IOException {
    LateKeeperTest.leaveOnlyAnImageOf(1, lostVersion, cluster);
    endAtOneVersionThatNoLogDescribes("d");
    cluster.start("d");
    awaitFence();
    cluster.start("z");
  }

  @Test
  void ifNoLogTellsTwoBranchesApartMostVotersDo() throws IOException {
    fenceForBranchesThatNoLogTellsApart();

    Salvage salvage = cluster.salvage("left");
    Salvage.Findings found = salvage.export();
    assertEquals(List.of(), found.losses());
    assertEquals(lostBranch().size(), found.quads());
    assertDiscardKeepsThePresentAndSavesTheRest(salvage);
  }

  @Test
  void ifNothingDoesASalvageSaysSoAndSavesBoth() throws IOException {
    fenceForBranchesThatNoLogTellsApart();
    cluster.stop("y");
    cluster.wipe("y");
    cluster.start("y");

    Salvage salvage = cluster.salvage("left");
    Salvage.Findings found = salvage.export();
    assertTrue(found.losses().toString().contains("no log tells"), found::toString);
    assertFalse(found.mayDiscard());
    String rows = rowsOf(salvage.save(true));
    salvage.load();
    cluster.awaitReady();
    Set<Quad> served = cluster.content("x");
    Stream.concat(present.stream(), lost.stream())
        .forEach(quad -> assertTrue(served.contains(quad) || adds(rows, quad), rows));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatTheLateKeeperHadMissedIsSavedToo(boolean forLoad) throws IOException {
    LateKeeperTest.leaveOnlyAnImageOf(1, lostVersion, cluster);
    cluster.stop("d");
    List<Quad> missed = write(7);
    cluster.content("z");
    cluster.stop(LEDGER, "b", "c", "x", "y", "z");
    cluster.putBack(copies, LEDGER, "b", "c", "x", "y");
    await(() -> Stream.of("b", "c", "x", "y").allMatch(node -> cluster.server(node).ready()));
    present.addAll(write(5));
    cluster.start("d");
    awaitFence();
    cluster.start("z");

    Salvage salvage = cluster.salvage("left");
    salvage.export();
    String rows = rowsOf(salvage.save(forLoad));
    missed.forEach(quad -> assertTrue(adds(rows, quad), rows));
  }
}
