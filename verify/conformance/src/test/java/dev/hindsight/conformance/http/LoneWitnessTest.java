package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.LostHistoryTest.catalog;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.catalog.Store;
import dev.hindsight.conformance.TestFolders;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.RootHashes;
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.replica.salvage.SavedWrites;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What one store alone has kept, when the ledger is lost and that store is waived. It comes back
 * whole, or it is fenced until its salvage. It is never served without a write.
 */
@Timeout(240)
class LoneWitnessTest {
  private static final String UPDATE = "application/sparql-update";
  private static final String CLAIM = "/claim?store=b&prefix=urn:patient:";
  private static final String ALL = "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o";
  private static final List<String> ONLY_A = List.of("a");

  @TempDir Path folder;

  /** Once it is acknowledged, the only stores that are up hold all before it. */
  private static void haveKept(SmallCluster cluster) {
    cluster.ledger().amend(new Change.Setting("kept", "yes")).join();
  }

  /** What follows reaches node b alone, and not the copy that {@link #putLedgerBack} takes. */
  private void branchOff(SmallCluster cluster, Client client) throws IOException {
    client.update("INSERT DATA { <urn:s> <urn:before> 0 }").ok();
    cluster.networks.isolate("a");
    haveKept(cluster);
    TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
  }

  private void putLedgerBack() throws IOException {
    Folders.delete(folder.resolve("ledger"));
    Files.move(folder.resolve("old"), folder.resolve("ledger"));
  }

  private void waiveB() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder, ONLY_A)) {
      cluster.waive("b");
    }
  }

  private void loseLedgerAndWaiveB() throws Exception {
    Folders.delete(folder.resolve("ledger"));
    waiveB();
  }

  /** Waits until no store is waived, and names those that are fenced. */
  private static List<String> endWaiver(SmallCluster cluster) {
    LedgerClient ledger = cluster.ledger();
    SmallCluster.await(
        () ->
            ledger
                .snapshot()
                .handle((now, _) -> now != null && now.outages().waived() == 0)
                .join());
    Catalog catalog = ledger.snapshot().join();
    return Store.idsIn(catalog.outages().fenced())
        .mapToObj(id -> catalog.layout().store(id).name())
        .toList();
  }

  /** Gives the patches with the writes that it undoes. */
  private List<SavedWrites.Patch> salvage(SmallCluster cluster, String store) throws IOException {
    Salvage salvage = salvageOf(cluster, store);
    assertEquals(List.of(), salvage.export().losses());
    salvage.load();
    return salvage.save(true).patches();
  }

  private Salvage salvageOf(SmallCluster cluster, String store) {
    return new Salvage(
        cluster.networks.start("salvor"),
        cluster.ledger(),
        List.of("hub"),
        SmallCluster.NODES,
        store,
        folder.resolve("export"));
  }

  private static void assertRefused(String cause, Client.Reply reply) {
    assertEquals(503, reply.status(), reply::body);
    assertTrue(reply.body().contains(cause), reply::body);
  }

  private static List<Integer> homes(Catalog catalog, String... graphs) {
    return Stream.of(graphs).map(Term::iri).map(catalog::home).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"one forced start", "two forced starts", "an old ledger"})
  void aStoreThatAloneKeptItsHomesIsFencedAndNoOtherTakesThem(String way) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      cluster.ledger().amend(RootHashes.issuing("hash")).join();
      client.send("POST", "/claim?store=a&prefix=urn:public:").ok();
      branchOff(cluster, client);
      client.send("POST", CLAIM).ok();
      client.send("POST", "/update?store=b", UPDATE, "CREATE GRAPH <urn:created>").ok();
      cluster.ledger().amend(RootHashes.revoking("hash")).join();
    }
    if (way.equals("an old ledger")) {
      putLedgerBack();
      waiveB();
    } else {
      loseLedgerAndWaiveB();
    }
    if (way.equals("two forced starts")) {
      loseLedgerAndWaiveB();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of("b"), endWaiver(cluster));
      assertTrue(RootHashes.isRevoked("hash", catalog(cluster)));
      Client client = cluster.partlyReadyGateway();
      String insert = "INSERT DATA { GRAPH <%s> { <urn:s> <urn:p> 1 } }";
      client.update(insert.formatted("urn:public:9")).ok();
      assertRefused("cluster salvage b", client.update(insert.formatted("urn:patient:9")));
      assertRefused("cluster salvage b", client.get("/data?graph=urn:created"));

      salvage(cluster, "b");
      assertEquals(
          List.of(0, 1, 1),
          homes(catalog(cluster), "urn:public:9", "urn:patient:9", "urn:created"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaivedStoreThatKnowsLessTakesNothingAway(boolean lostAgain) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.send("POST", CLAIM).ok();
      cluster.networks.isolate("b");
      client.send("POST", "/claim?store=a&prefix=urn:public:").ok();
    }
    loseLedgerAndWaiveB();
    if (lostAgain) {
      Folders.delete(folder.resolve("ledger"));
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of(), endWaiver(cluster));
      assertEquals(List.of(0, 1), homes(catalog(cluster), "urn:public:9", "urn:patient:9"));
    }
  }

  @Test
  void aKeyThatOnlyTheWaivedStoreKnewCountsAfterItsSalvage() throws Exception {
    String increment = "DELETE { ?s <urn:p> 7 } INSERT { ?s <urn:p> 8 } WHERE { ?s <urn:p> 7 }";
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      branchOff(cluster, client);
      client.with("Idempotency-Key", "k").send("POST", "/update?store=b", UPDATE, increment).ok();
      insertInto("b", client, 7);
    }
    loseLedgerAndWaiveB();

    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of("b"), endWaiver(cluster));
      salvage(cluster, "b");
      Client client = cluster.gateway();
      client.with("Idempotency-Key", "k").send("POST", "/update?store=b", UPDATE, increment).ok();
      assertEquals(List.of("7"), client.rows(ALL));
    }
  }

  /** The other branch gives the same ids to the halves of another shard. */
  @Test
  void aSplitThatOnlyAWaivedStoreKeptFencesItWithItsWrites() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      branchOff(cluster, client);
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(2));
      IntStream.range(10, 30).forEach(number -> insertInto("b", client, number));
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, ONLY_A)) {
      cluster.waive("b");
      cluster.ledger().amend(new LayoutChange.SetAddress("far", "127.0.0.1:1")).join();
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(0));
      insertInto("a", cluster.partlyReadyGateway(), 1);
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of("b"), endWaiver(cluster));
      assertEquals(Set.of("far"), catalog(cluster).layout().addresses().keySet());
      Client client = cluster.partlyReadyGateway();
      assertRefused("cluster salvage b", client.query(ALL));
      assertEquals(List.of("1"), client.rows("SELECT ?o FROM <urn:store:a> { ?s <urn:p> ?o }"));

      salvage(cluster, "b");
      assertEquals(
          IntStream.concat(IntStream.of(1), IntStream.range(10, 30))
              .mapToObj(Integer::toString)
              .toList(),
          client.rows(ALL));
    }
  }

  /** Both branches have a store c. Neither's writes go until an operator has chosen. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatWasDroppedAndAddedAgainKeepsTheWritesOfBoth(boolean writesInWaiver)
      throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = dropCInABranch(cluster);
      LostHistoryTest.amend(cluster.ledger(), adding("c", "b"));
      insertInto("c", client, 1);
    }
    waiveNodeB(writesInWaiver);
    try (SmallCluster cluster = new SmallCluster(folder)) {
      SmallCluster.await(() -> endWaiver(cluster).equals(List.of("c")));
      assertRefused("cluster salvage c", cluster.partlyReadyGateway().query(ALL));
      List<SavedWrites.Patch> undone = salvage(cluster, "c");
      Client client = cluster.gateway();
      assertEquals(List.of("1"), client.rows(ALL));

      load(undone, client);
      assertEquals(writesInWaiver ? List.of("1", "2") : List.of("1"), client.rows(ALL));
    }
    assertOnDisk("a", writesInWaiver ? 2 : 0);
  }

  /** The store is not served again until an operator has chosen between the drop and the write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropThatOnlyAWaivedStoreKeptFencesItAndTakesNoLaterWriteAway(boolean discards)
      throws Exception {
    try (SmallCluster cluster = afterADropThatOnlyAWaivedStoreKept(true)) {
      SmallCluster.await(() -> endWaiver(cluster).equals(List.of("c")));
      assertRefused("cluster salvage c", cluster.partlyReadyGateway().query(ALL));
      Salvage salvage = salvageOf(cluster, "c");
      assertTrue(salvage.export().mayDiscard());
      if (discards) {
        salvage.discard();
        assertEquals(List.of("0", "2"), cluster.gateway().rows(ALL));
      } else {
        List<SavedWrites.Patch> undone = salvage.save(true).patches();
        salvage.load();
        assertEquals(List.of(), cluster.gateway().rows(ALL));
        load(undone, cluster.gateway());
        assertEquals(List.of("2"), cluster.gateway().rows(ALL));
      }
    }
  }

  private static void load(List<SavedWrites.Patch> patches, Client client) throws IOException {
    for (SavedWrites.Patch patch : patches) {
      client
          .send("POST", "/load?store=c", "application/rdf-patch", Files.readString(patch.file()))
          .ok();
    }
  }

  /** Its data is not served until a salvage, which takes it away. */
  @Test
  void withNoLaterWriteThatDropComesBackWithTheWaivedStore() throws Exception {
    try (SmallCluster cluster = afterADropThatOnlyAWaivedStoreKept(false)) {
      SmallCluster.await(() -> endWaiver(cluster).equals(List.of("c")));
      assertRefused("cluster salvage c", cluster.partlyReadyGateway().query(ALL));
      Salvage salvage = salvageOf(cluster, "c");
      Salvage.Findings found = salvage.export();
      assertTrue(found.losses().toString().contains("was dropped"), found::toString);
      assertTrue(found.mayDiscard());
      salvage.load();
      assertEquals(List.of(), cluster.gateway().rows(ALL));
    }
  }

  private SmallCluster afterADropThatOnlyAWaivedStoreKept(boolean writesInWaiver) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      dropCInABranch(cluster);
    }
    waiveNodeB(writesInWaiver);
    return new SmallCluster(folder);
  }

  /** With store d, node b has half of the stores. */
  private Client dropCInABranch(SmallCluster cluster) throws IOException {
    Client client = cluster.gateway();
    LostHistoryTest.amend(cluster.ledger(), adding("c", "a"));
    LostHistoryTest.amend(cluster.ledger(), adding("d", "b"));
    insertInto("c", client, 0);
    branchOff(cluster, client);
    LostHistoryTest.amend(cluster.ledger(), new LayoutChange.DropStore("c"));
    return client;
  }

  private void waiveNodeB(boolean writes) throws Exception {
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, ONLY_A)) {
      cluster.waive("b", "d");
      if (writes) {
        insertInto("c", cluster.partlyReadyGateway(), 2);
      }
    }
  }

  private static LayoutChange adding(String store, String node) {
    return new LayoutChange.AddStore(store, List.of(List.of(node)));
  }

  private static void insertInto(String store, Client client, int number) {
    String text = "INSERT DATA { <urn:s%1$d.> <urn:p> %1$d }".formatted(number);
    SmallCluster.await(
        () -> client.send("POST", "/update?store=" + store, UPDATE, text).status() == 200);
  }

  /** Finds the subject that {@link #insertInto} wrote in one of a node's files. */
  private void assertOnDisk(String node, int number) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve(node))) {
      assertTrue(
          files
              .filter(Files::isRegularFile)
              .map(file -> assertDoesNotThrow(() -> Files.readString(file, ISO_8859_1)))
              .anyMatch(text -> text.contains("urn:s" + number + ".")),
          node + " has lost " + number);
    }
  }

  @Test
  void theLayoutOfAStoreThatWasWaivedAndDroppedMisleadsNoColdStart() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      branchOff(cluster, cluster.gateway());
      for (int shard : List.of(2, 3, 4)) {
        LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(shard));
      }
      SmallCluster.await(() -> Files.exists(folder.resolve("b/shard-9")));
    }
    putLedgerBack();
    Layout present;
    try (SmallCluster cluster = new SmallCluster(folder, ONLY_A)) {
      cluster.waive("b");
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.DropStore("b"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(0));
      SmallCluster.await(() -> Files.exists(folder.resolve("a/shard-5")));
      present = catalog(cluster).layout();
    }
    Folders.delete(folder.resolve("ledger"));
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(present.liveStores(), catalog(cluster).layout().liveStores());
      assertEquals(present.shards(), catalog(cluster).layout().shards());
    }
  }

  @Test
  void duringAWaiverOnlyTheOtherStoresChange() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      insertInto("b", client, 1);
      insertInto("a", client, 2);
    }
    try (SmallCluster cluster = new SmallCluster(folder, ONLY_A)) {
      cluster.waive("b");
      LedgerClient ledger = cluster.ledger();
      CompletableFuture<Long> split = ledger.amend(new LayoutChange.SplitShard(2));
      String refusal =
          assertThrows(HindsightException.class, () -> Fiber.await(split)).getMessage();
      assertTrue(refusal.contains("store b is unreachable: it was waived"), refusal);
      LostHistoryTest.amend(ledger, adding("d", "a"));
      LostHistoryTest.amend(ledger, new LayoutChange.SplitShard(0));
      insertInto("d", cluster.partlyReadyGateway(), 3);
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of("1", "2", "3"), cluster.gateway().rows(ALL));
    }
  }

  @Test
  void aRollbackAfterAForcedStartClaimsItsPrefixAgain() throws Exception {
    Mirror mirror = new Mirror("a", "b");
    long before;
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.send("POST", CLAIM).ok();
      before =
          client
              .update("INSERT DATA { GRAPH <urn:patient:1> { <urn:s> <urn:p> 1 } }")
              .ok()
              .json()
              .path("version")
              .asLong();
      client.send("POST", "/load?store=b&replace=true", "text/turtle", "<urn:s> <urn:p> 2 .").ok();
      cluster.ledger().amend(new Change.NoteMirror(mirror, true)).join();
      insertInto("a", client, 3);
    }
    loseLedgerAndWaiveB();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().send("POST", "/rollback?store=b&to=" + before).ok();
      assertEquals(List.of(1), homes(catalog(cluster), "urn:patient:2"));
      assertEquals(List.of(mirror), catalog(cluster).mirrors());
    }
  }

  /** Store b dies amid a write, which a query sees in a copy. Then the ledger is lost. */
  private void keepAWriteToBInAAlone() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      insertInto("b", client, 1);
      client.awaitCopy(ALL);
      cluster.fromLedger =
          (node, _, request) ->
              !(node.equals("b") && new String(request, ISO_8859_1).contains("urn:s2."));
      assertEquals(
          "503 WRITE_OUTCOME_UNKNOWN",
          client
              .send(
                  "POST",
                  "/update?store=b&timeout=1",
                  UPDATE,
                  "INSERT DATA { <urn:s2.> <urn:p> 2 }")
              .problem());
      assertEquals(List.of("1", "2"), client.rows(ALL));
    }
    Folders.delete(folder.resolve("ledger"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreGetsTheWriteThatAnotherKept(boolean waived) throws Exception {
    keepAWriteToBInAAlone();
    if (waived) {
      waiveB();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of("1", "2"), cluster.gateway().rows(ALL));
    }
  }

  /** Histories are never merged, and the write was never acknowledged. */
  @Test
  void aWriteThatOnlyAnotherStoreKeptIsSetAsideIfThatIsWaived() throws Exception {
    assertEquals(List.of("1", "3"), rowsAfterWaivingTheOnlyKeeperOfAWrite());
    assertOnDisk("a", 2);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void sinceAQuerySawThatWriteItComesBackWithTheWaivedStore() throws Exception {
    assertEquals(List.of("1", "2", "3"), rowsAfterWaivingTheOnlyKeeperOfAWrite());
  }

  private List<String> rowsAfterWaivingTheOnlyKeeperOfAWrite() throws Exception {
    keepAWriteToBInAAlone();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("b"))) {
      cluster.waive("a");
      insertInto("b", cluster.partlyReadyGateway(), 3);
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      return cluster.gateway().rows(ALL);
    }
  }

  /** The other store could be lost for good with the ledger, while this one has lost nothing. */
  @Test
  void aHomeIsNotAcknowledgedUntilItsOwnStoreHasNotedIt() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      cluster.networks.stop("b");
      for (int attempt = 0; attempt < 2; attempt++) {
        assertEquals(503, client.with("Idempotency-Key", "k").send("POST", CLAIM).status());
      }
      assertEquals(
          503, client.send("POST", "/update?store=b", UPDATE, "CREATE GRAPH <urn:new>").status());
      client.send("POST", "/claim?store=a&prefix=urn:public:").ok();
      client.update("CREATE GRAPH <urn:open>").ok();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().with("Idempotency-Key", "k").send("POST", CLAIM).ok();
    }
  }
}
