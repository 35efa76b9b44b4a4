package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.wire.Service;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stores that follow a source, on gateways that need a token. */
class SourcesTest extends WithSource {
  @ParameterizedTest
  @CsvSource({"--endpoint, sparql", "--dump, all.ttl"})
  void aRefreshWritesTheDifferenceAndTakesNoVersionIfThereIsNone(String kind, String path)
      throws IOException {
    String blank = "<urn:x> <urn:q> [ <urn:r> ( 1 1 2 ) ] .\n";
    source.turtle = triples(0, 30) + blank;
    assertEquals(0, command(one, "source", "set", "a", kind, source.address() + path).status());
    refresh(one).ok();
    long filled = newest(one);

    assertEquals(
        "a: 38 triples, unchanged at version %d.\n".formatted(filled),
        command(two, "source", "refresh", "a").out());
    assertEquals(filled, newest(one));

    source.turtle = triples(1, 31) + blank;
    assertEquals(filled + 1, OnTwoClusters.version(refresh(two)));
    assertEquals(
        List.of(
            "A <urn:s30> <urn:p> \"30\" <urn:store:a> .",
            "D <urn:s0> <urn:p> \"0\" <urn:store:a> ."),
        ReplacementTest.rowsOf(one, filled + 1));
    assertTrue(
        cluster
            .auditText()
            .contains("\"version\":%d,\"inserted\":1,\"deleted\":1".formatted(filled + 1)));
  }

  @Test
  void anEndpointThatCapsItsRowsIsReadInPages() {
    source.turtle = triples(0, 30) + "_:x <urn:q> 1, 2, 3 ; <urn:r> _:y . _:y <urn:q> 4 .";
    source.capAt(7);
    set(one, "endpoint", endpoint()).ok();

    assertEquals(35, refresh(one).ok().json().path("triples").asInt());
    assertEquals(
        List.of("1,4", "2,4", "3,4"),
        one.rows("SELECT ?m ?n { ?x <urn:q> ?m ; <urn:r>/<urn:q> ?n }"));
  }

  @Test
  void anAnswerThatIsCutShortChangesNothingAndShows() {
    set(one, "endpoint", endpoint()).ok();
    refresh(one).ok();
    List<String> held = one.quads();
    AtomicInteger grown = new AtomicInteger();
    List<Runnable> cuts =
        List.of(
            () -> source.answers = answer -> answer.substring(0, answer.length() / 2),
            () ->
                source.answers =
                    answer ->
                        answer.replaceFirst(
                            "\\]\\s*\\}\\s*\\}\\s*$", "## Query cancelled due to timeout"),
            // Every page is the first.
            () -> source.queries = query -> query.replaceFirst(" LIMIT .*", "") + " LIMIT 10",
            // Rows past the twentieth are never given.
            () ->
                source.queries =
                    query -> query.replace("?s ?p ?o }", "{ SELECT * { ?s ?p ?o } LIMIT 20 } }"),
            () ->
                source.answers =
                    answer -> {
                      source.turtle = triples(5, 36 + grown.incrementAndGet());
                      return answer;
                    },
            () -> {
              source.capAt(7);
              source.turtle = triples(5, 35) + "[] <urn:q> 1, 2, 3, 4, 5, 6, 7, 8 .";
            },
            () -> source.answers = answer -> answer.replace("urn:s7", "no IRI"),
            () -> source.turtle = "",
            () -> source.authorization = "Bearer other");

    for (Runnable cut : cuts) {
      source.turtle = triples(5, 35);
      source.answers = UnaryOperator.identity();
      source.queries = UnaryOperator.identity();
      cut.run();
      assertEquals("502 SERVICE_FAILED", refresh(two).problem(), "cut " + cuts.indexOf(cut));
      assertEquals(held, one.quads());
    }

    JsonNode status = status(two);
    assertEquals("failed", status.path("state").asText());
    assertTrue(
        status.path("error").asText().contains("401") && status.path("ageSeconds").asDouble() > 0,
        status.toString());
    String metrics = two.get("/metrics").ok().body();
    assertTrue(
        metrics.contains("hindsight_source_failed_refreshes{store=\"a\"} " + cuts.size()), metrics);
    assertTrue(metrics.contains("hindsight_source_age_seconds{store=\"a\"} "), metrics);
  }

  @Test
  void aDumpThatIsCutOrMayBeIsRefused() {
    set(one, "dump", source.address() + "all.ttl").ok();

    source.answers = file -> file.substring(0, file.indexOf("<urn:s9>"));
    assertEquals("502 SERVICE_FAILED", refresh(one).problem());
    source.answers = UnaryOperator.identity();
    source.name = "Virtuoso/07.20";
    assertEquals("502 SERVICE_FAILED", refresh(one).problem());

    assertEquals(List.of(), one.quads());
    assertEquals("400 BAD_REQUEST", set(one, "dump", endpoint() + "?query=CONSTRUCT").problem());
  }

  @Test
  void onlyTheRefreshWritesUntilTheSourceIsRemoved() throws IOException {
    String insert = "INSERT DATA { GRAPH <urn:store:a> { <urn:mine> <urn:p> 1 } }";
    set(one, "endpoint", endpoint()).ok();
    refresh(one).ok();

    assertEquals("409 CONFLICT", two.update(insert).problem());
    assertEquals("409 CONFLICT", two.update("DROP ALL").problem());
    assertEquals(
        "409 CONFLICT",
        two.send("POST", "/load?store=a&replace=true", "text/turtle", triples(0, 1)).problem());
    two.update(insert.replace("store:a", "store:b")).ok();
    assertEquals(0, command(one, "source", "remove", "a").status());
    two.update(insert).ok();

    assertEquals(32, one.quads().size());
    assertEquals("404 NOT_FOUND", refresh(one).problem());
  }

  @Test
  void rightsAndAllowedAddressesApply() throws IOException {
    Client owner = holderOf("{\"name\": \"owner\", \"admin\": [\"a\"]}");
    Client writer = holderOf("{\"name\": \"writer\", \"write\": [\"a\"], \"admin\": [\"b\"]}");
    Client stranger = holderOf("{\"name\": \"stranger\", \"write\": [\"b\"]}");
    String file = credentialFile();

    assertEquals("403 FORBIDDEN", set(writer, "endpoint", endpoint()).problem());
    assertEquals(
        "403 FORBIDDEN", set(owner, "endpoint", endpoint(), "credentialFile", file).problem());
    try (MockSource unlisted = new MockSource()) {
      assertEquals("403 ADDRESS_NOT_ALLOWED", set(one, "endpoint", unlisted.address()).problem());
    }
    set(one, "endpoint", endpoint(), "credentialFile", file).ok();
    set(owner, "endpoint", endpoint(), "credentialFile", file, "maxAge", "1d").ok();
    assertEquals(
        "403 FORBIDDEN",
        set(owner, "endpoint", endpoint() + "2", "credentialFile", file).problem());
    assertEquals("403 FORBIDDEN", refresh(stranger).problem());
    refresh(writer).ok();

    assertEquals("[]", stranger.get("/sources").ok().body().strip());
    assertEquals("404 NOT_FOUND", stranger.get("/sources/a").problem());
    String asks = "SELECT ?o { SERVICE <%s> { <urn:s3> <urn:p> ?o } }".formatted(endpoint());
    assertEquals(List.of("3"), two.rows(asks));
    for (Client other :
        List.of(owner, writer, stranger, holderOf("{\"name\": \"all\", \"write\": [\"*\"]}"))) {
      assertEquals("502 SERVICE_FAILED", other.query(asks).problem());
    }
  }

  @Test
  void badOrdersAreRefused() {
    for (List<Object> order :
        List.<List<Object>>of(
            List.of(),
            List.of("endpoint", endpoint(), "dump", endpoint()),
            List.of("dump", endpoint(), "graph", "urn:g"),
            List.of("endpoint", endpoint(), "graph", "urn:g> { } } #"),
            List.of("endpoint", endpoint(), "every", "soon"),
            List.of("endpoint", endpoint(), "every", "0"),
            List.of("endpoint", endpoint(), "every", "1h", "maxAge", "1m"),
            List.of("endpoint", endpoint(), "password", "x"),
            List.of("endpoint", endpoint(), "credentialFile", "relative"))) {
      assertEquals(400, set(one, order.toArray()).status(), order.toString());
    }
    assertEquals("[]", one.get("/sources").body().strip());
  }

  @Test
  void thePasswordAppearsNowhereAndARestoreBringsTheSourceBack() throws Exception {
    set(one, "endpoint", endpoint(), "credentialFile", credentialFile(), "every", "1d").ok();
    SmallCluster.await(() -> status(one).path("state").asText().equals("ok"));
    source.answers = _ -> "sesame" + BASIC + " ".repeat(9000);
    String told =
        refresh(two).body()
            + set(one, "endpoint", endpoint().replace("//", "//team:" + PASSWORD + "@")).body()
            + one.get("/sources").body()
            + one.get("/stores").body();
    assertEquals(0, command(one, "backup", folder.resolve("saved")).status());
    told += cluster.auditText();
    for (File file : FileUtils.listFiles(folder.resolve("saved").toFile(), null, true)) {
      told += new String(Files.readAllBytes(file.toPath()), UTF_8);
    }
    assertFalse(told.contains(PASSWORD) || told.contains(BASIC.replace("=", "")));

    source.answers = UnaryOperator.identity();
    source.turtle = triples(0, 31);
    try (SmallCluster next = new SmallCluster(folder.resolve("next"))) {
      Client restored =
          next.gateways(List.of("g1"), ROOT, List.of(source.address())).getFirst().token(ROOT);
      assertEquals(0, command(restored, "restore", folder.resolve("saved")).status());
      assertEquals(status(one).path("source"), status(restored).path("source"));
      SmallCluster.await(() -> restored.quads().size() == 31);
    }
  }

  @Test
  void aStandbyKeepsTheSourceAndUsesItOncePromoted() throws Exception {
    set(one, "endpoint", endpoint(), "every", "1d").ok();
    refresh(one).ok();
    Path saved = folder.resolve("saved");
    assertEquals(0, command(one, "backup", saved).status());
    source.turtle = triples(0, 31);
    try (SmallCluster next = new SmallCluster(folder.resolve("next"))) {
      Client standby = next.gateway(null, List.of(), List.of(source.address()));
      Thread follower =
          Thread.ofPlatform()
              .daemon()
              .start(() -> OnTwoClusters.run(standby, "restore", "--follow", saved));
      SmallCluster.await(() -> standby.get("/standby").json().has("through"));
      assertEquals("409 STANDBY", refresh(standby).problem());
      assertEquals(30, standby.quads().size());
      follower.interrupt();
      follower.join();

      assertEquals(0, OnTwoClusters.run(standby, "promote", "--leave-primary", saved));
      SmallCluster.await(() -> standby.quads().size() == 31);
    }
  }

  @Test
  void aStoreThatWasNeverRefreshedMayHaveAnyPredicateOrNewGraph() {
    String negation = "ASK { ?s <urn:other> ?o FILTER NOT EXISTS { ?s <urn:p> [] } }";
    String inNewGraph = "ASK { GRAPH <urn:new> { ?s ?p ?o } }";
    one.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s1> <urn:other> 1 } }").ok();
    set(one, "dump", source.address() + "all.ttl", "maxAge", "1d").ok();

    assertEquals("503 NOT_READY", two.query(negation).problem());
    assertEquals("503 NOT_READY", two.query(inNewGraph).problem());
    two.query("ASK { GRAPH <urn:store:b> { ?s <urn:p> ?o } }").ok();
    two.send("PUT", "/data?store=b&graph=urn:put", "text/turtle", triples(0, 1)).ok();
    two.send("POST", "/update?store=b", "application/sparql-update", "CREATE GRAPH <urn:made>")
        .ok();

    refresh(one).ok();
    two.query(negation).ok();
    two.query(inNewGraph).ok();

    set(one, "endpoint", endpoint(), "maxAge", "1d").ok();
    assertEquals("503 NOT_READY", two.query("ASK { ?s <urn:unheard> ?o }").problem());
    two.query(inNewGraph).ok();
  }

  @Test
  void queriesThatNeedDataPastItsAgeFail() {
    one.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:other> 1 } }").ok();
    set(one, "endpoint", endpoint(), "maxAge", "1d").ok();
    assertEquals(
        "503 NOT_READY", two.query("ASK { GRAPH <urn:store:a> { ?s <urn:p> ?o } }").problem());
    refresh(one).ok();
    two.query("ASK { ?s <urn:p> ?o }").ok();

    set(one, "endpoint", endpoint(), "maxAge", "1s").ok();
    SmallCluster.await(() -> status(two).path("tooOld").asBoolean());

    assertEquals("503 NOT_READY", two.query("ASK { ?s <urn:p> ?o }").problem());
    two.query("ASK { ?s <urn:other> ?o }").ok();
    holderOf("{\"name\": \"b\", \"read\": [\"b\"]}").query("ASK { ?s ?p ?o }").ok();
  }

  /**
   * The first gateway fetches other data, and is cut off until the source has its old data again.
   */
  @Test
  void anotherGatewayTakesOverAndTheFirstCanNoLongerCommit() throws Exception {
    CompletableFuture<Void> arrived = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    set(one, "dump", source.address() + "all.ttl").ok();
    refresh(one).ok();
    List<String> held = one.quads();
    cluster.stopGateway("g1");
    cluster.toLedger =
        network ->
            new BeforeCommits(
                network,
                () -> {
                  arrived.complete(null);
                  released.join();
                });
    one = cluster.gateways(List.of("g1"), ROOT, List.of(source.address())).getFirst().token(ROOT);
    assertEquals("ok", status(one).path("state").asText());

    source.turtle = triples(1, 31);
    var late = CompletableFuture.supplyAsync(() -> refresh(one), Thread::startVirtualThread);
    arrived.join();
    source.turtle = triples(0, 30);
    cluster.silence("g1", Service.SOURCES);
    assertEquals("g2", refresh(two).ok().json().path("gateway").asText());
    released.complete(null);

    assertEquals("g2", late.join().ok().json().path("gateway").asText());
    assertEquals(held, two.quads());
    assertEquals(newest(two), status(two).path("version").asLong());
  }

  @Test
  void theScheduleGoesOnWithoutItsGateway() throws Exception {
    set(one, "endpoint", endpoint(), "every", "1s").ok();
    SmallCluster.await(() -> two.quads().size() == 30);

    cluster.stopGateway("g1");
    source.turtle = triples(0, 31);

    SmallCluster.await(() -> two.quads().size() == 31);
    assertEquals("g2", status(two).path("gateway").asText());
  }
}
