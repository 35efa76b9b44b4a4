package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueriesTest extends OnSmallCluster {
  private static final String FORM = "application/x-www-form-urlencoded; charset=UTF-8";
  private static final String ENDLESS =
      "SELECT (COUNT(*) AS ?n) { ?a <urn:p> ?x . ?b <urn:p> ?y . ?c <urn:p> ?z . ?d <urn:p> ?w"
          + " FILTER(CONCAT(?x, ?y, ?z, ?w) = 'never') }";

  private boolean isRunning() {
    return client.get("/queries").ok().body().contains("never");
  }

  @Test
  void allThreeWaysOfAskingTakeLongQueriesAndDatasets() {
    load("a", numbered(3000));
    load("b", "<urn:s1> <urn:p> \"b\" .");
    String text =
        IntStream.range(0, 2000)
            .mapToObj(i -> "<urn:s" + i + ">")
            .collect(
                Collectors.joining(" ", "SELECT (COUNT(*) AS ?n) { VALUES ?s {", "} ?s ?p ?o }"));
    String target = "/sparql?format=csv&default-graph-uri=urn:store:a";
    for (Client.Reply reply :
        List.of(
            client.get(target + "&query=" + Client.encode(text)),
            client.send("POST", target, FORM, "query=" + Client.encode(text)),
            client.send("POST", target, "application/sparql-query; charset=UTF-8", text))) {
      assertEquals("n\r\n2000\r\n", reply.body());
      for (String header : List.of("Version", "Shape", "Plan", "Plan-Source")) {
        assertNotEquals(null, reply.header("Hindsight-" + header), header);
      }
    }
  }

  @Test
  void updatesAreTakenAtTheQueryAddressToo() {
    client
        .send(
            "POST",
            "/sparql",
            FORM,
            "update=" + Client.encode("INSERT DATA { <urn:x> <urn:p> 'é' }"))
        .ok();
    client
        .send(
            "POST",
            "/sparql",
            "application/sparql-update; charset=UTF-8",
            "INSERT DATA { <urn:y> <urn:p> 1 }")
        .ok();
    assertEquals(List.of("x,p,é,store:a", "y,p,1,store:a"), client.quads());
    assertEquals(1, client.rows("SELECT * { ?s ?p ?o } LIMIT 1").size());
  }

  @Test
  void graphFormsAnswerWithTriples() {
    client
        .update(
            "INSERT DATA { <urn:x> <urn:p> [ <urn:q> [ <urn:r> <urn:y> ] ] . <urn:y> <urn:p> 1 }")
        .ok();
    assertEquals(3, client.query("DESCRIBE <urn:x>").ok().body().lines().count());
    assertEquals(1, client.query("DESCRIBE ?s { ?s <urn:p> 1 }").ok().body().lines().count());
    assertEquals(
        "<urn:a> <urn:b> <urn:p> .\n",
        client.query("CONSTRUCT { <urn:a> <urn:b> ?p } { ?s ?p ?o FILTER(isIRI(?s)) }").body());
    assertTrue(client.query("ASK { ?s <urn:q> ?o }").json().get("boolean").asBoolean());
    assertTrue(
        client.get("/sparql").ok().body().contains("#endpoint> <" + client.url() + "/sparql>"));
  }

  @Test
  void aPinThatIsRepeatedUnderItsKeyDoesNotUndoALaterUnpin() {
    String shape = client.query("ASK { ?s <urn:pinned> ?o }").ok().header("Hindsight-Shape");
    String path = "/shapes/" + shape;
    SmallCluster.await(() -> client.get(path).status() == 200);
    Client keyed = client.with("Idempotency-Key", "pin");
    assertTrue(
        keyed.send("POST", path + "/pin?plan=baseline").ok().json().get("pinned").asBoolean());
    client.send("POST", path + "/unpin").ok();
    keyed.send("POST", path + "/pin?plan=baseline").ok();
    cluster.gateway().with("Idempotency-Key", "pin").send("POST", path + "/pin?plan=baseline").ok();
    assertEquals(false, client.get(path).json().get("pinned").asBoolean());
  }

  @Test
  void explainShowsTheRunAndShapesRememberIt() {
    load("b", numbered(10));
    String text = Client.encode("SELECT * { ?s <urn:p> ?o }");
    String shape = client.get("/sparql?query=" + text).ok().header("Hindsight-Shape");
    assertTrue(client.get("/explain?analyze=true&query=" + text).ok().body().contains(shape));
    SmallCluster.await(() -> client.get("/shapes").ok().body().contains(shape));
    client.get("/shapes/" + shape).ok();
    assertEquals("404 NOT_FOUND", client.get("/shapes/none").problem());
  }

  @Test
  void aLongJoinThatEmitsNothingMeetsItsDeadline() {
    load("a", numbered(2000));
    assertEquals(
        "504 DEADLINE",
        client.get("/sparql?timeout=0.3&query=" + Client.encode(ENDLESS)).problem());
    SmallCluster.await(() -> !isRunning());
    client.get("/sparql?timeout=0&query=" + Client.encode("ASK {}")).ok();
  }

  @Test
  void queriesStopWhenCancelledOrLeft() throws IOException {
    load("a", numbered(2000));
    var running =
        CompletableFuture.supplyAsync(() -> client.query(ENDLESS), Thread::startVirtualThread);
    SmallCluster.await(this::isRunning);
    client
        .send("DELETE", "/queries/" + client.get("/queries").json().at("/queries/0/id").asText())
        .ok();
    assertEquals("499 CANCELLED", running.join().problem());
    SmallCluster.await(() -> !isRunning());
    try (Socket socket = new Socket("127.0.0.1", URI.create(client.url()).getPort())) {
      socket
          .getOutputStream()
          .write(
              ("GET /sparql?query=" + Client.encode(ENDLESS) + " HTTP/1.1\r\n\r\n")
                  .getBytes(UTF_8));
      SmallCluster.await(this::isRunning);
    }
    SmallCluster.await(() -> !isRunning());
  }

  @Test
  void aMissingStoreIsNamedByQueriesWritesReadinessAndMetrics() {
    load("a", "<urn:x> <urn:in-a> \"1\" .");
    load("b", "<urn:x> <urn:in-b> \"2\" .");
    whileStoreIsCutOff(
        () -> {
          for (String clause : List.of("", "OPTIONAL", "MINUS")) {
            Client.Reply reply =
                client.send(
                    "POST",
                    "/sparql?cache=off&copies=off",
                    "application/sparql-query",
                    "SELECT * { ?s <urn:in-a> ?n " + clause + " { ?s <urn:in-b> ?m } }");
            assertEquals("503 STORE_UNREACHABLE", reply.problem());
            assertTrue(reply.body().matches(".*store '?b\\b.*"), reply.body());
          }
          assertEquals(List.of("1"), client.rows("SELECT ?n { ?s <urn:in-a> ?n }"));
          assertEquals(
              "503 WRITE_NOT_APPLIED", client.update("CLEAR GRAPH <urn:store:b>").problem());
          assertTrue(client.get("/ready").body().contains("store b is unreachable"));
          client.get("/ready?stores=any").ok();
          assertTrue(
              client.get("/metrics").body().contains("hindsight_store_readable{store=\"b\"} 0"));
          client.get("/health").ok();
        });
  }

  @Test
  void impatientWritesToAStoreThatHasJustGoneAreNotToldOfOverload() {
    load("b", "<urn:x> <urn:in-b> \"2\" .");
    String insert = "INSERT DATA { GRAPH <urn:store:b> { <urn:x> <urn:in-b> 3 } }";
    whileStoreIsCutOff(
        () -> {
          List<CompletableFuture<Client.Reply>> replies =
              IntStream.range(0, 12)
                  .mapToObj(
                      at ->
                          CompletableFuture.supplyAsync(
                              () ->
                                  client.send(
                                      "POST",
                                      "/update?timeout=2",
                                      "application/sparql-update",
                                      insert),
                              CompletableFuture.delayedExecutor(
                                  100L * at, TimeUnit.MILLISECONDS, Thread::startVirtualThread)))
                  .toList();
          assertEquals(
              List.of(503),
              replies.stream().map(reply -> reply.join().status()).distinct().toList());
        });
  }

  @Test
  void aCopyAnswersExactlyForAMissingStoreButNotForOneThatMayNotBeCopied() {
    load("a", "<urn:x> <urn:in-a> \"1\" . \n<urn:y> <urn:in-a> \"3\" .");
    load("b", "<urn:x> <urn:in-b> \"2\" .");
    Client wary = cluster.gatewayNotCopying("b");
    String target = "/sparql?format=csv&query=";
    Map<String, List<String>> answers =
        Map.of("", List.of("1,2"), "OPTIONAL", List.of("1,2", "3,"), "MINUS", List.of("3,"));
    SmallCluster.await(
        () ->
            client
                .get(target + Client.encode("SELECT * { ?s ?p ?o }") + "&cache=off")
                .header("Hindsight-Served")
                .equals("copy"));
    for (String oneGraph :
        List.of("SELECT * { GRAPH <urn:g> { ?s ?p ?o } }", "SELECT * FROM <urn:g> { ?s ?p ?o }")) {
      assertEquals(
          "copy", client.get(target + Client.encode(oneGraph)).ok().header("Hindsight-Served"));
    }
    whileStoreIsCutOff(
        () ->
            answers.forEach(
                (clause, rows) -> {
                  String query =
                      target
                          + Client.encode(
                              "SELECT ?n ?m { ?s <urn:in-a> ?n "
                                  + clause
                                  + " { ?s <urn:in-b> ?m } }");
                  Client.Reply copied = client.get(query).ok();
                  assertEquals("copy", copied.header("Hindsight-Served"));
                  assertEquals(rows, copied.body().lines().skip(1).sorted().toList());
                  Client.Reply refused = wary.get(query);
                  assertEquals("503 STORE_UNREACHABLE", refused.problem());
                  assertTrue(refused.body().matches(".*store '?b\\b.*"), refused.body());
                }));
  }

  @Test
  void aLargeAnswerIsWholeOrVisiblyBroken() throws Exception {
    load("b", numbered(400_000).replace("urn:s", "urn:" + "s".repeat(100)));
    String all = "SELECT * { ?s <urn:p> ?o }";
    assertEquals(400_000, client.rows(all).size());
    var request =
        client.request(
            "GET",
            "/sparql?format=csv&cache=off&copies=off&query=" + Client.encode(all),
            new byte[0]);
    try (InputStream answer =
        Client.HTTP.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      whileStoreIsCutOff(
          () ->
              assertThrows(
                  IOException.class, () -> answer.transferTo(OutputStream.nullOutputStream())));
    }
  }

  private void whileStoreIsCutOff(Runnable checks) {
    cluster.networks.isolate("b");
    try {
      checks.run();
    } finally {
      cluster.networks.heal();
      SmallCluster.await(() -> client.get("/ready").status() == 200);
    }
  }

  @Test
  void aWideQueryIsAnsweredUpToItsLimit() {
    String group = " VALUES ?x { 1 }".repeat(1500);
    assertEquals(List.of("1"), client.rows("SELECT ?x {" + group + "}"));
    assertEquals("200 ", askUnionOf(8, 1500));
    assertEquals("400 LIMIT_EXCEEDED", askUnionOf(1, 4097));
    assertEquals("400 LIMIT_EXCEEDED", askUnionOf(66, 1000));
  }

  private String askUnionOf(int groups, int patterns) {
    String group = " UNION {" + " VALUES ?x { 1 }".repeat(patterns) + "}";
    return client
        .send(
            "POST", "/sparql", "application/sparql-query", "ASK { {}" + group.repeat(groups) + "}")
        .problem();
  }

  @Test
  void readersThatReadNothingHoldUpNoHeavyQuery() throws IOException {
    load("a", numbered(3000));
    String pairs =
        "/sparql?cache=off&query=" + Client.encode("SELECT * { ?a <urn:p> ?b . ?c <urn:p> ?d }");
    List<InputStream> unread = new ArrayList<>();
    try {
      for (int i = 0; i < 5; i++) {
        unread.add(
            Client.HTTP
                .sendAsync(
                    client.request("GET", pairs, new byte[0]),
                    HttpResponse.BodyHandlers.ofInputStream())
                .orTimeout(60, TimeUnit.SECONDS)
                .join()
                .body());
      }
      for (InputStream answer : unread) {
        assertEquals(8 << 20, answer.readNBytes(8 << 20).length);
      }
    } finally {
      for (InputStream answer : unread) {
        answer.close();
      }
    }
  }

  @Test
  void aSmallLoadTellsThePlannerHowManySubjectsAnObjectHas() {
    load(
        "a",
        IntStream.range(0, 600)
            .mapToObj(
                town -> "<urn:town:%d> <urn:within> <urn:land:%d> .\n".formatted(town, town % 15))
            .collect(Collectors.joining()));
    String text = Client.encode("SELECT * { ?town <urn:within> <urn:land:3> }");

    String plan = client.get("/explain?planner=baseline&query=" + text).ok().body();

    assertTrue(plan.replace(" ", "").contains("\"estimatedRows\":40"), plan);
  }
}
