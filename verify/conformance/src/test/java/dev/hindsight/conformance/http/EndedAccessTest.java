package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.nimbusds.jose.util.Base64URL;
import dev.hindsight.gateway.access.Grant;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.SignOn;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Access ends when it is ended, and not before, on gateways that are idle, new or without help. */
@Timeout(180)
class EndedAccessTest {
  private static final String ASK = "ASK {}";
  private static final String ROOT = "root-token";

  @TempDir Path folder;
  private SmallCluster cluster;

  @BeforeEach
  void start() {
    cluster = new SmallCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private static Client.Reply order(Client maker, String name, String right, String store) {
    String json = "{\"name\": \"%s\", \"%s\": [\"%s\"]}".formatted(name, right, store);
    return maker.send("POST", "/tokens", "application/json", json);
  }

  private static String make(Client maker, String name, String right, String store) {
    return order(maker, name, right, store).ok().json().get("token").asText();
  }

  private void publish(Policy policy) {
    cluster.ledger().amend(policy.asSetting()).join();
  }

  private void signOnWith(TestProvider provider) {
    List<Grant> groups = List.of(new Grant("readers", List.of("a"), List.of(), List.of()));
    SignOn signOn = new SignOn(provider.issuer(), TestProvider.AUDIENCE, "groups", groups);
    publish(new Policy(List.of(), List.of(), List.of(), signOn));
  }

  private String lastAuditLine() throws IOException {
    return Files.readAllLines(cluster.auditFile()).getLast();
  }

  @Test
  void aBlankPasswordIsNeverRoot() {
    Client gateway = cluster.gateway("", List.of(), List.of());
    assertEquals(401, gateway.with("Authorization", "Basic YW55b25lOg==").query(ASK).status());
  }

  @Test
  void anIdleGatewayOpensOnlyTheAddressesThatAreAllowedNow() {
    Client source = cluster.gateway();
    source.update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    Client idle = cluster.gateway();
    String load = "LOAD <" + source.url() + "/data?default> INTO GRAPH <urn:g>";
    publish(new Policy(List.of(), List.of(source.url()), List.of(), null));
    idle.update(load).ok();
    idle.query(ASK).ok();
    publish(Policy.NONE);
    assertEquals("403 ADDRESS_NOT_ALLOWED", idle.update(load).problem());
  }

  @Test
  void keepingWhatATokenMadeDoesNotUndoItsFullRevocation() {
    List<Client> gateways = cluster.gateways(List.of("one", "two"), ROOT, 0);
    Client one = gateways.getFirst().token(ROOT);
    Client two = gateways.getLast().token(ROOT);
    for (int round = 0; round < 25; round++) {
      String maker = "maker" + round;
      String made =
          make(gateways.getFirst().token(make(one, maker, "admin", "*")), "m" + round, "read", "*");
      var full = CompletableFuture.supplyAsync(() -> one.send("DELETE", "/tokens/" + maker));
      Fiber.sleepNanos(round * 100_000L);
      two.send("DELETE", "/tokens/" + maker + "?keep-made=true");
      assertEquals(
          full.join().status() == 200 ? 401 : 200,
          gateways.getFirst().token(made).query(ASK).status());
    }
  }

  @Test
  void ofTwoTokensOrderedAtOnceUnderOneNameOneIsMade() {
    List<Client> gateways = cluster.gateways(List.of("one", "two"), ROOT, 0);
    for (int round = 0; round < 10; round++) {
      String name = "twin" + round;
      var first =
          CompletableFuture.supplyAsync(
              () -> order(gateways.getFirst().token(ROOT), name, "read", "*"));
      int second = order(gateways.getLast().token(ROOT), name, "read", "*").status();
      assertEquals(201 + 409, first.join().status() + second);
    }
  }

  @Test
  void revokedTokensReadNoMetricsWhileTheLedgerIsDown() throws Exception {
    List<Client> gateways = cluster.gateways(List.of("idle", "busy"), ROOT, 0);
    Client idle = gateways.getFirst();
    Client heir = gateways.getLast().token(make(idle.token(ROOT), "heir", "admin", "*"));
    Client ann = idle.token(make(heir, "ann", "read", "*"));
    Client bob = idle.token(make(heir, "bob", "read", "*"));
    ann.get("/metrics").ok();
    heir.send("DELETE", "/tokens/root").ok();
    heir.send("DELETE", "/tokens/ann").ok();
    cluster.stopLedger();

    assertNotEquals(200, ann.get("/metrics").status());
    bob.get("/metrics").ok();
    Client restarted = cluster.unreadyGateway(ROOT, List.of(), List.of());
    assertEquals(401, restarted.token(ROOT).get("/metrics").status());
  }

  @Test
  void aWaitingLedgerNamesItsStoresOnlyToThoseWhoReadAll() throws Exception {
    cluster.gateway().update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }").ok();
    cluster.close();
    cluster = new SmallCluster(folder, List.of("a"));
    Client gateway = cluster.unreadyGateway(ROOT, List.of(), List.of());
    Client open = cluster.unreadyGateway(null, List.of(), List.of());
    await(() -> open.query(ASK).body().contains("store b"));
    // The gateway cannot know whether its root token has been revoked.
    for (String token : List.of("made-up", ROOT)) {
      Client.Reply reply = gateway.token(token).query(ASK);
      assertEquals("503 LEDGER_UNREACHABLE", reply.problem());
      assertFalse(reply.body().contains("store b"), reply.body());
    }
  }

  @Test
  void aStoreThatMayNotBeCopiedIsNotCachedEither() {
    Client gateway = cluster.gatewayNotCopying("b");
    gateway.update("INSERT DATA { <urn:s> <urn:p> 1 GRAPH <urn:store:b> { <urn:s> <urn:q> 2 } }");
    await(() -> "cache".equals(gateway.query("ASK { ?s <urn:p> 1 }").header("Hindsight-Served")));
    for (int time = 0; time < 4; time++) {
      assertEquals(
          "stores", gateway.query("SELECT * { ?s <urn:q> ?o }").header("Hindsight-Served"));
    }
  }

  @Test
  void anAcknowledgedWriteIsAlreadyAuditedUnderItsOwnGraphs() throws IOException {
    Client gateway = cluster.gateway();
    String quads = OnSmallCluster.numbered(60_000).replace(" .", " <urn:patients> .");
    gateway.send("POST", "/load", "application/n-quads", quads).ok();
    assertTrue(lastAuditLine().contains("\"graphs\":[\"urn:patients\"]"), lastAuditLine());
    gateway.update("INSERT { GRAPH <urn:copy> { ?s ?p ?o } } WHERE { ?s ?p ?o }").ok();
    assertTrue(lastAuditLine().contains("\"graphs\":[\"urn:copy\"]"), lastAuditLine());
  }

  @Test
  void aRefusedAddressIsAudited() throws IOException {
    Client gateway = cluster.gateway();
    assertEquals(403, gateway.query("ASK { SERVICE <" + gateway.url() + "> {} }").status());
    gateway.update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    await(() -> cluster.auditText().contains("\"update\""));
    assertTrue(cluster.auditText().contains("ADDRESS_NOT_ALLOWED"));
  }

  @Test
  void aWriterLoadsItsOwnGraphsAndIsToldOfNoHiddenStore() {
    Client gateway = cluster.gateway(ROOT, List.of(), List.of());
    Client writer = gateway.token(make(gateway.token(ROOT), "writer", "write", "b"));
    String type = "application/n-quads";
    writer.send("POST", "/load", type, "<urn:s> <urn:p> <urn:o> <urn:store:b> .").ok();
    Client.Reply refused = writer.send("POST", "/load", type, "<urn:s> <urn:p> <urn:o> .");
    assertEquals(403, refused.status());
    assertFalse(refused.body().contains("store:a"), refused.body());
    assertEquals(403, writer.send("POST", "/data?graph=urn:new", type, "").status());
  }

  @Test
  void aProvidersNewKeyWorksUnderTheOldOnesName() throws Exception {
    Client gateway = cluster.gateway(ROOT, List.of(), List.of());
    try (TestProvider provider = new TestProvider()) {
      signOnWith(provider);
      gateway.token(provider.sign(provider.claims("ann", "readers"))).query(ASK).ok();
      provider.replaceKeyUnderItsName();
      Fiber.sleepNanos(1_000_000_000);
      gateway.token(provider.sign(provider.claims("bob", "readers"))).query(ASK).ok();
    }
  }

  @Test
  void tokensWithNullsAreRefused() throws Exception {
    Client gateway = cluster.gateway(ROOT, List.of(), List.of());
    try (TestProvider provider = new TestProvider()) {
      signOnWith(provider);
      for (String bad :
          List.of(
              provider.sign(
                  provider.claims("x", "readers").subject(null).serializeNullClaims(true)),
              provider.sign(
                  provider.claims("x", "readers").expirationTime(null).serializeNullClaims(true)),
              Base64URL.encode("null") + ".e30.AA")) {
        assertEquals("401 UNAUTHENTICATED", gateway.token(bad).query(ASK).problem(), bad);
      }
    }
  }

  @Test
  void aNewGatewayHasTheKeysOfAProviderThatIsDown() throws Exception {
    Client first = cluster.gateway(ROOT, List.of(), List.of());
    String token;
    try (TestProvider provider = new TestProvider()) {
      signOnWith(provider);
      token = provider.sign(provider.claims("ann", "readers"));
      first.token(token).query(ASK).ok();
    }
    cluster.gateway(ROOT, List.of(), List.of()).token(token).query(ASK).ok();
  }

  @Test
  void aProviderThatHangsHoldsUpNoUserWhoseKeyIsKnown() throws Exception {
    Client gateway = cluster.gateway(ROOT, List.of(), List.of());
    try (TestProvider provider = new TestProvider();
        TestProvider stranger = new TestProvider()) {
      signOnWith(provider);
      gateway.token(provider.sign(provider.claims("ann", "readers"))).query(ASK).ok();
      Client unknown = gateway.token(stranger.sign(provider.claims("x", "readers")));
      Client bob = gateway.token(provider.sign(provider.claims("bob", "readers")));
      CompletableFuture<Void> hung = provider.hang();
      CompletableFuture<Integer> refusal =
          CompletableFuture.supplyAsync(
              () -> {
                int status;
                do {
                  status = unknown.query(ASK).status();
                } while (!hung.isDone());
                return status;
              });
      hung.join();
      assertTimeoutPreemptively(Duration.ofSeconds(30), () -> bob.query(ASK).ok());
      assertEquals(401, refusal.get(30, TimeUnit.SECONDS));
    }
  }

  @Test
  void aNewKeyThatOneGatewayHasSeenWorksOnAnotherInAnOutage() throws Exception {
    List<Client> gateways = cluster.gateways(List.of("one", "two"), ROOT, 0);
    String token;
    try (TestProvider provider = new TestProvider()) {
      signOnWith(provider);
      for (Client gateway : gateways) {
        // A stranger's token makes each fetch the keys by itself.
        try (TestProvider stranger = new TestProvider()) {
          Fiber.sleepNanos(600_000_000);
          gateway.token(stranger.sign(provider.claims("x", "readers"))).query(ASK);
        }
      }
      provider.rotateKey();
      token = provider.sign(provider.claims("ann", "readers"));
      await(() -> gateways.getFirst().token(token).query(ASK).status() == 200);
    }
    gateways.getLast().token(token).query(ASK).ok();
  }

  @Test
  void revokingRootEndsEveryGatewaysRootTokenButNoLaterOne() {
    Client first = cluster.gateways(List.of("first"), ROOT, 0).getFirst();
    Client second = cluster.gateways(List.of("second"), "another-root", 0).getFirst();
    first.token(ROOT).query(ASK).ok();
    second
        .token(make(second.token("another-root"), "heir", "admin", "*"))
        .send("DELETE", "/tokens/root")
        .ok();
    assertEquals(401, first.token(ROOT).query(ASK).status());
    assertEquals(401, second.token("another-root").query(ASK).status());
    cluster.gateway("the-next-root", List.of(), List.of()).token("the-next-root").query(ASK).ok();
    Client fresh = cluster.gateway(ROOT, List.of(), List.of()).token(ROOT);
    await(() -> fresh.query(ASK).status() == 401);
  }

  @Test
  void aRevocationThatIsRepeatedUnderItsKeySparesTheSuccessor() {
    Client gateway = cluster.gateway(ROOT, List.of(), List.of());
    Client root = gateway.token(ROOT);
    make(root, "ann", "read", "*");
    root.with("Idempotency-Key", "rotate").send("DELETE", "/tokens/ann").ok();
    Client successor = gateway.token(make(root, "ann", "read", "*"));
    root.with("Idempotency-Key", "rotate").send("DELETE", "/tokens/ann").ok();
    successor.query(ASK).ok();
  }

  @Test
  void aGraphWithAnyBlankLabelCanBePlacedAsARestoreDoes() {
    Client gateway = cluster.gateway();
    String target = "/load?format=nq&keep-labels=true";
    gateway.send("POST", target + "&store=b&graph=" + Client.encode("_:étude·漢1")).ok();
    gateway
        .send("POST", target, "application/n-quads", "<urn:s> <urn:p> <urn:o> _:étude·漢1 .")
        .ok();
    assertTrue(gateway.get("/stores").json().get("stores").get(1).toString().contains("étude·漢1"));
  }

  @Test
  void aFullRevocationReachesWhatAnEndedMakerLeft() {
    Client gateway = cluster.gateway(ROOT, List.of(), List.of());
    Client root = gateway.token(ROOT);
    Client ann = gateway.token(make(root, "ann", "admin", "a"));
    Client made = gateway.token(make(ann, "made", "write", "a"));
    ann.send("DELETE", "/tokens/ann?keep-made=true").ok();
    made.query(ASK).ok();

    make(root, "ann", "admin", "*");
    Client narrow = gateway.token(make(root, "narrow", "admin", "a"));
    assertEquals(404, narrow.send("DELETE", "/tokens/ann").status());
    root.send("DELETE", "/tokens/ann").ok();
    assertEquals(401, made.query(ASK).status());
  }
}
