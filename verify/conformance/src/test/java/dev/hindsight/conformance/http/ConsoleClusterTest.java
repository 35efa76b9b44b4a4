package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console's pages for operators: shapes, copies, running requests, stores and nodes. */
class ConsoleClusterTest extends InBrowser {
  @Test
  void theCopiesPageListsWhatAGroupHolds() throws IOException {
    load("a", numbered(40));
    submit("Run", "SELECT ?s { ?s <urn:p> ?n }", "40 rows");
    browser.click("Copies");
    browser.awaitText("#copies", "everything fits");
    browser.click("group 1");
    browser.awaitText("#copies code", ":p");
    browser.screenshot("copies");
  }

  @Test
  void aNamedQueryThatHasSlowedIsShownWithItsLoad() throws IOException {
    NamedQueriesTest.put(
            client, "growing", "#+ summary: \"%s\"\nSELECT * { ?s <urn:p> ?o }".formatted(MARKUP))
        .ok();
    Runnable calls = () -> IntStream.range(0, 10).forEach(_ -> client.get("/api/growing").ok());
    calls.run();
    load("a", numbered(30_000));
    calls.run();
    browser.click("Named");
    browser.awaitText("#named td", "into a (+30,000 triples");
    browser.awaitText("#named td", MARKUP);
    browser.screenshot("named");
    browser.click("growing");
    browser.awaitText("#named .change", "the load of version");
    browser.awaitText("#named pre", "SELECT * {");
    browser.screenshot("named-history");
  }

  @Test
  void aShapeIsChartedPinnedAndForgotten() throws IOException {
    load("a", numbered(40));
    submit("Run", "SELECT ?s { ?s <urn:p> ?n ; <urn:p> ?m }", "40 rows");
    browser.click(browser.texts("#outcome .bar a").getFirst());
    browser.awaitText(".series.baseline", "1 query");

    browser.click("Pin to baseline");
    browser.awaitText("#shape tbody", "pinned by an operator");
    browser.awaitText(".change", "pinned by an operator");
    assertTrue(client.get("/shapes").body().contains("\"pinned\":true"));
    browser.screenshot("shape");

    browser.click("Unpin");
    browser.awaitText("#shape tbody", "unpinned by an operator");
    assertFalse(client.get("/shapes").body().contains("\"pinned\":true"));
    browser.click("Pin to baseline");
    browser.awaitText("#shape .chip", "pinned");
    browser.click("Forget");
    browser.confirm();
    browser.awaitText("#shape tbody", "forgotten by an operator");
    assertFalse(client.get("/shapes").body().contains("\"pinned\":true"));
  }

  @Test
  void pinIsForTheShapeThatWasShownThoughAnotherBecomesTheBusiest() {
    client.query("ASK { ?s <urn:shown> ?o }").ok();
    browser.hurryClock();
    browser.click("Shapes");
    browser.awaitText("#shape button", "Pin to baseline");
    Object shown = browser.script("return document.querySelector('#shape .card').dataset.key");
    browser.pointAt("#shape button");
    SmallCluster.await(
        () -> {
          client.get("/sparql?cache=off&query=" + Client.encode("ASK { ?s <urn:rival> ?o }")).ok();
          return client.get("/shapes").json().path(0).toString().contains("urn:rival");
        });
    browser.awaitText("#shape-list", "rival");

    browser.clickWherePointing();

    browser.awaitText("#shape tbody", "pinned by an operator");
    assertTrue(client.get("/shapes/" + shown).json().get("pinned").asBoolean());
    client.send("POST", "/shapes/" + shown + "/forget").ok();
  }

  @Test
  void aRunningQueryIsListedAndCancelled() throws IOException {
    load("a", numbered(3000));
    CompletableFuture<Client.Reply> endless =
        CompletableFuture.supplyAsync(() -> client.query(ENDLESS));
    browser.click("Running");
    browser.awaitText("#running pre", ENDLESS);
    assertEquals(List.of(), browser.texts("main img, main b"));
    browser.screenshot("running");
    browser.click("Cancel");
    assertEquals("499 CANCELLED", endless.join().problem());
    browser.awaitText("#running", "Nothing is running");

    browser.click("Query");
    submit("Run", ENDLESS, "Running");
    SmallCluster.await(() -> !client.get("/queries").json().get("queries").isEmpty());
    browser.click("Stop");
    SmallCluster.await(() -> client.get("/queries").json().get("queries").isEmpty());
  }

  private CompletableFuture<Client.Reply> beginEndless(String mark) {
    var reply =
        CompletableFuture.supplyAsync(
            () -> client.query(ENDLESS + "#" + mark), Thread::startVirtualThread);
    browser.awaitText("#running pre", "#" + mark);
    return reply;
  }

  @Test
  void aRedrawMovesNoButtonAndKeepsASelectionAndItsScrolling() {
    load("a", numbered(3000));
    browser.hurryClock();
    browser.click("Running");
    String mark = "first" + "\n#".repeat(50);
    var first = beginEndless(mark);
    browser.script("document.querySelector('#running pre').scrollTop = 40");
    browser.pointAt("#running button");
    browser.script("getSelection().selectAllChildren(document.querySelector('#running pre'))");
    var second = beginEndless("second");
    assertEquals(ENDLESS + "#" + mark, browser.script("return String(getSelection())"));
    assertEquals(40L, browser.script("return document.querySelector('#running pre').scrollTop"));

    cancelOldest();
    first.join();
    browser.awaitText("#running .gone", "#first");
    browser.clickWherePointing();
    assertEquals(1, client.get("/queries").json().get("queries").size());
    cancelOldest();
    second.join();
  }

  @Test
  void aLostNodeIsNamedAndASilentGatewayNamesTheOthers() {
    browser.awaitText("#health", "ready");
    browser.hurryClock();
    cluster.hubIsReady = false;
    browser.awaitText("#outage", "Not ready: hub");
    cluster.hubIsReady = true;
    browser.script(
        "window.fetch = (_, { signal }) =>"
            + " new Promise((_, fail) => signal?.addEventListener('abort', fail))");
    browser.awaitText("#health", "no answer");
    assertEquals(List.of("http://127.0.0.1:1"), browser.texts("#outage a"));
  }

  @Test
  void aStoreThatIsPastItsGreatestAgeIsNotCalledServing() throws IOException {
    try (MockSource source = new MockSource()) {
      Client allowed = cluster.gateway(null, List.of(), List.of(source.address()));
      String order = "{\"dump\": \"%sall.ttl\", \"maxAge\": \"1d\"}".formatted(source.address());
      allowed.send("PUT", "/sources/a", "application/json", order).ok();
      try {
        browser.open(allowed.url() + "/#stores");
        browser.awaitText("#stores", "too old");
      } finally {
        allowed.send("DELETE", "/sources/a").ok();
      }
    }
  }

  @Test
  void aTokenShowsOnlyItsOwnStores() throws IOException {
    Client guarded = cluster.gateway("the-root-token", List.of(), List.of());
    String token =
        guarded
            .token("the-root-token")
            .send("POST", "/tokens", "application/json", "{\"name\": \"ann\", \"read\": [\"b\"]}")
            .json()
            .get("token")
            .asText();
    browser.open(guarded.url() + "/#stores");
    browser.awaitText("#problem", "Enter a token");

    browser.type("#token", token, Keys.ENTER);
    browser.awaitText("#stores", "serving");
    assertEquals(List.of("b"), browser.texts("#stores td strong"));
    browser.screenshot("stores");
    browser.click("Shapes");
    browser.awaitText("#problem", "FORBIDDEN");
  }

  @Test
  void shapesRankWithTheirCachedAnswersAndAreFoundByWhatTheListPrints() {
    Client own = cluster.gateway();
    for (int round = 0; round < 10; round++) {
      own.get("/sparql?cache=off&query=" + Client.encode("ASK { ?s <urn:rare> ?o }")).ok();
      for (int repeat = 0; repeat < 3; repeat++) {
        own.query("ASK { ?s <http://lab.example/treats> ?o }").ok();
      }
    }
    browser.open(own.url() + "/#shapes");
    browser.awaitText(".entry:first-child", "30 × cached");
    browser.type("#shape-filter", "baseline :treats");
    browser.awaitText(".entry:only-child", ":treats");
  }

  @Test
  void aClassIsExplainedAndPinnedByItself() throws IOException {
    load("a", numbered(300) + numbered(3000).replaceAll("urn:s\\d+", "urn:hub"));
    String shape = client.query("ASK { <urn:s1> <urn:p> ?o }").header("Hindsight-Shape");
    SmallCluster.await(
        () -> {
          client.get("/sparql?cache=off&query=" + Client.encode("ASK { <urn:hub> <urn:p> ?o }"));
          return client.get("/shapes/" + shape).body().contains("is the subject");
        });
    browser.open(client.url() + "/#shapes/" + shape);
    browser.awaitText("#shape", "$1 is the subject of 512 to 4095 triples of :p");
    browser.click("Pin for this class");
    browser.awaitText("#shape button", "Unpin this class");
    browser.screenshot("classes");
    List<String> pins =
        client.get("/shapes/" + shape).json().get("classes").findValuesAsText("pinned");
    assertEquals(1, Collections.frequency(pins, "true"));
    assertTrue(pins.contains("false"));
    browser.click("Unpin this class");
    browser.awaitText("#shape tbody", "unpinned by an operator");
    assertFalse(client.get("/shapes/" + shape).json().get("pinned").asBoolean());
  }

  @Test
  void anotherGatewaysQueryIsListedAndCancelledByThoseWhoMaySeeIt() {
    load("a", numbered(3000));
    List<Client> pair = cluster.gateways(List.of("near", "far"), "root-token", 0);
    Client root = pair.getFirst().token("root-token");
    var endless =
        CompletableFuture.supplyAsync(
            () -> pair.getLast().token("root-token").query(ENDLESS), Thread::startVirtualThread);
    browser.open(root.url() + "/#running");
    browser.type("#token", "root-token", Keys.ENTER);
    browser.awaitText("#running td", "far");

    String order = "{\"name\": \"bob\", \"read\": [\"*\"]}";
    Client bob =
        pair.getFirst()
            .token(
                root.send("POST", "/tokens", "application/json", order)
                    .json()
                    .get("token")
                    .asText());
    String id = root.get("/queries/all").json().at("/queries/0/id").asText();
    assertEquals("[]", bob.get("/queries/all").json().get("queries").toString());
    assertEquals(404, bob.send("DELETE", "/queries/" + id).status());

    browser.click("Cancel");
    assertEquals("499 CANCELLED", endless.join().problem());
    browser.awaitText("#running .gone .chip", "cancelled");
    cluster.networks.isolate("far");
    browser.awaitText("#running", "do not answer: far");
    cluster.networks.heal();
  }

  @Test
  void aShapeThatOnlyAnotherGatewayHasRunIsShownAndSteered() {
    List<Client> pair = cluster.gateways(List.of("asked", "runner"), null, 0);
    String shape = pair.getLast().query("ASK { ?s <urn:far> ?o }").header("Hindsight-Shape");
    Client asked = pair.getFirst();
    SmallCluster.await(() -> pair.getLast().get("/shapes/" + shape).status() == 200);
    assertTrue(asked.get("/shapes/" + shape).ok().body().contains("urn:far"));
    String badPin = "/shapes/" + shape + "/pin?plan=none";
    assertEquals(
        pair.getLast().send("POST", badPin).problem(), asked.send("POST", badPin).problem());
    assertEquals("404 NOT_FOUND", asked.get("/shapes/none").problem());

    browser.open(asked.url() + "/#shapes/" + shape);
    browser.click("Pin to baseline");
    browser.awaitText("#shape tbody", "pinned by an operator");
    assertTrue(pair.getLast().get("/shapes/" + shape).json().get("pinned").asBoolean());
  }

  @Test
  void aSilentGatewayIsNotCountedAsAHolder() {
    load("a", numbered(40));
    Client heard = cluster.gateways(List.of("heard", "mute"), null, 64 << 20).getFirst();
    cluster.networks.isolate("mute");
    try {
      assertEquals(1, heard.get("/copies").json().at("/groups/0/holders").asInt());
      browser.open(heard.url() + "/#copies/1");
      browser.awaitText("#copies .bar .chip", "mute: silent");
    } finally {
      cluster.networks.heal();
    }
  }

  @Test
  void aClientIsShownWithItsLimitAndWhyItWasRefused() {
    Client guarded = cluster.gateway("root-token", List.of(), List.of());
    Client root = guarded.token("root-token");
    String order =
        "{\"name\": \"capped\", \"read\": [\"*\"], \"maxCores\": 0.01, \"maxTimeout\": \"45s\"}";
    Client capped = guarded.token(root.issue(order));
    load("a", numbered(3000));
    Client.Reply reply;
    do {
      reply = capped.get("/sparql?timeout=1&query=" + Client.encode(ENDLESS));
    } while (reply.status() == 504);
    assertEquals("429 OVERLOADED", reply.problem());
    assertEquals(0.01, root.get("/queries/clients").json().findPath("maxCores").asDouble());

    browser.open(guarded.url() + "/#clients");
    browser.type("#token", "root-token", Keys.ENTER);
    browser.awaitText("#clients td", "0.01 cores a gateway");
    browser.awaitText("#clients td", "45 s");
    browser.awaitText("#clients td", "is held to its limit of 0.01 cores");
    browser.awaitText("#clients td", reply.json().get("detail").asText());
  }

  @Test
  void withoutTheLedgerTheStoresPageNamesTheNodesThatAreDown(@TempDir Path folder)
      throws Exception {
    try (SmallCluster broken = new SmallCluster(folder)) {
      Client gateway = broken.gateway();
      broken.hubIsReady = false;
      broken.stopLedger();
      browser.open(gateway.url() + "/#stores");
      browser.awaitText("#stores", "These nodes do not answer: hub");
      browser.awaitText("#outage a", "127.0.0.1:1");
      assertEquals(1, browser.texts("#outage a").size());
      browser.open(client.url());
    }
  }
}
