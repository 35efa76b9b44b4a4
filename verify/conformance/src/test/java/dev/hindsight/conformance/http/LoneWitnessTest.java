package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.LostHistoryTest.admin;
import static dev.hindsight.conformance.http.LostHistoryTest.catalog;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.conformance.TestFolders;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.replica.LedgerRebuild;
import dev.hindsight.replica.NewestLayout;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one store alone has noted, when the ledger is lost and that store is waived. */
@Timeout(240)
class LoneWitnessTest {
  private static final String UPDATE = "application/sparql-update";
  private static final String CLAIM = "/claim?store=b&prefix=urn:patient:";
  private static final Change.Setting REVOKED =
      new Change.Setting(Dossier.LASTING_PREFIX + "v1/hash", "revoked");

  @TempDir Path folder;

  private static void rebuild(SmallCluster cluster, String... waived) {
    LedgerRebuild.run(
        cluster.networks.start("rebuilder"),
        List.of("hub"),
        SmallCluster.LAYOUT,
        new LedgerRebuild.Absent(Set.of(), Set.of(waived)),
        List.of(new Change.Setting("new", "set")));
  }

  /** Once it is acknowledged, that store's dossier is of the present ledger. */
  private static void haveNoted(SmallCluster cluster) {
    cluster.ledger().amend(new Change.Setting("noted", "yes")).join();
  }

  private void putLedgerBack() throws IOException {
    Folders.delete(folder.resolve("ledger"));
    Files.move(folder.resolve("old"), folder.resolve("ledger"));
  }

  private void loseLedgerAndWaiveB() throws Exception {
    Folders.delete(folder.resolve("ledger"));
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      rebuild(cluster, "b");
      haveNoted(cluster);
    }
  }

  /** Does what the ledger asks for, if anything, and says whether that was a rebuild. */
  private static boolean endWaiver(SmallCluster cluster) {
    LedgerAdmin admin = admin(cluster);
    LedgerClient ledger = cluster.ledger();
    BooleanSupplier asks =
        () ->
            admin.statuses().stream()
                .map(MemberStatus::state)
                .anyMatch(state -> state.contains("a rebuild"));
    SmallCluster.await(
        () ->
            asks.getAsBoolean()
                || ledger
                    .snapshot()
                    .handle((now, _) -> now != null && Waivers.in(now) == 0)
                    .join());
    boolean asked = asks.getAsBoolean();
    if (asked) {
      rebuild(cluster);
    }
    return asked;
  }

  private static List<Integer> homes(Catalog catalog, String... graphs) {
    return Stream.of(graphs).map(Term::iri).map(catalog::home).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"one rebuild", "two rebuilds", "an old ledger"})
  void whatOnlyAWaivedStoreNotedComesBackWithIt(String way) throws Exception {
    String mark =
        "INSERT { <urn:s> <urn:marked> 1 } WHERE { GRAPH <urn:store:b> { ?s <urn:p> 1 } }";
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.send("POST", "/claim?store=a&prefix=urn:public:").ok();
      cluster.networks.isolate("a");
      haveNoted(cluster);
      TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
      client.send("POST", CLAIM).ok();
      client.send("POST", "/update?store=b", UPDATE, "CREATE GRAPH <urn:created>").ok();
      client.with("Idempotency-Key", "matches nothing").update(mark).ok();
      cluster.ledger().amend(REVOKED).join();
    }
    if (way.equals("an old ledger")) {
      putLedgerBack();
      try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
        admin(cluster).override(Set.of("b"));
        haveNoted(cluster);
      }
    } else {
      loseLedgerAndWaiveB();
    }
    if (way.equals("two rebuilds")) {
      loseLedgerAndWaiveB();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      endWaiver(cluster);
      Catalog catalog = catalog(cluster);
      assertEquals(
          List.of(0, 1, 1), homes(catalog, "urn:public:9", "urn:patient:9", "urn:created"));
      assertEquals(REVOKED.value(), catalog.settings().get(REVOKED.key()));
      Client client = cluster.gateway();
      client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }").ok();
      client.with("Idempotency-Key", "matches nothing").update(mark).ok();
      assertEquals(List.of(), client.rows("SELECT ?o { ?s <urn:marked> ?o }"));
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
      assertEquals(lostAgain, endWaiver(cluster));
      assertEquals(List.of(0, 1), homes(catalog(cluster), "urn:public:9", "urn:patient:9"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitThatOnlyAWaivedStoreNotedKeepsItsWrites(boolean rebuilt) throws Exception {
    List<String> numbers = IntStream.range(10, 30).mapToObj(Integer::toString).toList();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      cluster.networks.isolate("a");
      haveNoted(cluster);
      TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(2));
      for (String number : numbers) {
        String text = "INSERT DATA { <urn:s%1$s> <urn:p> %1$s }".formatted(number);
        SmallCluster.await(
            () -> client.send("POST", "/update?store=b", UPDATE, text).status() == 200);
      }
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      if (rebuilt) {
        rebuild(cluster, "b");
      } else {
        admin(cluster).override(Set.of("b"));
      }
      cluster.ledger().amend(new LayoutChange.SetAddress("far", "127.0.0.1:1")).join();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      endWaiver(cluster);
      assertEquals(Set.of("far"), catalog(cluster).layout().addresses().keySet());
      assertEquals(numbers, cluster.gateway().rows("SELECT ?o { ?s <urn:p> ?o }"));
    }
  }

  @Test
  void aStoreThatWasDroppedAndAddedAgainKeepsItsWrites() throws Exception {
    assertEquals(List.of("1"), rowsOfAStoreAddedAgainBeforeAWaiver(false));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void andThoseThatTheDroppedOneTookInTheWaiver() throws Exception {
    assertEquals(List.of("1", "2"), rowsOfAStoreAddedAgainBeforeAWaiver(true));
  }

  private List<String> rowsOfAStoreAddedAgainBeforeAWaiver(boolean writesInIt) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      LostHistoryTest.amend(cluster.ledger(), addingC("a"));
      insertIntoC(client, 0);
      cluster.networks.isolate("a");
      haveNoted(cluster);
      TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.DropStore("c"));
      LostHistoryTest.amend(cluster.ledger(), addingC("b"));
      insertIntoC(client, 1);
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      admin(cluster).override(Set.of("b"));
      haveNoted(cluster);
      if (writesInIt) {
        insertIntoC(cluster.unreadyGateway(null, List.of(), List.of()), 2);
      }
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      endWaiver(cluster);
      return cluster.gateway().rows("SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o");
    }
  }

  /** A write that was acknowledged in the waiver outweighs the drop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropThatOnlyAWaivedStoreNotedComesBackWithIt(boolean writesInIt) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      LostHistoryTest.amend(cluster.ledger(), addingC("a"));
      insertIntoC(client, 0);
      cluster.networks.isolate("a");
      haveNoted(cluster);
      TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.DropStore("c"));
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      admin(cluster).override(Set.of("b"));
      haveNoted(cluster);
      if (writesInIt) {
        insertIntoC(cluster.unreadyGateway(null, List.of(), List.of()), 2);
      }
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      endWaiver(cluster);
      assertEquals(writesInIt, catalog(cluster).layout().store("c") != null);
      assertEquals(
          writesInIt ? List.of("0", "2") : List.of(),
          cluster.gateway().rows("SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o"));
    }
  }

  private static LayoutChange addingC(String node) {
    return new LayoutChange.AddStore("c", List.of(List.of(node)));
  }

  private static void insertIntoC(Client client, int number) {
    String text = "INSERT DATA { <urn:s> <urn:p> " + number + " }";
    SmallCluster.await(() -> client.send("POST", "/update?store=c", UPDATE, text).status() == 200);
  }

  @Test
  void theLayoutOfAStoreThatWasWaivedAndDroppedMisleadsNoRebuild() throws Exception {
    Layout lost;
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway();
      cluster.networks.isolate("a");
      haveNoted(cluster);
      TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
      for (int shard : List.of(2, 3, 4)) {
        LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(shard));
      }
      SmallCluster.await(() -> Files.exists(folder.resolve("b/shard-9")));
      lost = catalog(cluster).layout();
    }
    putLedgerBack();
    Layout present;
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      admin(cluster).override(Set.of("b"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.DropStore("b"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.SplitShard(0));
      haveNoted(cluster);
      SmallCluster.await(() -> Files.exists(folder.resolve("a/shard-5")));
      present = catalog(cluster).layout();
    }
    Folders.delete(folder.resolve("ledger"));
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Network operator = cluster.networks.start("rebuilder");
      Layout newest = NewestLayout.among(operator, List.of("a", "b"), SmallCluster.LAYOUT);
      LedgerRebuild.run(operator, List.of("hub"), lost, LedgerRebuild.Absent.NONE, List.of());
      assertEquals(present.shards(), newest.shards());
      assertEquals(present.liveStores(), catalog(cluster).layout().liveStores());
      assertEquals(present.shards().size(), catalog(cluster).layout().shards().size());
    }
  }

  /** The waived store may have given out the next ids, and may need the others' logs. */
  @Test
  void noShardIsMadeAndNoVoterLeavesDuringAWaiver() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway();
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.AddFollower(1, "b"));
      LostHistoryTest.amend(cluster.ledger(), new LayoutChange.AddVoter(1, "b"));
      cluster.ledger().amend(new LayoutChange.AddStore("c", List.of(List.of("c")))).join();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      admin(cluster).override(Set.of("c"));
      LedgerClient ledger = cluster.ledger();
      LayoutChange added = new LayoutChange.AddStore("d", List.of(List.of("a")));
      for (LayoutChange change :
          List.of(added, new LayoutChange.SplitShard(0), new LayoutChange.DropNode(1, "a"))) {
        String refusal =
            assertThrows(HindsightException.class, () -> Fiber.await(ledger.amend(change)))
                .getMessage();
        assertTrue(refusal.contains("drop-store c"), refusal);
      }
      ledger.amend(new LayoutChange.DropStore("c")).join();
      ledger.amend(added).join();
    }
  }

  @Test
  void aRollbackAfterARebuildClaimsItsPrefixAgain() throws Exception {
    Change.Setting mirror = new Change.Setting("mirror/v1/a/b", "yes");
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
      cluster.ledger().amend(mirror).join();
    }
    Folders.delete(folder.resolve("ledger"));
    try (SmallCluster cluster = new SmallCluster(folder)) {
      rebuild(cluster);
      cluster.gateway().send("POST", "/rollback?store=b&to=" + before).ok();
      assertEquals(List.of(1), homes(catalog(cluster), "urn:patient:2"));
      assertEquals(mirror.value(), catalog(cluster).settings().get(mirror.key()));
    }
  }

  /** Its replica has nothing that the surviving log lacks, so only the proofs tell. */
  @Test
  void aWaivedStoreGetsTheWriteThatAnotherProved() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }").ok();
      cluster.networks.stop("b");
      haveNoted(cluster);
      TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
      commitAndProve(cluster);
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      rebuild(cluster, "b");
      haveNoted(cluster);
    }
    assertTheWriteIsThereAfterTheWaiver();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aWriteThatOnlyAWaivedStoreProvedComesBackWithIt() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }").ok();
      cluster.networks.stop("b");
      commitAndProve(cluster);
    }
    Folders.delete(folder.resolve("ledger"));
    try (SmallCluster cluster = new SmallCluster(folder, List.of("b"))) {
      rebuild(cluster, "a");
      Client client = cluster.unreadyGateway(null, List.of(), List.of());
      SmallCluster.await(() -> client.get("/ready?stores=any").status() == 200);
      client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:q> 2 } }").ok();
    }
    assertTheWriteIsThereAfterTheWaiver();
  }

  /** From then on a query may see the write. */
  private static void commitAndProve(SmallCluster cluster) {
    LostHistoryTest.commitInTheLedgerAlone(cluster);
    cluster.ledger().amend(Dossier.PROVE).join();
  }

  private void assertTheWriteIsThereAfterTheWaiver() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      endWaiver(cluster);
      assertEquals(
          List.of("1", "urn:unsafe"), cluster.gateway().rows("SELECT ?o { ?s <urn:p> ?o }"));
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
