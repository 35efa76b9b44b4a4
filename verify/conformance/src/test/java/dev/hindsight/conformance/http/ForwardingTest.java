package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.copy.placement.PlacementLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Four gateways that each have room for one of four predicates, which two stores share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ForwardingTest {
  private static final List<String> NAMES = List.of("g0", "g1", "g2", "g3");
  private static final int SUBJECTS = 4000;

  /** One store has about 60 KB of a predicate, and no third such piece may fit. */
  private static final long LIMIT_BYTES = 185_000;

  private SmallCluster cluster;

  private List<Client> anonymous;
  private List<Client> gateways;

  /** One that does not hold p0. */
  private int sender;

  @BeforeAll
  void learnTwoShapes(@TempDir Path folder) {
    learnTwoShapesOn(new SmallCluster(folder));
  }

  private void learnTwoShapesOn(SmallCluster started) {
    cluster = started;
    anonymous = cluster.gateways(NAMES, "root", LIMIT_BYTES);
    gateways = anonymous.stream().map(client -> client.token("root")).toList();
    for (String store : List.of("a", "b")) {
      String triples =
          IntStream.range(0, 4 * SUBJECTS)
              .mapToObj(
                  at ->
                      "<urn:s%d> <urn:p%d> \"%s %x\" .\n"
                          .formatted(at / 4, at % 4, store, at * 0x9E3779B97F4A7C15L))
              .collect(Collectors.joining());
      gateways
          .getFirst()
          .send("POST", "/load?store=" + store, "application/n-triples", triples)
          .ok();
    }
    learn(0, 1);
    sender = served(gateways.getFirst(), values(0)).equals("copy") ? holders(false).getFirst() : 0;
  }

  @AfterAll
  void stop() throws Exception {
    cluster.close();
  }

  private static String values(int predicate) {
    return "SELECT ?o { <urn:s7> <urn:p%d> ?o } ORDER BY ?o".formatted(predicate);
  }

  private static Client.Reply ask(Client client, String query, String more) {
    return client.get("/sparql?cache=off&query=" + Client.encode(query) + more);
  }

  private static String served(Client client, String query) {
    return ask(client, query, "").ok().header("Hindsight-Served");
  }

  private List<Integer> holders(boolean holding) {
    return IntStream.range(0, NAMES.size())
        .filter(at -> served(gateways.get(at), values(0)).equals("copy") == holding)
        .boxed()
        .toList();
  }

  /** The planner is stopped afterwards, so that the tests' own queries move nothing. */
  private void learn(int... predicates) {
    try (PlacementLoop _ = cluster.placement(NAMES)) {
      askUntilOnCopies(predicates);
    }
  }

  /** Every answer on the way must be the stores' own. */
  private void askUntilOnCopies(int... predicates) {
    SmallCluster.await(
        () -> {
          boolean onCopies =
              gateways
                  .getFirst()
                  .get("/copies")
                  .ok()
                  .json()
                  .get("gateways")
                  .findValuesAsText("state")
                  .stream()
                  .allMatch("serving"::equals);
          for (int predicate : predicates) {
            String expected =
                ask(gateways.getFirst(), values(predicate), "&copies=off").ok().body();
            for (Client gateway : gateways) {
              Client.Reply reply = ask(gateway, values(predicate), "").ok();
              assertEquals(expected, reply.body());
              onCopies &= List.of("copy", "forwarded").contains(reply.header("Hindsight-Served"));
            }
          }
          return onCopies;
        });
  }

  /** On a busy machine a holder may seem silent, and the stores then answer. */
  private static Client.Reply forwarded(Client client, String query, String more) {
    Client.Reply[] reply = new Client.Reply[1];
    SmallCluster.await(
        () -> {
          reply[0] = ask(client, query, more).ok();
          return reply[0].header("Hindsight-Served").equals("forwarded");
        });
    return reply[0];
  }

  private double metric(int gateway, String sample) {
    return gateways
        .get(gateway)
        .get("/metrics")
        .ok()
        .body()
        .lines()
        .filter(line -> line.startsWith(sample + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(sample.length())))
        .sum();
  }

  @Test
  void aForwardedAnswerIsTheStoresAnswerInEveryFormAndDataset() {
    Client client = gateways.get(sender);
    for (String query :
        List.of(
            values(0),
            "ASK { <urn:s7> <urn:p0> ?o }",
            "ASK { <urn:none> <urn:p0> ?o }",
            "SELECT ?s ?o ?none { ?s <urn:p0> ?o } ORDER BY ?o",
            "SELECT (COUNT(*) AS ?n) FROM <urn:store:b> { ?s <urn:p0> ?o }",
            "SELECT ?g { GRAPH ?g { <urn:s7> <urn:p0> ?o } } ORDER BY ?g",
            "CONSTRUCT { <urn:x> <urn:y> ?o } { <urn:s7> <urn:p0> ?o } ORDER BY ?o")) {
      for (String more :
          List.of("", "&format=xml", "&planner=baseline", "&default-graph-uri=urn:store:a")) {
        Client.Reply expected = ask(client, query, more + "&copies=off").ok();
        Client.Reply reply = forwarded(client, query, more);
        assertEquals(expected.body(), reply.body());
        for (String header : List.of("Content-Type", "Hindsight-Shape")) {
          assertEquals(expected.header(header), reply.header(header));
        }
      }
    }
  }

  /**
   * A holder of 0.5.0 would take it for a remote call, and SILENT would hide that call's failure.
   */
  @Test
  void aPathSearchIsForwardedOnlyOnceTheUpgradeIsFinished(@TempDir Path folder) throws Exception {
    String search =
        """
        PREFIX path: <http://www.ontotext.com/path#>
        SELECT ?o { SERVICE SILENT path:search {
          <urn:path> path:findPath path:shortestPath ; path:sourceNode <urn:s7> ;
            path:destinationNode ?o ; path:startNode ?start ; path:endNode ?end .
          SERVICE <urn:path> { ?start <urn:p0> ?end } } } ORDER BY ?o""";
    String expected = forwarded(gateways.get(sender), values(0), "").body();
    assertEquals(expected, forwarded(gateways.get(sender), search, "").body());

    try (SmallCluster unfinished = SmallCluster.atFirstLevel(folder)) {
      ForwardingTest earlier = new ForwardingTest();
      earlier.learnTwoShapesOn(unfinished);
      Client client = earlier.gateways.get(earlier.sender);
      assertEquals(expected, forwarded(client, values(0), "").body());

      Client.Reply reply = ask(client, search, "").ok();

      assertEquals(expected, reply.body());
      assertEquals("stores", reply.header("Hindsight-Served"));
    }
  }

  @Test
  void aHolderReasonsByTheSchemaOfItsOwnSnapshot() {
    Client client = gateways.get(sender);
    String rules =
        "DATA { <urn:p0> <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> <urn:any> ."
            + " <urn:twin> <http://www.w3.org/2002/07/owl#sameAs> <urn:s7> }";
    String query = "SELECT ?o { <urn:twin> <urn:any> ?o } ORDER BY ?o";
    String asked = "&reasoning=true&sameAs=urn:store:a";
    String version = client.update("INSERT " + rules).ok().header("Hindsight-Version");
    String expected = ask(client, values(0), "").ok().body();
    assertEquals(expected, forwarded(client, query, asked).body());
    client.update("DELETE " + rules).ok();
    assertEquals(expected, ask(client, query, asked + "&version=" + version).ok().body());
    assertEquals(ask(client, query, "").ok().body(), ask(client, query, asked).ok().body());
  }

  @Test
  void aForwardedQueryKeepsItsBindingsAndItsVersion() {
    Client client = gateways.get(sender);
    String version =
        client.update("INSERT DATA { <urn:brief> <urn:p0> 1 }").ok().header("Hindsight-Version");
    client.update("DELETE DATA { <urn:brief> <urn:p0> 1 }").ok();
    String query = values(0).replace("<urn:s7>", "?s");
    String bound = "&format=csv&$s=" + Client.encode("<urn:brief>");
    Client.Reply then = forwarded(client, query, bound + "&version=" + version);
    assertEquals(List.of("o", "1"), then.body().lines().toList());
    assertEquals(version, then.header("Hindsight-Version"));
    assertEquals(List.of("o"), forwarded(client, query, bound).body().lines().toList());
    assertEquals(
        List.of("o"),
        forwarded(client, query, bound + "&store=b&version=" + version).body().lines().toList());
  }

  @Test
  void aForwardedQuerySeesEveryAcknowledgedWrite() {
    for (int at = 0; at < 20; at++) {
      long version =
          gateways
              .get(at % 4)
              .update("INSERT DATA { <urn:new> <urn:p0> %d }".formatted(at))
              .ok()
              .json()
              .get("version")
              .asLong();
      Client.Reply reply =
          ask(gateways.get(sender), "SELECT ?o { <urn:new> <urn:p0> ?o }", "&format=csv").ok();
      assertEquals(at + 2, reply.body().lines().count());
      assertTrue(Long.parseLong(reply.header("Hindsight-Version")) >= version);
    }
  }

  @Test
  void aTokenReadsOnlyItsStoresAndNothingOnceRevokedElsewhere() {
    Client other = gateways.get(holders(true).getFirst());
    String secret = other.issue("{\"name\": \"reader\", \"read\": [\"b\"]}");
    Client reader = anonymous.get(sender).token(secret);

    List<String> rows = forwarded(reader, values(0), "&format=csv").body().lines().skip(1).toList();
    assertEquals(List.of("b"), rows.stream().map(row -> row.substring(0, 1)).toList());
    assertEquals("403 FORBIDDEN", reader.get("/copies").problem());

    other.send("DELETE", "/tokens/reader").ok();
    assertEquals("401 UNAUTHENTICATED", ask(reader, values(0), "").problem());
  }

  @Test
  void anAnswerTooLongToForwardIsRunHere() {
    String query =
        "SELECT (CONCAT(?o, '%s') AS ?long) { ?s <urn:p0> ?o FILTER(isLiteral(?o) && !isNumeric(?o)) }"
            .formatted("x".repeat(600));
    SmallCluster.await(
        () -> {
          assertEquals(
              2 * SUBJECTS + 1,
              ask(gateways.get(sender), query, "&format=csv").ok().body().lines().count());
          return metric(sender, "hindsight_forwards_total{outcome=\"too_long\"}") > 0;
        });
  }

  @Test
  void cancellationAndDeadlinesEndTheHoldersWork() {
    String endless =
        "SELECT (SUM(STRLEN(CONCAT(?a, ?b, ?c))) AS ?n) { ?x <urn:p0> ?a . ?y <urn:p0> ?b . ?z <urn:p0> ?c }";
    List<Integer> holders = holders(true);
    Client client = gateways.get(sender);
    assertEquals("504 DEADLINE", ask(client, endless, "&timeout=0.3").problem());
    SmallCluster.await(() -> running(holders) == 0);

    var reply =
        CompletableFuture.supplyAsync(() -> ask(client, endless, ""), Thread::startVirtualThread);
    SmallCluster.await(
        () ->
            running(holders) > 0
                || metric(sender, "hindsight_requests_running{lane=\"heavy\"}") > 0);
    client
        .send(
            "DELETE", "/queries/" + client.get("/queries").json().findValuesAsText("id").getFirst())
        .ok();
    assertEquals("499 CANCELLED", reply.join().problem());
    SmallCluster.await(() -> running(holders) == 0);
  }

  private double running(List<Integer> holders) {
    return holders.stream()
        .flatMap(
            at ->
                Stream.of("forwarded", "heavy")
                    .map(lane -> metric(at, "hindsight_requests_running{lane=\"" + lane + "\"}")))
        .mapToDouble(count -> count)
        .sum();
  }

  @Test
  void explainAndCopiesSayWhatIsHeldWhere() {
    Client client = gateways.get(sender);
    SmallCluster.await(() -> explain(client, values(0), "").get("by").asText().equals("forwarded"));
    assertEquals("copy", explain(client, values(1), "").get("by").asText());
    assertEquals(
        "the request asked for the stores",
        explain(client, values(1), "&copies=off").get("why").asText());
    JsonNode mixed = explain(client, "SELECT * { ?s <urn:p1> 1 ; <urn:p2> ?o }", "");
    assertEquals("mixed", mixed.get("by").asText());
    assertEquals(1, mixed.get("covered").size());

    JsonNode copies = client.get("/copies").ok().json();
    assertEquals(List.of("2", "2"), copies.get("groups").findValuesAsText("holders"));
    JsonNode own =
        client.get("/copies/" + copies.get("gateways").get(sender).get("group")).ok().json();
    assertEquals(List.of("urn:p1"), own.findValuesAsText("predicate"));
    assertEquals("404 NOT_FOUND", client.get("/copies/3").problem());
  }

  private static JsonNode explain(Client client, String query, String more) {
    JsonNode report =
        client.get("/explain?analyze=true&query=" + Client.encode(query) + more).ok().json();
    assertTrue(report.has("actual"));
    return report.get("served");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void copiesFollowNewShapesAndOutliveThePlannerAndAnyHolder() {
    learn(2, 3);
    List<Integer> holders =
        IntStream.range(0, 4)
            .filter(at -> served(gateways.get(at), values(2)).equals("copy"))
            .boxed()
            .toList();
    Client client =
        gateways.get(
            IntStream.range(0, 4).filter(at -> !holders.contains(at)).findFirst().orElseThrow());
    String expected = ask(client, values(2), "&copies=off").ok().body();

    cluster.networks.isolate(NAMES.get(holders.getFirst()));
    for (int times = 0; times < 10; times++) {
      assertEquals(expected, forwarded(client, values(2), "").body());
    }
    cluster.networks.isolate(NAMES.get(holders.getLast()));
    Client.Reply reply = ask(client, values(2), "").ok();
    assertEquals(expected, reply.body());
    assertFalse(reply.header("Hindsight-Served").equals("forwarded"));
  }
}
