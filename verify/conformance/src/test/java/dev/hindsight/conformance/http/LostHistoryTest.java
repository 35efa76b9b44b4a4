package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.cli.Main;
import dev.hindsight.conformance.TestFolders;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was acknowledged outlives the ledger's folder, even if no shard's data shows it. */
@Timeout(240)
class LostHistoryTest {
  private static final String ALL = "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o";

  @TempDir Path folder;

  private void loseLedger() throws IOException {
    Folders.delete(folder.resolve("ledger"));
  }

  private void saveLedger() throws IOException {
    TestFolders.copy(folder.resolve("ledger"), folder.resolve("old"));
  }

  private void putLedgerBack() throws IOException {
    loseLedger();
    Files.move(folder.resolve("old"), folder.resolve("ledger"));
  }

  static Catalog catalog(SmallCluster cluster) {
    return cluster.ledger().snapshot().join();
  }

  static void amend(LedgerClient ledger, LayoutChange change) {
    SmallCluster.await(() -> ledger.amend(change).handle((_, failure) -> failure == null).join());
  }

  private static void update(Client client, String store, String text) {
    client.send("POST", "/update?store=" + store, "application/sparql-update", text).ok();
  }

  @Test
  void homesWithoutQuadsAndClaimsOutliveARebuild() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      update(client, "b", "CREATE GRAPH <urn:created>");
      client.send("POST", "/claim?store=b&prefix=urn:patient:").ok();
      update(client, "b", "INSERT DATA { GRAPH <urn:emptied> { <urn:s> <urn:p> 2 } }");
      client.update("CLEAR GRAPH <urn:emptied>").ok();
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Catalog catalog = catalog(cluster);
      assertEquals(
          List.of(1, 1, 1),
          Stream.of("urn:created", "urn:patient:9", "urn:emptied")
              .map(Term::iri)
              .map(catalog::home)
              .toList());
    }
  }

  @Test
  void aRebuildKnowsWhenAStoreWasDropped() throws Exception {
    long dropped;
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }").ok();
      LedgerClient ledger = cluster.ledger();
      dropped = ledger.amend(new LayoutChange.DropStore("b")).join();
      ledger.amend(new LayoutChange.AddStore("b", List.of(List.of("b")))).join();
      SmallCluster.await(() -> Files.exists(folder.resolve("b/shard-4")));
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(dropped, catalog(cluster).lastCommit(2));
    }
  }

  @Test
  void aSecondForcedStartSkipsPastTheFirst() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    }
    long last = 0;
    for (int round = 0; round < 2; round++) {
      loseLedger();
      try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
        cluster.waive("b");
        long resumed = catalog(cluster).version();
        assertTrue(resumed >= last + 1_000_000_000, resumed + " after " + last);
        last = resumed;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aSettingIsKeptByWhicheverStoreIsUp(String up) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      saveLedger();
      cluster.networks.isolate(up.equals("a") ? "b" : "a");
      cluster.ledger().amend(new Change.Setting("withdrawn", "yes")).join();
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals("yes", catalog(cluster).settings().get("withdrawn"));
    }
  }

  @Test
  void aTokenWhoseRevocationOnlyAWaivedStoreKeptStaysEnded() throws Exception {
    Client.Reply made;
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      made =
          client
              .send("POST", "/tokens", "application/json", "{\"name\": \"ann\", \"read\": [\"a\"]}")
              .ok();
      saveLedger();
      cluster.networks.isolate("a");
      client.send("DELETE", "/tokens/ann").ok();
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      cluster.waive("b");
      Client ann = cluster.partlyReadyGateway().token(made.json().path("token").asText());
      assertEquals(401, ann.query(ALL).status());
    }
  }

  @Test
  void aStoreIsAddedOnlyOnceOthersHoldThat() throws Exception {
    LayoutChange store = new LayoutChange.AddStore("c", List.of(List.of("a")));
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway();
      saveLedger();
      LedgerClient ledger = cluster.ledger();
      cluster.isolate("a", "b");
      assertEquals(
          ErrorCode.WRITE_NOT_APPLIED,
          assertThrows(HindsightException.class, () -> Fiber.await(ledger.amend(store))).code());
      assertEquals(2, ledger.snapshot().join().layout().stores().size());

      cluster.networks.heal();
      amend(ledger, store);
    }
    putLedgerBack();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(3, catalog(cluster).layout().stores().size());
    }
  }

  private static Client holderOf(Client admin, String name) {
    String order = "{\"name\": \"" + name + "\", \"write\": [\"a\"]}";
    return admin.with("Authorization", "Bearer " + admin.issue(order));
  }

  @Test
  void aTokensKeysPassToTheNextOfItsNameAndToNoOther() throws Exception {
    String insert = "INSERT DATA { [] <urn:p> 1 }";
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      holderOf(client, "ann").with("Idempotency-Key", "once").update(insert).ok();
      client.send("DELETE", "/tokens/ann").ok();
      holderOf(client, "ann").with("Idempotency-Key", "once").update(insert).ok();
      assertEquals(1, client.rows(ALL).size());
      holderOf(client, "bob").with("Idempotency-Key", "once").update(insert).ok();
      assertEquals(2, client.rows(ALL).size());
    }
  }

  @Test
  void tokensOfTheFirstReleaseWhichNameNoMakerHaveKeysOfTheirOwn() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      for (String name : List.of("ann", "bob")) {
        oldHolder(cluster, client, name)
            .with("Idempotency-Key", "once")
            .update("INSERT DATA { [] <urn:p> 1 }")
            .ok();
      }
      assertEquals(2, client.rows(ALL).size());
    }
  }

  @Test
  void aRepeatWithANewTokenNamesTheGraphThatTheFirstTryMade() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      List<String> places = new ArrayList<>();
      for (int attempt = 0; attempt < 2; attempt++) {
        places.add(
            holderOf(client, "ann")
                .with("Idempotency-Key", "once")
                .send("POST", "/data", "text/turtle", "<urn:s> <urn:p> 1 .")
                .ok()
                .header("Location"));
        client.send("DELETE", "/tokens/ann").ok();
      }
      assertEquals(requireNonNull(places.getFirst()), places.getLast());
    }
  }

  /** Stores a token as the first release and the rebuilds of later ones did: with no maker. */
  private static Client oldHolder(SmallCluster cluster, Client client, String name) {
    String stored = "{\"name\":\"" + name + "\",\"read\":[],\"write\":[],\"admin\":[\"*\"]}";
    cluster
        .ledger()
        .amend(new Change.Setting("token/v1/" + GatewaySettings.hashToken(name), stored))
        .join();
    return client.with("Authorization", "Bearer " + name);
  }

  @Test
  void theTokenOfAnEarlierReleasesRebuildPassesItsKeysToTheNext() throws Exception {
    String insert = "INSERT DATA { [] <urn:p> 1 }";
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      oldHolder(cluster, client, "admin").with("Idempotency-Key", "once").update(insert).ok();
      client.send("DELETE", "/tokens/admin").ok();
      Tokens.startingOver(Set.of(), "next").forEach(made -> cluster.ledger().amend(made).join());
      client
          .with("Authorization", "Bearer next")
          .with("Idempotency-Key", "once")
          .update(insert)
          .ok();
      assertEquals(1, client.rows(ALL).size());
    }
  }

  @Test
  void aKeyThatAnEarlierReleaseRecordedStillBindsItsToken() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(400, statusOfReusingTheKey(annWithAnOldKey(cluster, cluster.gateway())));
    }
  }

  @Test
  void andTheNextTokenOfItsName() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      annWithAnOldKey(cluster, client);
      client.send("DELETE", "/tokens/ann").ok();
      assertEquals(400, statusOfReusingTheKey(holderOf(client, "ann")));
      assertEquals(200, statusOfReusingTheKey(holderOf(client, "bob")));
    }
  }

  @Test
  void alsoAfterAForcedStart() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      annWithAnOldKey(cluster, client);
      SmallCluster.await(() -> !client.get("/keys?version=0").json().path("salts").isEmpty());
      cluster.networks.stop("b");
      cluster.waive("b");
      assertEquals(400, statusOfReusingTheKey(holderOf(cluster.partlyReadyGateway(), "ann")));
    }
  }

  @Test
  void andInAnotherClusterThatIsRestoredFromABackup() throws Exception {
    String backup = folder.resolve("backup").toString();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      annWithAnOldKey(cluster, client).update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      client.send("DELETE", "/tokens/ann").ok();
      assertEquals(0, Main.run("backup", "--url=" + client.url(), backup));
    }
    try (SmallCluster cluster = new SmallCluster(Folders.create(folder.resolve("another")))) {
      Client client = cluster.gateway();
      assertEquals(0, Main.run("restore", "--url=" + client.url(), backup));
      assertEquals(400, statusOfReusingTheKey(holderOf(client, "ann")));
    }
  }

  @Test
  void onlyAnAdminIsShownTheHashOfARootToken() throws Exception {
    String salt =
        GatewaySettings.hashToken("root").substring(0, 16)
            + ":"
            + GatewaySettings.hashToken("guessable");
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      Client ann = holderOf(client, "ann");
      assertEquals(403, ann.send("POST", "/keys/salts", "text/plain", salt).status());
      assertEquals(400, client.send("POST", "/keys/salts", "text/plain", "x").status());
      client.send("POST", "/keys/salts", "text/plain", salt).ok();
      assertTrue(client.get("/keys?version=0&store=a").ok().body().contains(salt));
      assertFalse(ann.get("/keys?version=0&store=a").ok().body().contains(salt));
    }
  }

  @Test
  void aTokenForOneStoreIsShownNoSaltOfAnotherName() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      annWithAnOldKey(cluster, client);
      client.send("DELETE", "/tokens/ann").ok();
      String keys = "/keys?version=0&store=a";
      assertEquals(1, holderOf(client, "ann").get(keys).ok().json().path("salts").size());
      assertEquals(0, holderOf(client, "bob").get(keys).ok().json().path("salts").size());
    }
  }

  @Test
  void aTokenThatAForcedUpgradeEndedPassesItsKeysOn() throws Exception {
    LedgerState old = new LedgerState(Layout.EMPTY);
    String stored = "{\"name\":\"ann\",\"read\":[],\"write\":[],\"admin\":[\"*\"]}";
    Change token = new Change.Setting("token/v1/" + GatewaySettings.hashToken("ann"), stored);
    old.execute(new Command.Amend(new WriteId(0, 1, 0), token), 0);
    Command.Fork fork =
        new Command.Fork(
            new Ancestry(1, 100, List.of()), Roster.of(Layout.EMPTY, 0), Map.of(), List.of());
    old.execute(new Command.Begin(1, Release.FIRST_LEVEL, fork), 1);

    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      old.catalog()
          .settings()
          .forEach((key, value) -> cluster.ledger().amend(new Change.Setting(key, value)).join());
      commitAnOldKey(cluster);
      SmallCluster.await(() -> !client.get("/keys?version=0").json().path("salts").isEmpty());
      assertEquals(401, client.with("Authorization", "Bearer ann").query(ALL).status());
      assertEquals(400, statusOfReusingTheKey(holderOf(client, "ann")));
    }
  }

  private static Client annWithAnOldKey(SmallCluster cluster, Client client) {
    Client ann = oldHolder(cluster, client, "ann");
    commitAnOldKey(cluster);
    return ann;
  }

  private static void commitAnOldKey(SmallCluster cluster) {
    Catalog catalog = cluster.ledger().snapshot().join();
    CommitRecord record = CommitRecord.builder().build(new WriteId(catalog.version(), 1, 0));
    String key = oldKeyOfAnn("another request");
    cluster
        .ledger()
        .submit(new Command.Commit(record, catalog.layout().epoch(), List.of(), null, key))
        .join();
  }

  private static int statusOfReusingTheKey(Client client) {
    return client.with("Idempotency-Key", "once").update("INSERT DATA { [] <urn:p> 1 }").status();
  }

  /** As releases before 0.3.0 made it: from the token's secret, and not from its name. */
  private static String oldKeyOfAnn(String content) {
    return GatewaySettings.hashToken(GatewaySettings.hashToken("ann") + " once").substring(0, 32)
        + " "
        + GatewaySettings.hashToken(content).substring(0, 16);
  }

  @Test
  void aRepeatNamesTheGraphThatAnEarlierReleaseMade() throws Exception {
    repeatAPostOfAnEarlierRelease(false);
  }

  @Test
  void aRepeatNamesTheGraphThatAnEarlierReleaseMadeUnderAClaimedPrefix() throws Exception {
    repeatAPostOfAnEarlierRelease(true);
  }

  private void repeatAPostOfAnEarlierRelease(boolean claimed) throws Exception {
    String triple = "<urn:s> <urn:p> 1 .";
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      String other = client.send("POST", "/data", "text/turtle", triple).ok().header("Location");
      String prefix = requireNonNull(other).substring(0, other.lastIndexOf('/') + 1);
      if (claimed) {
        client.send("POST", "/claim?store=a&prefix=" + prefix).ok();
      }
      String oldKey = oldKeyOfAnn("POST /data[[], [], [], [], [], [], []]");
      String made = prefix + UUID.nameUUIDFromBytes(oldKey.getBytes(UTF_8));
      client.send("PUT", "/data?graph=" + made, "text/turtle", triple).ok();
      assertEquals(
          made,
          oldHolder(cluster, client, "ann")
              .with("Idempotency-Key", "once")
              .send("POST", "/data", "text/turtle", triple)
              .ok()
              .header("Location"));
    }
  }

  @Test
  void aRepeatedRevocationIsNotDoneUntilAStoreHasNotedIt() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      holderOf(client, "ann");
      List.of("a", "b").forEach(cluster.networks::stop);
      assertEquals(503, client.send("DELETE", "/tokens/ann").status());
      assertEquals(503, client.send("DELETE", "/tokens/ann").status());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationThatEndedBeforeItsKeyWasRecordedAppliesOnce(boolean madeAgain) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      holderOf(client, "ann");
      // The gateway loses the ledger once the token has ended, and so cannot record the key.
      LedgerClient ledger = cluster.ledger();
      AtomicBoolean ended = new AtomicBoolean();
      cluster.toLedger =
          network ->
              LocalNetworks.filtered(
                  network,
                  (_, _, request) ->
                      LedgerRequest.of(new Decoder(request)) == LedgerRequest.READ
                          || !ended.compareAndExchange(
                              false, new String(request, ISO_8859_1).contains("token/v1/")));
      assertEquals(
          503,
          cluster.gateway().with("Idempotency-Key", "k").send("DELETE", "/tokens/ann").status());
      assertFalse(ledger.snapshot().join().settings().keySet().toString().contains("token/v1/"));
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      Client next = madeAgain ? holderOf(client, "ann") : client;
      assertEquals(200, client.with("Idempotency-Key", "k").send("DELETE", "/tokens/ann").status());
      next.query(ALL).ok();
      assertEquals(404, client.with("Idempotency-Key", "j").send("DELETE", "/tokens/bob").status());
      assertEquals(404, client.with("Idempotency-Key", "j").send("DELETE", "/tokens/bob").status());
    }
  }

  @Test
  void halfOfAStagedWriteDoesNotShowWhileItsOtherStoreIsWaived() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { <urn:s> <urn:p> 1 . <urn:t> <urn:p> 2 }").ok();
      Quad quad =
          new Quad(
              Term.iri("urn:s"),
              Term.iri("urn:p"),
              Term.iri("urn:half"),
              SmallCluster.LAYOUT.store(0).graph());
      Encoder change = new Encoder();
      ShardChange.of(List.of(), List.of(), List.of(quad)).encode(change);
      WritePart half = new WritePart(change.toBytes(), List.of(), List.of());
      byte[] stage =
          new ReplicaRequest.Stage(0, new WriteId(catalog(cluster).version(), 1, 1), half)
              .encode(SmallCluster.LAYOUT.shardFor(0, quad.subject().hash()).id());
      Network writer = cluster.networks.start("writer");
      SmallCluster.await(
          () ->
              writer
                  .call("a", Service.REPLICA, stage, 10_000)
                  .handle((_, failure) -> failure == null)
                  .join());
    }
    UnaryOperator<String> of =
        subject -> "SELECT ?o FROM <urn:store:a> { <" + subject + "> <urn:p> ?o }";
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      cluster.waive("b");
      Client client = cluster.partlyReadyGateway();
      assertEquals(List.of("2"), client.rows(of.apply("urn:t")));
      assertEquals(List.of("1"), client.rows(of.apply("urn:s")));
      cluster.ledger().amend(new LayoutChange.DropStore("b")).join();
      assertEquals(List.of("1"), client.rows(of.apply("urn:s")));
    }
  }

  @Test
  void aSettingThatNoStoreCanKeepIsRefusedAndNotShown() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway();
      cluster.isolate("a", "b");
      CompletableFuture<Long> set = cluster.ledger().amend(new Change.Setting("withdrawn", "yes"));
      assertEquals(
          ErrorCode.WRITE_NOT_APPLIED,
          assertThrows(HindsightException.class, () -> Fiber.await(set)).code());
      assertNull(catalog(cluster).settings().get("withdrawn"));
    }
  }

  @Test
  void aRevokedRootTokenStaysSoThroughAForcedStart() throws Exception {
    Change.Setting revoked = new Change.Setting("revoked-root/v1/hash", "revoked");
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      cluster.networks.isolate("b");
      cluster.ledger().amend(revoked).join();
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      cluster.waive("b");
      assertEquals(revoked.value(), catalog(cluster).settings().get(revoked.key()));
    }
  }

  @Test
  void aRebuildDoesNotNeedANodeThatLeftAfterASplit() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      LedgerClient ledger = cluster.ledger();
      amend(ledger, new LayoutChange.SplitShard(0));
      for (int shard : List.of(1, 4, 5)) {
        amend(ledger, new LayoutChange.AddFollower(shard, "b"));
        amend(ledger, new LayoutChange.AddVoter(shard, "b"));
        amend(ledger, new LayoutChange.DropNode(shard, "a"));
      }
      long left = ledger.snapshot().join().version();
      LedgerAdmin admin = cluster.admin();
      SmallCluster.await(() -> admin.hasHandedOver("a", left));
      ledger.amend(new Change.Setting("later", "entry")).join();
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("b"))) {
      assertEquals(List.of("1"), cluster.gateway().rows(ALL));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaivedStoreIsNeitherSkippedNorWrittenUntilItHasBeenHeard(boolean old) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.update("INSERT DATA { <urn:s> <urn:q> 0; <urn:p> 1 }").ok();
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      saveLedger();
      client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 2 } }").ok();
      // A store that holds a write holds all before it.
      client.update("INSERT DATA { <urn:s> <urn:q> 1 }").ok();
    }
    if (old) {
      putLedgerBack();
    }
    try (SmallCluster cluster = new SmallCluster(folder, List.of("a"))) {
      cluster.waive("b");
      Client client = cluster.partlyReadyGateway();
      assertEquals("503 STORE_UNREACHABLE", client.query(ALL).problem());
      assertEquals(List.of("1"), client.rows("SELECT ?o FROM <urn:store:a> { ?s <urn:p> ?o }"));
      client.update("INSERT DATA { <urn:s> <urn:p> 3 }").ok();
      assertEquals(
          503,
          client.update("INSERT DATA { GRAPH <urn:perhaps-of-b> { <urn:s> <urn:p> 5 } }").status());
    }
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      SmallCluster.await(() -> client.query(ALL).status() == 200);
      client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 4 } }").ok();
      assertEquals(List.of("1", "2", "3", "4"), client.rows(ALL));
    }
  }

  @Test
  void aLedgerThatHasHeardTooFewStoresTellsThemOfNoFloor() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.gateway().update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder, List.of("b"))) {
      LedgerAdmin admin = cluster.admin();
      SmallCluster.await(() -> admin.statuses().getFirst().state().contains("store a to be heard"));
      assertThrows(
          HindsightException.class, () -> Fiber.await(cluster.ledger().commits(2, 0, 0, 0)));
    }
  }

  @Test
  void everyKeyOutlivesARebuild() throws Exception {
    String count =
        "DELETE { <urn:s> <urn:p> ?o } INSERT { <urn:s> <urn:p> ?n } WHERE { <urn:s> <urn:p> ?o BIND (?o + 1 AS ?n) }";
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.with("Idempotency-Key", "matches-nothing").update(count).ok();
      client.update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
      client.with("Idempotency-Key", "once").update(count).ok();
      client.with("Idempotency-Key", "last").update("DELETE WHERE { ?s <urn:none> ?o }").ok();
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client.with("Idempotency-Key", "matches-nothing").update(count).ok();
      client.with("Idempotency-Key", "once").update(count).ok();
      assertEquals(List.of("2"), client.rows(ALL));
    }
  }

  /** Offers the ledger the object {@code urn:unsafe} for store b, and tells no replica. */
  private static Outcome offerToTheLedgerAlone(SmallCluster cluster) {
    LedgerClient ledger = cluster.ledger();
    Layout layout = SmallCluster.LAYOUT;
    Quad quad =
        new Quad(
            Term.iri("urn:s"), Term.iri("urn:p"), Term.iri("urn:unsafe"), layout.store(1).graph());
    Shard shard = layout.shardFor(1, quad.subject().hash());
    Encoder change = new Encoder();
    ShardChange.of(List.of(), List.of(), List.of(quad)).encode(change);
    CommitRecord record =
        CommitRecord.builder()
            .insert(shard, quad)
            .build(new WriteId(ledger.snapshot().join().version(), 1, 1))
            .carrying(
                ShardBatch.encode(
                    List.of(
                        new ShardBatch(
                            shard.id(), new WritePart(change.toBytes(), List.of(), List.of())))));
    return ledger.submit(new Command.Commit(record, layout.epoch(), List.of(), null, "")).join();
  }

  /** The store's one replica is down, and a serving copy answers for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuerySeesNoWriteThatOnlyTheLedgerKnows(boolean anotherStoreIsUp) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      client
          .update(
              "INSERT DATA { <urn:s> <urn:q> 0 . GRAPH <urn:store:b> { <urn:s> <urn:p> 1; <urn:r> 1 } }")
          .ok();
      client.awaitCopy(ALL);
      (anotherStoreIsUp ? List.of("b") : List.of("a", "b")).forEach(cluster::isolate);
      assertInstanceOf(Outcome.Refused.class, offerToTheLedgerAlone(cluster));
      assertEquals(List.of("1"), client.rows(ALL));
    }
    loseLedger();
    try (SmallCluster cluster = new SmallCluster(folder)) {
      assertEquals(List.of("1"), cluster.gateway().rows(ALL));
    }
  }
}
