package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.hindsight.conformance.Programs;
import dev.hindsight.conformance.TestCluster;
import dev.hindsight.gateway.access.Grant;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.SignOn;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Sign-on, the lives of tokens, a changing policy, and what the audit log says of them. */
class CallersTest extends OnSmallCluster {
  private static final String ASK = "ASK {}";
  private static final String REFUSED = "401 UNAUTHENTICATED";
  private static final List<Grant> GROUPS =
      List.of(
          new Grant("readers", List.of("a"), List.of(), List.of()),
          new Grant("curators", List.of(), List.of("b"), List.of()));

  private Client nobody;
  private Client root;
  private LedgerClient ledger;

  @BeforeAll
  void startGuarded() {
    nobody = cluster.gateway("root-token", List.of(), List.of());
    root = nobody.token("root-token");
    ledger = cluster.ledger();
  }

  private void publish(Policy policy) {
    ledger.amend(policy.asSetting()).join();
  }

  private void signOnWith(String issuer, String claim, List<Grant> groups) {
    publish(
        new Policy(
            List.of(),
            List.of(),
            List.of(),
            new SignOn(issuer, TestProvider.AUDIENCE, claim, groups)));
  }

  private static Client.Reply order(Client maker, String name, String more) {
    String json = "{'name': '%s', 'admin': ['*']%s}".formatted(name, more).replace('\'', '"');
    return maker.send("POST", "/tokens", "application/json", json);
  }

  private Client make(Client maker, String name, String more) {
    return nobody.token(order(maker, name, more).ok().json().get("token").asText());
  }

  /** The last line that has these words, once there is one. */
  private JsonNode audited(String words) {
    await(() -> cluster.auditText().contains(words) && cluster.auditText().endsWith("\n"));
    return Json.readStored(
        cluster.auditText().lines().filter(line -> line.contains(words)).toList().getLast(),
        JsonNode.class);
  }

  @Test
  void groupsGiveRightsAndOnlyTheProvidersFreshTokensPass() throws Exception {
    load("a", "<urn:a> <urn:p> <urn:o> .");
    try (TestProvider provider = new TestProvider();
        TestProvider stranger = new TestProvider()) {
      signOnWith(provider.issuer(), "groups", GROUPS);
      String good = provider.sign(provider.claims("ann", "readers", "curators"));
      Client ann = nobody.token(good);
      ann.update("INSERT DATA { GRAPH <urn:store:b> { <urn:b> <urn:p> 1 } }").ok();
      assertEquals("ann <id-of-ann>", audited("id-of-ann").get("caller").asText());
      assertEquals(2, ann.quads().size());
      assertEquals("403 FORBIDDEN", ann.update("CLEAR GRAPH <urn:store:a>").problem());
      Client bob = nobody.token(provider.sign(provider.claims("bob", "readers")));
      assertEquals(1, bob.quads().size());
      assertEquals(
          "403 FORBIDDEN",
          nobody.token(provider.sign(provider.claims("eve", "other"))).query(ASK).problem());

      for (String bad :
          List.of(
              provider.sign(provider.claims("x", "readers").audience("urn:other")),
              provider.sign(provider.claims("x", "readers").issuer(stranger.issuer())),
              provider.sign(provider.claims("x", "readers").expirationTime(null)),
              provider.sign(
                  provider.claims("x", "readers").expirationTime(Date.from(Instant.now()))),
              provider.sign(provider.claims("x", "readers").subject("")),
              provider.sign(provider.claims("x", "readers").subject(" ")),
              stranger.sign(provider.claims("x", "readers")),
              new PlainJWT(provider.claims("x", "readers").build()).serialize(),
              good.substring(0, good.lastIndexOf('.') + 1),
              "not.a.token")) {
        assertEquals(REFUSED, nobody.token(bad).query(ASK).problem(), bad);
      }

      provider.rotateKey();
      Client rotated =
          nobody.token(
              provider.sign(provider.claims("cy").claim("realm", Map.of("roles", "readers"))));
      await(() -> rotated.query(ASK).status() == 403);
      signOnWith(provider.issuer(), "groups", GROUPS.subList(1, 2));
      assertEquals(1, ann.quads().size());
      signOnWith(provider.issuer(), "realm.roles", GROUPS);
      await(() -> rotated.query(ASK).status() == 200);
      publish(Policy.NONE);
      assertEquals(REFUSED, rotated.query(ASK).problem());
    }
  }

  /** After {@code npm install oidc-provider} in a folder, run with {@code -Dprovider=FOLDER}. */
  @Test
  void aRealProvidersTokensPass() throws Exception {
    String node = Programs.require("node").getPath();
    String packages = Programs.requirePackage("oidc-provider").getPath();
    int port = TestCluster.freePorts();
    Client provider = new Client("http://127.0.0.1:" + port, List.of());
    signOnWith(provider.url(), "groups", GROUPS);
    for (int key = 0; key < 2; key++) {
      Process process =
          new ProcessBuilder(node, "src/test/provider.mjs", packages, "" + port)
              .redirectErrorStream(true)
              .start();
      try {
        assertTrue(process.inputReader().lines().anyMatch("listening"::equals));
        String good = issued(provider, "dashboard", TestProvider.AUDIENCE);
        await(() -> nobody.token(good).query(ASK).status() == 200);
        String unsigned = new PlainJWT(SignedJWT.parse(good).getJWTClaimsSet()).serialize();
        assertEquals(REFUSED, nobody.token(unsigned).query(ASK).problem());
        String foreign = issued(provider, "dashboard", "urn:other");
        assertEquals(REFUSED, nobody.token(foreign).query(ASK).problem());
        Client brief = nobody.token(issued(provider, "brief", TestProvider.AUDIENCE));
        await(() -> brief.query(ASK).body().contains("expired"));
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static String issued(Client provider, String client, String audience) {
    String form =
        "grant_type=client_credentials&client_secret=secret&client_id=%s&resource=%s"
            .formatted(client, audience);
    return provider
        .send("POST", "/token", Exchange.FORM, form)
        .ok()
        .json()
        .get("access_token")
        .asText();
  }

  @Test
  void aTokenEndsByItselfAndNoLaterThanItsMaker() {
    Client daily = make(root, "daily", ", 'expires': '1d'");
    String end = order(daily, "long", ", 'expires': '30d'").ok().json().get("expires").asText();
    assertTrue(Instant.parse(end).isBefore(Instant.now().plusSeconds(86_402)), end);
    assertEquals(end, order(daily, "endless", "").ok().json().get("expires").asText());

    make(root, "last", ", 'expires': '" + Instant.MAX + "'").query(ASK).ok();
    assertTrue(root.get("/tokens").ok().body().contains("last"));

    Client brief = make(root, "brief", ", 'expires': '1s'");
    await(() -> brief.query(ASK).status() == 401);
    assertTrue(brief.query(ASK).body().contains("expired"));
    make(root, "brief", "").query(ASK).ok();
    // This gateway's clock may be wrong, so the entry stays.
    assertTrue(brief.query(ASK).body().contains("expired"));
    for (String bad : List.of("0s", "soon", "2001-01-01T00:00:00Z")) {
      assertEquals("400 BAD_REQUEST", order(root, "bad", ", 'expires': '" + bad + "'").problem());
    }
  }

  @Test
  void revokingATokenEndsAllThatCameFromIt() {
    Client first = make(root, "first", "");
    Client second = make(first, "second", "");
    Client third = make(second, "third", "");
    assertEquals("409 CONFLICT", third.send("DELETE", "/tokens/first").problem());
    third.send("DELETE", "/tokens/second?keep-made=true").ok();
    assertEquals(REFUSED, second.query(ASK).problem());
    make(root, "unrelated", "");
    third.query(ASK).ok();

    root.send("DELETE", "/tokens/first").ok();
    assertEquals(REFUSED, third.query(ASK).problem());
    assertFalse(root.get("/tokens").body().contains("third"));
    make(root, "third", "").query(ASK).ok();
  }

  @Test
  void theAuditLogSaysWhoChangedWhatAndHoldsNoSecrets() {
    String secret = order(root, "dora", "").ok().json().get("token").asText();
    assertEquals("root", audited("\"name\":\"dora\"").get("caller").asText());
    Client dora = nobody.token(secret);
    dora.send("POST", "/load?store=b&graph=urn:nightly", "text/turtle", numbered(2500)).ok();
    assertEquals(2500, audited("\"graph\":\"urn:nightly").get("inserted").asInt());
    String version =
        dora.update("DROP GRAPH <urn:nightly>; INSERT DATA { <urn:s> <urn:p> 'confidential' }")
            .header("Hindsight-Version");
    JsonNode drop = audited("\"cleared\":[\"urn:nightly\"]");
    assertEquals("dora", drop.get("caller").asText());
    assertEquals(version, drop.get("version").asText());
    root.send("DELETE", "/tokens/dora").ok();
    assertEquals("OK", audited("DELETE /tokens/dora").get("result").asText());
    dora.get("/data/by-dora?token=" + secret);
    assertEquals("UNAUTHENTICATED", audited("/data/by-dora").get("result").asText());
    assertFalse(
        cluster.auditText().contains(secret) || cluster.auditText().contains("confidential"));
  }

  @Test
  void runningRequestsNameTheirCallerAndOnlyNamedProxiesAreBelieved() {
    load("a", numbered(3000));
    Client proxied =
        make(root, "erin", "").with("X-Forwarded-For", "192.0.2.1, 192.0.2.2, 10.1.1.1");
    for (var row : Map.of("10.0.0.0/8", "127.0.0.1", "127.0.0.0/8", "192.0.2.2").entrySet()) {
      publish(new Policy(List.of(), List.of(), List.of(row.getKey(), "10.1.1.1"), null));
      root.query(ASK).ok();
      var endless =
          CompletableFuture.supplyAsync(
              () ->
                  proxied.query(
                      "ASK { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f FILTER(CONCAT(?b, ?d, ?f) = '') }"));
      // A request that has just been answered may still be listed, ahead of this one.
      await(() -> !listedAs("CONCAT").isEmpty());
      JsonNode listed = listedAs("CONCAT").getFirst();
      root.send("DELETE", "/queries/" + listed.get("id").asText()).ok();
      assertEquals(499, endless.join().status());
      await(() -> listedAs("CONCAT").isEmpty());
      assertEquals("erin", listed.get("caller").asText());
      assertEquals(row.getValue(), listed.get("client").asText());
    }
  }

  private List<JsonNode> listedAs(String text) {
    return root.get("/queries")
        .json()
        .get("queries")
        .valueStream()
        .filter(each -> each.get("text").asText().contains(text))
        .toList();
  }

  @Test
  void theSlowLogNamesTheCallerAndNotTheText() {
    load("a", numbered(3000));
    String endless = "ASK { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f FILTER(CONCAT(?b, ?d, ?f) = 'secret') }";
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      make(root, "frank", "").get("/sparql?timeout=2.2&query=" + Client.encode(endless));
      await(() -> log.toString(UTF_8).contains("caller frank"));
    } finally {
      System.setErr(usual);
    }
    assertFalse(log.toString(UTF_8).contains("secret"));
  }

  @Test
  void originsAndAddressesChangeForTheVeryNextRequest() {
    Client page = root.with("Origin", "https://lab.example");
    String remote = "ASK { SERVICE <" + client.url() + "/sparql> { ?s ?p ?o } }";
    publish(new Policy(List.of("https://lab.example"), List.of(client.url()), List.of(), null));
    page.query(remote).ok();
    publish(Policy.NONE);
    assertEquals("403 FORBIDDEN", page.query(ASK).problem());
    assertEquals("403 ADDRESS_NOT_ALLOWED", root.query(remote).problem());
  }
}
