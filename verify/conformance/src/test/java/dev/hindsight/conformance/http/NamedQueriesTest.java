package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code /api} and {@code /history}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class NamedQueriesTest {
  private static final String ROOT = "a-root-token-that-is-long-enough-for-a-test";
  private static final String PRICES =
      """
      #+ summary: Prices of some things.
      #+ parameters:
      #+   things: {type: iri, base: "urn:thing:", list: true}
      #+   least: {type: integer, default: 0}
      SELECT ?price { VALUES ?thing { $things } ?thing <urn:price> ?price FILTER(?price >= $least) }
      ORDER BY ?price
      """;

  private SmallCluster cluster;
  private Client one;
  private Client two;

  @BeforeAll
  void start(@TempDir Path folder) {
    cluster = new SmallCluster(folder);
    startGateways();
    one.update(
            "INSERT DATA { GRAPH <urn:store:a> { <urn:thing:1> <urn:price> 10 . <urn:thing:2> <urn:price> 20 }"
                + " GRAPH <urn:store:b> { <urn:thing:3> <urn:price> 30 } }")
        .ok();
    put(one, "prices", PRICES).ok();
  }

  private void startGateways() {
    List<Client> both = cluster.gateways(List.of("one", "two"), ROOT, 64 << 20);
    one = both.getFirst().token(ROOT);
    two = both.getLast().token(ROOT);
  }

  @AfterAll
  void stop() throws Exception {
    cluster.close();
  }

  static Client.Reply put(Client client, String name, String text) {
    return client.send("PUT", "/api/" + name, "application/sparql-query", text);
  }

  private static List<String> rows(Client client, String call) {
    return client
        .with("Accept", "text/csv")
        .get("/api/" + call)
        .ok()
        .body()
        .lines()
        .skip(1)
        .toList();
  }

  private Client token(String name, String rights) {
    return new Client(two.url(), List.of())
        .token(one.issue("{\"name\":\"%s\",%s}".formatted(name, rights)));
  }

  @Test
  void aLongListingIsSentAsItIsMade() {
    String values =
        IntStream.range(0, 2000).mapToObj(at -> "$p" + at).collect(Collectors.joining());
    List<String> names = IntStream.range(0, 8).mapToObj(at -> "wide" + at).toList();
    names.forEach(name -> put(one, name, "ASK { VALUES ?x { " + values + " } }").ok());
    Client.Reply listing = one.get("/api").ok();
    names.forEach(name -> one.send("DELETE", "/api/" + name).ok());

    assertEquals("chunked", listing.header("Transfer-Encoding"));
    JsonNode paths = listing.json().get("paths");
    names.forEach(
        name -> assertEquals(2002, paths.get("/api/" + name).at("/get/parameters").size()));
  }

  @Test
  void aCallIsTheQueryWithItsValuesAndTheCallersRights() {
    String call = "prices?things=1&things=3&things=urn:thing:2";
    assertEquals(List.of("10", "20", "30"), rows(two, call));
    assertEquals(List.of("20", "30"), rows(two, call + "&least=20&copies=off&timeout=60"));
    assertEquals(List.of("10", "20"), rows(token("of-a", "\"read\":[\"a\"]"), call));
    assertEquals(List.of("30"), rows(two, call + "&store=b"));
    assertEquals(
        "price\r\n20\r\n",
        two.send("POST", "/api/prices?format=csv", Exchange.FORM, "things=2").body());

    String text =
        PRICES
            .replace("$things", "<urn:thing:2> <urn:thing:9> <urn:thing:8>")
            .replace("$least", "5");
    assertEquals(
        one.query(text).header("Hindsight-Shape"),
        two.get("/api/" + call).header("Hindsight-Shape"));
    assertTrue(two.get("/api/prices/explain?things=1&analyze=true").ok().json().has("shape"));
  }

  @ParameterizedTest
  @CsvSource({
    "'',things",
    "things=1&least=ten,least",
    "things=a%20b,things",
    "things=1&lest=1,lest",
    "things=1&query=x,query"
  })
  void aParameterThatIsMissingOrWrongIsNamed(String parameters, String name) {
    Client.Reply reply = two.get("/api/prices?" + parameters);
    assertEquals("400 BAD_REQUEST", reply.problem());
    assertTrue(reply.json().get("detail").asText().contains("'" + name + "'"), reply.body());
  }

  @Test
  void eachGatewayUsesTheLatestDefinitionAtOnce() {
    for (int round = 0; round < 30; round++) {
      String text = "SELECT ?n { BIND(%d + $p%d AS ?n) }".formatted(round, round / 2);
      assertEquals(round == 0 ? 201 : 200, put(one, "changing", text).status());
      assertEquals(List.of("" + (round + 100)), rows(two, "changing?p%d=100".formatted(round / 2)));
    }
    one.send("DELETE", "/api/changing").ok();
    assertEquals("404 NOT_FOUND", two.get("/api/changing?p14=1").problem());
    assertEquals("404 NOT_FOUND", two.send("DELETE", "/api/changing").problem());
  }

  @Test
  void aGatewayThatHasNotHeardOfANewDefinitionStillUsesIt() {
    put(one, "unheard", "SELECT ?n { BIND(1 AS ?n) }").ok();
    assertEquals(List.of("1"), rows(two, "unheard"));
    cluster.networks.isolate("two");
    put(one, "unheard", "SELECT ?n { BIND(2 AS ?n) }").ok();
    CompletableFuture<Client.Reply> call =
        CompletableFuture.supplyAsync(
            () -> two.get("/api/unheard?format=csv"), Thread::startVirtualThread);
    Fiber.sleepNanos(100_000_000);
    cluster.networks.heal();
    assertTrue(
        call.join().status() == 503 || call.join().body().equals("n\r\n2\r\n"), call.join().body());
    SmallCluster.await(() -> two.get("/ready").status() == 200);
  }

  @Test
  void aNewTextEndsAWait() {
    put(one, "awaited", "SELECT ?n { BIND(1 AS ?n) }").ok();
    Client waiter =
        two.with("If-None-Match", two.get("/api/awaited").header("ETag"))
            .with("Prefer", "wait=150");
    CompletableFuture<Client.Reply> waiting =
        CompletableFuture.supplyAsync(() -> waiter.get("/api/awaited"), Thread::startVirtualThread);
    SmallCluster.await(() -> two.get("/metrics").body().contains("\nhindsight_waiting_reads 1"));
    put(one, "awaited", "SELECT ?n { BIND(77 AS ?n) }").ok();
    assertTrue(waiting.join().ok().body().contains("77"));
  }

  @Test
  void onlyItsOwnerAndAdministratorsChangeAQueryAndThatIsAudited() {
    Client ann = token("ann", "\"write\":[\"a\"]");
    Client bob = token("bob", "\"write\":[\"*\"]");
    assertEquals(
        "403 FORBIDDEN", put(token("reader", "\"read\":[\"*\"]"), "anns", "ASK {}").problem());
    assertEquals(201, put(ann, "anns", "ASK {}").status());
    assertEquals("403 FORBIDDEN", put(bob, "anns", "ASK { FILTER(false) }").problem());
    assertEquals("403 FORBIDDEN", bob.send("DELETE", "/api/anns").problem());
    assertEquals("403 FORBIDDEN", put(bob, "bobs?owner=token:ann", "ASK {}").problem());
    put(one, "anns", "ASK { FILTER(true) }").ok();
    assertEquals("ASK { FILTER(true) }", bob.get("/api/anns/text").body());
    ann.send("DELETE", "/api/anns").ok();
    for (String request : List.of("PUT", "DELETE")) {
      assertTrue(
          cluster
              .auditText()
              .lines()
              .anyMatch(
                  line ->
                      line.contains("\"ann\"")
                          && line.contains(request + " /api/anns")
                          && line.contains("\"OK\"")),
          cluster.auditText());
    }
  }

  @Test
  void aTextThatNoCallCouldRunIsRefused() {
    assertEquals("400 QUERY_SYNTAX", put(one, "bad", "CLEAR ALL").problem());
    assertEquals("400 BAD_REQUEST", put(one, "bad", "ASK { ?s ?p $timeout }").problem());
    assertEquals("400 BAD_REQUEST", put(one, "b%20ad", "ASK {}").problem());
    assertEquals("400 LIMIT_EXCEEDED", put(one, "bad", "ASK {}" + " ".repeat(15_000)).problem());
    assertEquals(404, one.get("/api/bad").status());
    put(one, "longest", "ASK {} #" + "é".repeat(14_992)).ok();
  }

  @Test
  void theListIsOpenApi() {
    JsonNode operation = two.get("/api").ok().json().get("paths").get("/api/prices").get("get");
    assertEquals("Prices of some things.", operation.get("summary").asText());
    assertEquals("array", operation.at("/parameters/0/schema/type").asText());
    assertTrue(operation.at("/parameters/0/required").asBoolean());
    assertEquals(
        "{\"type\":\"integer\",\"default\":0}", operation.at("/parameters/1/schema").toString());
  }

  /** Tools check a default against its format, and then make no client for any query. */
  @Test
  void aTimeIsGivenAFormatOnlyIfItsValuesHaveIt() {
    String header =
        """
        #+ parameters:
        #+   local: {type: dateTime, default: 2026-01-01T00:00:00}
        #+   zoned: {type: dateTime, default: 2026-01-01T00:00:00Z}
        #+   day: {type: date, enum: [2026-01-01Z]}
        """;
    put(one, "times", header + "ASK { ?s ?p $local, $zoned, $day }").ok();
    JsonNode parameters = one.get("/api").ok().json().at("/paths/~1api~1times/get/parameters");
    one.send("DELETE", "/api/times").ok();
    assertEquals(List.of("date-time"), parameters.findValuesAsText("format"));
  }

  private static JsonNode history(Client client, String name) {
    JsonNode report;
    do {
      report = client.get("/history/" + name).ok().json();
    } while (!report.path("silent").isEmpty());
    return report.path("queries").path(0);
  }

  @Test
  void theHistoryNamesTheLoadThatSlowedAQueryToThoseWhoCalledItAndSurvivesARestart()
      throws Exception {
    put(one, "growing", "SELECT * { ?s <urn:p> ?o }").ok();
    String seeing = one.issue("{\"name\":\"seeing\",\"read\":[\"a\",\"b\"]}");
    Client blind = token("blind", "\"read\":[\"a\"]");
    Runnable calls =
        () -> {
          for (int round = 0; round < 10; round++) {
            for (Client gateway : List.of(one, two)) {
              new Client(gateway.url(), List.of()).token(seeing).get("/api/growing").ok();
            }
            blind.get("/api/growing").ok();
            blind.get("/sparql?name=plain&query=ASK%7B%7D").ok();
          }
        };
    calls.run();
    String version =
        one.send("POST", "/load?store=b", "application/n-triples", OnSmallCluster.numbered(30_000))
            .ok()
            .header("Hindsight-Version");
    calls.run();

    assertEquals(60, history(one, "growing").at("/hour/calls").asInt());
    assertEquals(20, history(blind, "plain").at("/day/calls").asInt());
    JsonNode hidden = history(blind, "growing");
    assertEquals(20, hidden.at("/month/calls").asInt());
    assertEquals(List.of(), hidden.findValues("kind"));
    assertFalse(hidden.has("slowed"));

    cluster.stopGateways();
    startGateways();
    JsonNode own = history(new Client(one.url(), List.of()).token(seeing), "growing");
    assertEquals(40, own.at("/month/calls").asInt());
    assertEquals(version, own.at("/slowed/causes/0/id").asText(), own.toString());
    assertEquals(30_000, own.at("/slowed/after/meanRows").asInt());
  }
}
