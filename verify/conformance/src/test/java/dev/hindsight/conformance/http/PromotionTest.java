package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Standby;
import dev.hindsight.conformance.Runbook;
import dev.hindsight.conformance.Shell;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.HandoverLease;
import dev.hindsight.gateway.write.StandbyGate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A promotion leaves one cluster that takes writes, and that one has them all. */
class PromotionTest extends OnTwoClusters {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryThatAnswersIsRetiredAndHandsOverItsLastWrites(boolean gap) throws Exception {
    attach();
    if (gap) {
      dropStoreB(first);
      addStoreB(first, primary);
    }
    insert(primary, "b", "urn:g").ok();
    write(primary, 0).ok();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int number = 1;
                  number < 2000 && write(primary, number).status() == 200;
                  number++) {}
            });
    new Runbook(
            "lost-site.md",
            other.url(),
            folder,
            Map.of("$STANDBY", other.url(), "offsite", "saved"))
        .run("What to do");
    writer.join();
    assertEquals("409 STANDBY", write(primary, -1).problem());
    write(other, 0).ok();
    assertEquals(lastExport(), export(other));
    assertSameHomes();

    assertEquals(1, run(primary, "promote"));
    assertEquals(0, run(primary, "promote", "--force"));
    write(primary, -1).ok();
    // As for one that returns after the promotion.
    assertEquals(0, run(other, "promote"));
    assertEquals("409 STANDBY", write(primary, -2).problem());
  }

  @Test
  void aPrimaryThatAnswersButCannotBeStoppedHoldsThePromotionUp() throws Exception {
    attach();
    String guarded = "--primary=" + first.gateway("root-token", List.of(), List.of()).url();
    assertEquals(1, run(other, "promote", guarded));
    write(primary, 1).ok();
    assertEquals("409 STANDBY", write(other, 2).problem());
    Path token = Files.writeString(folder.resolve("token"), "root-token");
    assertEquals(0, run(other, "promote", guarded, "--primary-token-file", token));
    assertEquals(lastExport(), export(other));
  }

  @Test
  void soDoesOneWhoseGatewayAnswersWithoutItsLedger() throws Exception {
    attach();
    first.stopLedger();
    try (var _ = ScaledTime.hurry(10);
        Socket closed = new Socket()) {
      assertEquals(1, run(other, "promote"));
      String lost = "http://127.0.0.1:" + closedPort(closed);
      movePrimaryTo(lost);
      assertEquals(1, run(other, "promote", "--primary", lost));
      assertEquals("409 STANDBY", write(other, 1).problem());
      assertEquals(0, run(other, "promote"));
    }
    write(other, 1).ok();
  }

  @Test
  void soDoesABalancerThatFindsNoGatewayReady() throws Exception {
    AtomicBoolean ready = new AtomicBoolean(true);
    try (MockServer balancer =
        MockServer.start(
            exchange -> {
              if (ready.get()) {
                Proxies.pass(exchange, primary);
              } else {
                exchange.sendResponseHeaders(503, -1);
                exchange.close();
              }
            })) {
      assertEquals(0, Shell.run("backup", "--url", balancer.address(), saved).status());
      attachToSaved();
      ready.set(false);
      try (var _ = ScaledTime.hurry(10)) {
        Shell refused = Shell.run("promote", "--url", other.url());
        assertEquals(1, refused.status());
        assertTrue(refused.error().contains("--leave-primary"), refused::error);
      }
      assertEquals("409 STANDBY", write(other, 1).problem());
      assertEquals(0, promoteAlone());
      write(other, 1).ok();
    }
  }

  @Test
  void soDoesABalancerThatTakesAConnectionAndClosesIt() throws Exception {
    attach();
    try (MockServer balancer = MockServer.start(HttpExchange::close);
        var _ = ScaledTime.hurry(10)) {
      movePrimaryTo(balancer.address());
      Shell refused = Shell.run("promote", "--url", other.url());
      assertEquals(1, refused.status());
      assertTrue(refused.error().contains("--leave-primary"), refused::error);
    }
    assertEquals("409 STANDBY", write(other, 1).problem());
  }

  @Test
  void aPrimaryIsFoundAtItsOtherGatewaysIfTheBackupsOwnIsGone() throws Exception {
    first.gatewayAddresses = List.of(primary.url());
    AtomicBoolean gone = new AtomicBoolean();
    try (MockServer usual =
        MockServer.start(
            exchange -> {
              if (gone.get()) {
                exchange.sendResponseHeaders(404, -1);
                exchange.close();
              } else {
                Proxies.pass(exchange, primary);
              }
            })) {
      assertEquals(0, Shell.run("backup", "--url", usual.address(), saved).status());
      attachToSaved();
      gone.set(true);
      write(primary, 1).ok();
      assertEquals(0, run(other, "promote"));
    }
    assertEquals("409 STANDBY", write(primary, 2).problem());
    assertEquals(lastExport(), export(other));
  }

  /** The step is the one that it makes for a primary which has restarted since the backup. */
  @Test
  void anInterruptedPromotionGoesOnWithABackupThatItHasOvertaken() throws Exception {
    write(primary, 1).ok();
    attach();
    String from = other.get("/standby").json().get("state").asText();
    Standby held = Standby.parse(from);
    long later = held.version() + 1;
    other
        .with(StandbyGate.FROM.toString(), from)
        .with(
            StandbyGate.TO.toString(),
            Standby.text(new Standby(true, held.era() + 1, later, later, held.millis())))
        .send("POST", "/standby")
        .ok();
    assertEquals(0, promoteAlone());
    assertEquals(later, other.get("/standby").json().get("through").asLong());
  }

  /** Keeps a port that takes no connections, and that nothing else can take. */
  private static int closedPort(Socket keeper) throws IOException {
    keeper.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return keeper.getLocalPort();
  }

  /** Tells the standby another address for its primary. */
  private void movePrimaryTo(String url) {
    String state = other.get("/standby").json().get("state").asText();
    other
        .with(StandbyGate.FROM.toString(), state)
        .with(StandbyGate.TO.toString(), state)
        .with(StandbyGate.PRIMARY.toString(), url)
        .send("POST", "/standby")
        .ok();
  }

  @Test
  void aRetiredPrimaryOfAnEarlierReleaseGivesNoOldAnswers() throws Exception {
    attach();
    write(primary, 0).ok();
    try (MockServer earlier = Proxies.ofEarlierRelease(primary)) {
      assertEquals(1, run(other, "promote", "--primary", earlier.address()));
      assertEquals(1, run(other, "promote", "--primary", earlier.address(), "--leave-primary"));
    }
    assertFalse(
        write(other, 1).status() == 200 && primary.query("ASK { ?s ?p ?o }").status() == 200,
        "the old primary answers without the new one's write");
    assertEquals("409 STANDBY", write(primary, 2).problem());
    assertEquals(export(primary), export(other));

    first.stopGateways();
    assertEquals(0, run(other, "promote", "--leave-primary"));
    assertFalse(other.get("/standby").json().get("standby").asBoolean());
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void norDoesOneThatReturnsAfterThePromotion() throws Exception {
    attach();
    assertEquals(0, promoteAlone());
    write(other, 1).ok();
    try (MockServer earlier = Proxies.ofEarlierRelease(primary)) {
      run(other, "promote", "--primary", earlier.address());
    }
    assertEquals("409 STANDBY", write(primary, 2).problem());
    assertNotEquals(
        200,
        primary.query("ASK { ?s ?p ?o }").status(),
        "the old primary answers without the new one's write");
  }

  @Test
  void promoteFailsWhileAReturnedPrimaryOfAnEarlierReleaseAnswers() throws Exception {
    attach();
    assertEquals(0, promoteAlone());
    write(other, 1).ok();
    try (MockServer earlier = Proxies.ofEarlierRelease(primary)) {
      String address = "--primary=" + earlier.address();
      // As in a drill, it has not been retired.
      assertEquals(0, run(other, "promote", address, "--leave-primary"));
      assertEquals(1, run(other, "promote", address));
      assertEquals("409 STANDBY", write(primary, 2).problem());
      assertEquals(1, run(other, "promote", address));
      assertEquals(1, run(other, "promote", address, "--leave-primary"));
    }
  }

  @Test
  void aStoreThatIsRecreatedIsRefilledAndUntilThenTheStandbyClaimsNothing() throws Exception {
    write(primary, 1).ok();
    attach();
    dropStoreB(second);
    assertFalse(other.get("/standby").json().has("through"));
    assertEquals("503 NOT_READY", other.query("ASK { ?s ?p ?o }").problem());
    assertEquals(1, run(other, "promote", "--leave-primary"));
    addStoreB(second, other);
    write(primary, 2).ok();
    save();
    assertEquals(0, promoteAlone());
    write(other, 1).ok();
    assertEquals(export(primary), export(other));
  }

  @Test
  void aStandbyWithAStoreDownDoesNotSayThatItHoldsEverything() throws Exception {
    write(primary, 1).ok();
    attach();
    second.stopReplica("b");
    SmallCluster.await(() -> other.get("/ready").status() != 200);
    assertEquals(1, run(other, "standby"));
  }

  @Test
  void aKeyedRevocationOnThePrimaryDoesNotStandInForOneOnTheStandby() throws Exception {
    for (SmallCluster cluster : List.of(first, second)) {
      Client gateway = cluster.gateway("root", List.of(), List.of());
      Client root = gateway.token("root");
      Client ann =
          gateway.token(
              root.send(
                      "POST",
                      "/tokens",
                      "application/json",
                      "{\"name\": \"ann\", \"read\": [\"*\"]}")
                  .json()
                  .get("token")
                  .asText());
      root.with("Idempotency-Key", "offboarding").send("DELETE", "/tokens/ann").ok();
      assertEquals(401, ann.query("ASK {}").status());
      if (cluster == first) {
        attach();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPathReachesTheSameGraphInAClusterAtAnotherAddress(boolean restored) throws Exception {
    second.graphBase = "http://elsewhere.example";
    other = second.gateway();
    primary.send("PUT", "/data/drugs/1", "text/turtle", "<urn:s> <urn:dose> 1 .").ok();
    Function<Client, String> post =
        client ->
            client
                .with("Idempotency-Key", "k")
                .send("POST", "/data", "text/turtle", "<urn:s> <urn:p> 1 .")
                .ok()
                .header("Location");
    String made = post.apply(primary);
    if (restored) {
      save();
      assertEquals(0, run(other, "restore", saved));
    } else {
      attach();
      assertEquals(0, promoteAlone());
    }
    assertEquals(made, post.apply(other));
    for (Client cluster : List.of(primary, other)) {
      cluster.send("PUT", "/data/drugs/1", "text/turtle", "<urn:s> <urn:dose> 2 .").ok();
    }
    assertEquals(export(primary), export(other));
  }

  @Test
  void aPrimaryIsNotRetiredForAStandbyThatLacksOneOfItsStores() throws Exception {
    attach();
    first.ledger().amend(new LayoutChange.AddStore("c", List.of(List.of("b")))).join();
    SmallCluster.await(() -> insert(primary, "c", "urn:g").status() == 200);
    Shell refused = Shell.run("promote", "--url", other.url());
    assertEquals(1, refused.status());
    assertTrue(refused.error().contains("add c with 'cluster add-store'"), refused::error);
    assertFalse(refused.error().contains("--leave-primary"), refused::error);
    write(primary, 1).ok();
  }

  @Test
  void aGraphBaseThatTheBackupHasNotHeardOfIsHandedOver() throws Exception {
    attach();
    primary.send("POST", "/claim/base", "text/plain", "http://earlier.example").ok();
    insert(primary, "a", "http://earlier.example/data/1").ok();
    assertEquals(0, run(other, "promote"));
    other.get("/data/1").ok();
  }

  @Test
  void aRetiredPrimaryGivesNoOldAnswers() throws Exception {
    attach();
    Client unaware = second.gateway();
    Client idle = first.gateway();
    cacheAnAnswer();
    assertEquals(0, run(other, "promote"));
    assertEquals("503 NOT_READY", primary.get("/ready?stores=any").problem());
    // A gateway that did not see the handover cannot tell how long ago that was.
    assertEquals("409 STANDBY", idle.query("ASK { ?s ?p ?o }").problem());
    write(unaware, 0).ok();
    assertPrimaryRefusesReads();
    SmallCluster.await(
        () -> !second.ledger().snapshot().join().settings().containsKey(HandoverLease.SETTING));
  }

  @Test
  void aPrimaryThatIsRetiredAfterThePromotionGivesNoOldAnswers() throws Exception {
    attach();
    Client unaware = first.gateway();
    cacheAnAnswer();
    assertEquals(0, promoteAlone());
    assertEquals(0, run(other, "promote"));
    write(other, 0).ok();
    assertEquals("409 STANDBY", write(unaware, 1).problem());
    assertPrimaryRefusesReads();
    assertEquals("503 NOT_READY", primary.get("/ready?stores=any").problem());
    assertEquals(0, run(primary, "backup", folder.resolve("last")));

    assertEquals(0, run(primary, "promote", "--force"));
    primary.query("ASK { ?s ?p ?o }").ok();
    SmallCluster.await(() -> primary.get("/ready?stores=any").status() == 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatMayNotBeCopiedStaysSoInAnotherCluster(boolean restored) throws Exception {
    primary = first.gatewayNotCopying("b");
    insert(primary, "b", "urn:patient:ann").ok();
    if (restored) {
      save();
      assertEquals(0, run(other, "restore", saved));
    } else {
      attach();
    }
    assertEquals(export(primary), export(other));
    assertFalse(
        second
            .ledger()
            .snapshot()
            .join()
            .homes()
            .listed()
            .containsKey(Term.iri("urn:patient:ann")));
    assertEquals("[\"b\"]", other.get("/copies").json().get("neverCopied").toString());
    for (int again = 0; again < 3; again++) {
      assertEquals(
          "stores", other.query("SELECT ?s { ?s <urn:p> 1 }").ok().header("Hindsight-Served"));
    }
  }

  /** A follower of release 0.4.0 stops at any header but these, and knows nothing of digests. */
  @Test
  void aWriteThatListsADigestStopsAnEarlierFollower() {
    primary = first.gatewayNotCopying("b");
    long version = version(insert(primary, "b", "urn:patient:ann"));
    String write = primary.get("/changes?since=" + (version - 1)).ok().body();
    assertTrue(
        write
            .lines()
            .anyMatch(
                line -> line.matches("H (?!(version|time|store|key|graph|prefix|released) ).*")),
        write);
  }

  private void cacheAnAnswer() {
    for (int cached = 0; cached < 3; cached++) {
      primary.query("ASK { ?s ?p ?o }").ok();
    }
  }

  private void assertPrimaryRefusesReads() {
    assertEquals("409 STANDBY", primary.query("ASK { ?s ?p ?o }").problem());
    for (String read : List.of("/data", "/data?graph=urn:g", "/changes?wait=1&since=" + newest())) {
      assertEquals("409 STANDBY", primary.get(read).problem());
    }
  }

  /** A retired primary answers only reads that name their version. */
  private List<String> lastExport() {
    return export(primary, "/data?version=" + newest());
  }
}
