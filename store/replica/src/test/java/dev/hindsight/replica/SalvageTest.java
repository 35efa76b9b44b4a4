package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.PREDICATE;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Coverage;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.StagedSegments;
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.replica.salvage.SavedWrites;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Store right takes writes while store left is down, and a start is then forced from left alone.
 */
class SalvageTest {
  private static final Term GRAPH = Term.iri("http://example.org/graph");
  private static final Term EXTRA = Term.iri("urn:store:extra");
  private static final int LOAD = 10_500;

  @TempDir Path folder;
  private KeptCluster cluster;
  private final Set<Quad> written = new HashSet<>();

  @BeforeEach
  void start() {
    cluster =
        new KeptCluster(
            folder,
            Layout.EMPTY
                .with(new LayoutChange.AddStore("left", List.of(List.of("a"))))
                .with(new LayoutChange.AddStore("right", List.of(List.of("b"), List.of("c")))));
    add(quads(RIGHT, 0, 30));
    cluster.write(insert(quads(LEFT, 0, 3)));
    cluster.stop("a");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private long add(List<Quad> quads) {
    written.addAll(quads);
    return cluster.write(insert(quads).withNewGraphStore("right"));
  }

  private void forceFromLeft() throws IOException {
    cluster.stop(LEDGER, "b", "c");
    cluster.wipe(LEDGER);
    cluster.deaf.clear();
    cluster.start(LEDGER, "a");
    cluster.force(List.of("right"), List.of());
  }

  private Salvage fence() throws IOException {
    forceFromLeft();
    cluster.start("b", "c");
    return cluster.salvage("right");
  }

  private static void loadWithoutObjection(Salvage salvage) throws IOException {
    assertTrue(salvage.isNeeded());
    Salvage.Findings found = salvage.export();
    assertEquals(List.of(), found.losses());
    assertFalse(found.needsChoice(), found::toString);
    salvage.load();
  }

  private Map<Path, Long> checksums(String path) throws IOException {
    Map<Path, Long> sums = new TreeMap<>();
    try (Stream<Path> all = Files.walk(folder.resolve(path))) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        sums.put(folder.resolve(path).relativize(file), SegmentFile.of(0, 0, file).checksum());
      }
    }
    return sums;
  }

  @Test
  void everyWriteComesBackWithItsHomeAndTheOldFilesStayAsTheyWere() throws IOException {
    Term blank = Term.blank("b1");
    Term empty = Term.iri("urn:empty");
    add(quads(GRAPH, 0, LOAD));
    add(List.of(new Quad(blank, PREDICATE, blank, blank)));
    cluster.write(
        Write.of(List.of(), quads(RIGHT, 0, 9), List.of()).withHomes(Map.of(empty, "right")));
    quads(RIGHT, 0, 9).forEach(written::remove);
    forceFromLeft();
    Map<Path, Long> keeper = checksums("b/shard-1");
    Map<Path, Long> other = checksums("c/shard-2");
    cluster.start("b", "c");
    await(() -> cluster.server("c").awaited().contains("cluster salvage right"));

    loadWithoutObjection(cluster.salvage("right"));

    assertEquals(written, cluster.content("b", "c"));
    Stream.of(GRAPH, blank, empty).forEach(graph -> assertEquals(1, cluster.catalog().home(graph)));
    assertFalse(cluster.salvage("right").isNeeded());
    cluster.amend(new LayoutChange.SetAddress("any", ""));
    await(() -> Stream.of("b/shard-1", "c/shard-2").map(folder::resolve).noneMatch(Files::exists));
    assertEquals(keeper, checksums("b/aside/shard-1.1"));
    assertEquals(other, checksums("c/aside/shard-2.1"));
  }

  @Test
  void commitsThatNoReplicaAppliedComeFromTheLogAndFromStagedBatches() throws IOException {
    cluster.deaf.addAll(List.of("b", "c"));
    for (List<Quad> quads :
        List.of(quads(RIGHT, 30, 60), quads(GRAPH, 0, LOAD), quads(RIGHT, 60, 9_000))) {
      long before = cluster.catalog().lastCommit(2);
      written.addAll(quads);
      cluster.writer.write(insert(quads).withNewGraphStore("right"));
      await(() -> cluster.catalog().lastCommit(2) > before);
    }

    loadWithoutObjection(fence());

    assertEquals(written, cluster.content("b", "c"));
  }

  @Test
  void shardsAndAStoreOfTheLostBranchAloneComeBackAndTheirCommonWriteIsListed() throws IOException {
    cluster.amend(new LayoutChange.SplitShard(2));
    cluster.amend(new LayoutChange.AddStore("extra", List.of(List.of("c"))));
    cluster.awaitReady();
    add(quads(RIGHT, 30, 90));
    long common =
        add(Stream.concat(quads(RIGHT, 90, 99).stream(), quads(EXTRA, 0, 9).stream()).toList());
    fence();

    for (String store : List.of("right", "extra")) {
      Salvage salvage = cluster.salvage(store);
      Salvage.Findings found = salvage.export();
      assertEquals(List.of(), found.losses());
      assertEquals(1, found.torn().size(), found::toString);
      assertTrue(found.torn().getFirst().matches("version " + common + ",.* right and extra.*"));
      salvage.load();
    }

    assertEquals(written, cluster.content("b", "c"));
  }

  private Outcome repeat(String key) {
    return Fiber.await(cluster.ledger.submit(new Command.Recall(key)));
  }

  private void assertRefused(String key, String why) {
    String message = assertInstanceOf(Outcome.Refused.class, repeat(key)).message();
    assertTrue(message.contains(why), message);
  }

  @Test
  void aSalvagedWriteKeepsItsKeyAndOneToSeveralStoresNeedsThemAll() throws IOException {
    cluster.amend(new LayoutChange.AddStore("extra", List.of(List.of("c"))));
    cluster.awaitReady();
    Write alone = insert(quads(RIGHT, 30, 40)).withIdempotencyKey("alone 1");
    cluster.write(alone);
    cluster.write(Write.of(List.of(), quads(RIGHT, 30, 40), List.of()));
    List<Quad> both =
        Stream.of(RIGHT, EXTRA).flatMap(graph -> quads(graph, 50, 60).stream()).toList();
    written.addAll(both);
    cluster.write(insert(both).withIdempotencyKey("both 1"));
    Salvage right = fence();
    right.export();
    right.load();

    cluster.write(alone);
    assertRefused("alone 2", "another request");
    assertRefused("both 1", "2 stores, and was restored in only 1");
    Salvage extra = cluster.salvage("extra");
    extra.export();
    extra.load();
    assertInstanceOf(Outcome.Duplicate.class, repeat("both 1"));
    assertEquals(written, cluster.content("b", "c"));
  }

  @Test
  void theRepeatOfAWriteThatCameBackInPartIsRefused() throws IOException {
    cluster.write(insert(quads(RIGHT, 0, LOAD)).withIdempotencyKey("load"));
    forceFromLeft();
    cluster.wipe("c");
    cluster.start("b", "c");
    Salvage salvage = cluster.salvage("right");
    assertFalse(salvage.export().losses().isEmpty());
    salvage.load();

    assertRefused("load", "lost data");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoSalvagesAtOnceTheLaterDecisionIsRefused(boolean replace) throws IOException {
    add(quads(GRAPH, 0, 30));
    fence();
    Catalog seen = cluster.catalog();
    List<Outcome> outcomes = new ArrayList<>();
    for (boolean choice : List.of(true, replace)) {
      WriteId id = new WriteId(seen.version(), outcomes.size(), 0);
      Command decision =
          new Command.Salvage(id, 1, List.of(), choice, seen.layout().epoch(), Coverage.ALL);
      outcomes.add(Fiber.await(cluster.ledger.submit(decision)));
    }

    assertInstanceOf(Outcome.Committed.class, outcomes.getFirst());
    assertInstanceOf(Outcome.Refused.class, outcomes.getLast());
    loadWithoutObjection(cluster.salvage("right"));
    assertEquals(written, cluster.content("b", "c"));
  }

  @Test
  void discardingLeavesTheStoreAsThePresentHistoryHasIt() throws IOException {
    add(quads(GRAPH, 0, 30));
    cluster.content("b", "c");
    Salvage salvage = fence();

    assertTrue(salvage.export().mayDiscard());
    salvage.discard();

    assertEquals(Set.copyOf(quads(RIGHT, 0, 30)), cluster.content("b", "c"));
    assertTrue(Files.exists(folder.resolve("c/aside/shard-2.1")));
  }

  /** A replica's data does not say which write a version was, so it could keep the wrong one. */
  @Test
  void aStoreCannotGoOnIfBothBranchesGaveOutTheSameVersions() throws IOException {
    cluster.start("a");
    long shared = cluster.write(insert(quads(LEFT, 3, 6)));
    cluster.awaitReady();
    cluster.starved.addAll(List.of("a", "b", "c"));
    LedgerClient other = RemoteLedger.connect(cluster.networks.start("other"), List.of(LEDGER));
    for (int number = 0; number < 5; number++) {
      long before = cluster.ledgerIndex();
      other.submit(
          new Command.Amend(new WriteId(shared, number, 0), new Change.Setting("tail", "yes")));
      await(() -> cluster.ledgerIndex() > before);
    }
    other.close();
    cluster.networks.stop("other");
    cluster.stop(LEDGER);
    Files.move(folder.resolve(LEDGER), folder.resolve("old"));
    cluster.starved.removeAll(List.of("b", "c"));
    cluster.start(LEDGER);
    cluster.awaitReady();
    add(quads(RIGHT, 30, 60));
    cluster.stop(LEDGER, "b", "c");
    cluster.wipe(LEDGER);
    Files.move(folder.resolve("old"), folder.resolve(LEDGER));
    cluster.starved.clear();
    cluster.start(LEDGER);
    cluster.force(List.of("right"), List.of());
    cluster.start("b", "c");
    Salvage salvage = cluster.salvage("right");

    assertFalse(salvage.export().mayDiscard());
    salvage.load();
    assertEquals(written, cluster.content("b", "c"));
  }

  /** Each salvage used to be followed by a new fence. */
  @Test
  void aLogThatIsDamagedWhereItWasSetAsideIsReportedAndFencesOnlyOnce() throws IOException {
    add(quads(GRAPH, 0, 30));
    cluster.content("b", "c");
    fence();
    try (Stream<Path> files = Files.walk(folder.resolve("b/keeper/aside"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
    Salvage salvage = cluster.salvage("right");

    assertTrue(salvage.export().losses().toString().contains("is damaged"));
    salvage.load();
    assertEquals(written, cluster.content("b", "c"));
    assertFalse(cluster.salvage("right").isNeeded());
  }

  @Test
  void aStandbyKeepsItsShardsSinceItWouldRefuseTheirLoad() throws IOException {
    add(quads(GRAPH, 0, 30));
    cluster.content("b", "c");
    Salvage salvage = fence();
    cluster.write(Write.EMPTY.asStep(new Standby.Step(null, new Standby(true, 1, 1, 1, 1))));

    assertTrue(salvage.export().mayDiscard());
    assertTrue(
        assertThrows(HindsightException.class, salvage::load).getMessage().contains("standby"));
    salvage.discard();

    assertEquals(Set.copyOf(quads(RIGHT, 0, 30)), cluster.content("b", "c"));
  }

  @Test
  void writesThatTheDataFilesHaveAbsorbedCannotBeDiscarded() throws IOException {
    long version = add(quads(GRAPH, 0, LOAD));
    await(() -> new ShardFolder(folder.resolve("c/shard-2")).flushedVersion() == version);

    assertFalse(fence().export().mayDiscard());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageThatDiedBeforeItsLoadIsRunAgain(boolean exportIsLost) throws IOException {
    add(quads(GRAPH, 0, 30));
    fence();
    LedgerClient dying =
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, arguments) ->
                    arguments != null
                            && arguments[0] instanceof Command.Commit commit
                            && commit.record().empties(1)
                        ? CompletableFuture.completedFuture(Outcome.Refused.invalid("killed"))
                        : method.invoke(cluster.ledger, arguments));
    String failure =
        assertThrows(
                HindsightException.class,
                () -> loadWithoutObjection(cluster.salvage("right", dying)))
            .getMessage();
    assertEquals("killed", failure);
    assertTrue(cluster.catalog().outages().covers(1));
    if (exportIsLost) {
      cluster.wipe("salvage/right");
    }

    loadWithoutObjection(cluster.salvage("right"));

    assertEquals(written, cluster.content("b", "c"));
  }

  @Test
  void aClientsReplacementThatOvertakesTheLoadIsNotUndone() throws IOException {
    add(quads(GRAPH, 0, 30));
    fence();
    LedgerClient overtaken =
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, arguments) -> {
                  if (arguments != null
                      && arguments[0] instanceof Command.Commit commit
                      && commit.record().empties(1)) {
                    return CompletableFuture.runAsync(this::replaceAndWriteOnce)
                        .thenCompose(_ -> cluster.ledger.submit(commit));
                  }
                  return method.invoke(cluster.ledger, arguments);
                });
    Salvage salvage = cluster.salvage("right", overtaken);
    salvage.export();

    String failure = assertThrows(HindsightException.class, salvage::load).getMessage();

    assertTrue(failure.contains("another write has replaced"), failure);
    assertEquals(Set.copyOf(quads(RIGHT, 100, 120)), cluster.content("b", "c"));
    assertFalse(cluster.salvage("right").isNeeded());
  }

  private void replaceAndWriteOnce() {
    if (cluster.catalog().outages().covers(1)) {
      cluster.write(insert(quads(RIGHT, 100, 110)).emptying(2));
      add(quads(RIGHT, 110, 120));
    }
  }

  @Test
  void aStoreWhoseDisksAreGoneSaysSoAndComesBackEmpty() throws IOException {
    cluster.start("a");
    cluster.write(insert(quads(RIGHT, 0, LOAD)).emptying(2).withIdempotencyKey("gone"));
    cluster.write(insert(quads(LEFT, 3, 6)));
    cluster.stop("a");
    forceFromLeft();
    cluster.wipe("b", "c");
    cluster.start("b", "c");
    Salvage salvage = cluster.salvage("right");

    Salvage.Findings found = salvage.export();
    assertEquals(3, found.losses().size(), found::toString);
    assertFalse(found.mayDiscard());
    salvage.load();

    cluster.write(insert(quads(RIGHT, 50, 53)));
    assertInstanceOf(Outcome.Done.class, repeat("gone"));
    assertEquals(Set.copyOf(quads(RIGHT, 50, 53)), cluster.content("b", "c"));
  }

  @Test
  void aStoreThatLostOnlyTheLogKeepsWhatItsShardsHold() throws IOException {
    add(quads(GRAPH, 0, 30));
    cluster.content("b", "c");
    forceFromLeft();
    cluster.wipe("b/keeper");
    cluster.start("b", "c");
    Salvage salvage = cluster.salvage("right");

    assertFalse(salvage.export().losses().isEmpty());
    salvage.load();

    assertEquals(written, cluster.content("b", "c"));
  }

  @Test
  void writesOfThePresentHistoryThatTheExportLacksAreListed() throws IOException {
    List<Quad> lost =
        quads(GRAPH, 0, 30).stream()
            .filter(quad -> cluster.catalog().layout().shard(1).owns(quad.subject().hash()))
            .toList();
    forceWithoutTheLastWitnessOf(lost, "c");
    cluster.awaitReady();
    long later = cluster.write(insert(quads(RIGHT, 40, 50)).withIdempotencyKey("undone"));
    cluster.write(insert(quads(GRAPH, 40, 50)).withNewGraphStore("left"));
    cluster.start("b");
    Salvage salvage = cluster.salvage("right");

    Salvage.Findings found = salvage.export();
    assertEquals(List.of(), found.losses());
    assertEquals(1, found.undone().size(), found::toString);
    assertTrue(found.undone().getFirst().startsWith("version " + later + ","));
    assertEquals(1, found.renamed().size());
    assertTrue(found.mayDiscard());
    salvage.load();

    assertInstanceOf(Outcome.Done.class, repeat("undone"));
    Set<Quad> expected = new HashSet<>(quads(RIGHT, 0, 30));
    Term renamed = LegacyStrayGraphs.recovered(new Store(1, "right"), GRAPH);
    lost.forEach(quad -> expected.add(new Quad(quad.subject(), PREDICATE, quad.object(), renamed)));
    assertEquals(expected, cluster.content("b", "c"));
  }

  private boolean hasFlushed(String shard, long version) {
    return new ShardFolder(folder.resolve(shard)).flushedVersion() == version;
  }

  private List<Quad> ofFirstShard(List<Quad> quads) {
    Shard first = cluster.catalog().layout().shard(1);
    return quads.stream().filter(quad -> first.owns(quad.subject().hash())).toList();
  }

  private static void assertRows(List<Quad> deleted, List<Quad> added, SavedWrites.Patch patch)
      throws IOException {
    Set<String> rows = new HashSet<>(List.of("TX .", "TC ."));
    Map.of("D", deleted, "A", added)
        .forEach(
            (code, quads) ->
                quads.forEach(
                    quad ->
                        rows.add(
                            "%s %s %s %s %s ."
                                .formatted(
                                    code,
                                    quad.subject(),
                                    quad.predicate(),
                                    quad.object(),
                                    quad.graph()))));
    assertEquals(rows, Set.copyOf(Files.readAllLines(patch.file())));
  }

  @Test
  void eitherSideIsSavedAsJustWhatItChanged() throws IOException {
    List<Quad> lost = ofFirstShard(quads(GRAPH, 0, 30));
    forceWithoutTheLastWitnessOf(lost, "c");
    cluster.awaitReady();
    cluster.write(Write.of(List.of(), quads(RIGHT, 0, 9), quads(RIGHT, 40, 50)));
    cluster.amend(new LayoutChange.SplitShard(2));
    cluster.awaitReady();
    cluster.write(Write.of(List.of(), quads(RIGHT, 45, 50), List.of()));
    cluster.start("b");
    Salvage salvage = cluster.salvage("right");
    salvage.export();

    assertRows(List.of(), lost, salvage.save(false).patches().getFirst());
    salvage.load();
    assertEquals(List.of(), salvage.save(true).gaps());
    assertEquals(1, salvage.save(true).patches().size());
    assertRows(quads(RIGHT, 0, 9), quads(RIGHT, 40, 45), salvage.save(true).patches().getFirst());
  }

  @Test
  void deletionsAreSavedApartIfNoReplicaHasTheStateThatBothSidesBeganWith() throws IOException {
    add(ofFirstShard(quads(RIGHT, 0, 3 * LOAD)));
    List<Quad> lost = ofFirstShard(quads(GRAPH, 0, 3 * LOAD));
    forceWithoutTheLastWitnessOf(lost, "c");
    cluster.awaitReady();
    cluster.write(Write.of(List.of(), quads(RIGHT, 0, 9), List.of()));
    List<Quad> later = ofFirstShard(quads(RIGHT, 3 * LOAD, 6 * LOAD));
    long version = cluster.write(insert(later));
    await(() -> hasFlushed("a/shard-1", version) && hasFlushed("c/shard-1", version));
    cluster.stop("a", "c");
    for (String node : List.of("a", "b", "c")) {
      cluster.wipe(node + "/shard-1/" + StagedSegments.FOLDER);
      cluster.start(node);
    }
    Salvage salvage = cluster.salvage("right");
    salvage.export();

    List<SavedWrites.Patch> patches = salvage.save(true).patches();
    assertRows(List.of(), later, patches.getFirst());
    assertTrue(patches.getLast().doubtful());
    assertRows(
        Stream.concat(lost.stream(), quads(RIGHT, 0, 9).stream()).toList(),
        List.of(),
        patches.getLast());
  }

  private GraphHomes.Claim claim(String prefix) {
    GraphHomes.Claim claim = new GraphHomes.Claim(GraphPrefix.parse(prefix), 1);
    Fiber.await(cluster.writer.claim(claim));
    return claim;
  }

  @Test
  void aPrefixThatOnlyThePresentHistoryClaimedIsKept() throws IOException {
    forceWithoutTheLastWitnessOf(
        quads(GRAPH, 0, 30).stream()
            .filter(quad -> cluster.catalog().layout().shard(1).owns(quad.subject().hash()))
            .toList(),
        "c");
    cluster.awaitReady();
    GraphHomes.Claim later = claim("urn:later:");
    cluster.start("b");

    loadWithoutObjection(cluster.salvage("right"));

    assertEquals(List.of(later), cluster.catalog().homes().claims());
  }

  @Test
  void oneThatOnlyTheLostHistoryReleasedIsNot() throws IOException {
    cluster.start("a");
    claim("urn:released:");
    cluster.write(insert(quads(LEFT, 3, 6)));
    cluster.stop("a");
    cluster.write(insert(quads(RIGHT, 0, 30)).emptying(2));
    GraphHomes.Claim kept = claim("urn:kept:");

    loadWithoutObjection(fence());

    assertEquals(List.of(kept), cluster.catalog().homes().claims());
  }

  /**
   * Forces a start without node b. A folder of node c is put back to before a write, along with the
   * ledger.
   */
  private void forceWithoutTheLastWitnessOf(List<Quad> lost, String putBack) throws IOException {

    cluster.start("a");
    for (String node : List.of("a", "c")) {
      cluster.amend(new LayoutChange.AddFollower(1, node));
      cluster.content(node);
      cluster.amend(new LayoutChange.AddVoter(1, node));
    }
    cluster.write(insert(quads(LEFT, 0, 3)));
    cluster.stop("a");
    cluster.stop("c");
    try (Stream<Path> files = Files.walk(folder.resolve(putBack))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve("old").resolve(folder.resolve(putBack).relativize(file)));
      }
    }
    cluster.start("c");
    cluster.awaitReady();
    long version = add(lost);
    await(
        () ->
            lost.size() < LOAD
                || hasFlushed("b/shard-1", version)
                || hasFlushed("c/shard-2", version));
    cluster.stop(LEDGER, "b", "c");
    cluster.wipe(LEDGER, putBack);
    Files.move(folder.resolve("old"), folder.resolve(putBack));

    cluster.start(LEDGER, "a", "c");
    cluster.force(List.of(), List.of("b"));
  }

  /** If the forced start hears of the shard's folder, it fences the store itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardWhoseReplicasAllAbsorbedALostWriteComesBackThoughNoKeeperFencesIt(boolean heard)
      throws IOException {
    add(quads(RIGHT, 0, LOAD));
    cluster.reportsFolders = heard;
    forceWithoutTheLastWitnessOf(
        quads(GRAPH, 0, 3 * LOAD).stream()
            .filter(quad -> cluster.ledger.latest().layout().shard(2).owns(quad.subject().hash()))
            .toList(),
        "c/keeper");
    if (heard) {
      assertTrue(cluster.catalog().outages().covers(1));
    } else {

      await(() -> Files.exists(folder.resolve("c/aside/shard-2.1")));
    }

    Salvage salvage = cluster.salvage("right");
    assertTrue(salvage.isNeeded());
    Salvage.Findings found = salvage.export();
    assertTrue(found.losses().toString().contains("no log describes"), found::toString);
    assertFalse(found.mayDiscard());
    salvage.load();

    assertEquals(written, cluster.content("c"));
  }

  @Test
  void aNodeGivesOutNoOtherFile() {
    for (String path : List.of("keeper/notes", "shard-1/../keeper/notes", "../a/keeper/notes")) {
      assertThrows(
          HindsightException.class,
          () -> cluster.ask("b", new ReplicaRequest.ReadRemains(path, 0)));
    }
  }
}
