package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Fiber;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tags, {@code If-None-Match} and {@code Prefer: wait}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class ConditionalReadsTest {
  private static final String ROOT = "a-root-token-that-is-long-enough-for-a-test";
  private static final String VALUES = "SELECT ?o { <urn:s> <urn:p> ?o }";

  private SmallCluster cluster;
  private Client one;
  private Client two;

  @BeforeAll
  void start(@TempDir Path folder) {
    cluster = new SmallCluster(folder);
    List<Client> both = cluster.gateways(List.of("one", "two"), ROOT, 64 << 20);
    one = both.getFirst().token(ROOT);
    two = both.getLast().token(ROOT);
  }

  @BeforeEach
  void empty() {
    one.update("CLEAR ALL").ok();
    insert("a", "<urn:s> <urn:p> 1, 2, 3 . <urn:t> <urn:q> 1");
  }

  @AfterAll
  void stop() throws Exception {
    cluster.close();
  }

  private void insert(String store, String triples) {
    one.update("INSERT DATA { GRAPH <urn:store:%s> { %s } }".formatted(store, triples)).ok();
  }

  private static String target(String query) {
    return "/sparql?query=" + Client.encode(query);
  }

  private String tag(String target) {
    return requireNonNull(one.get(target).ok().header("ETag"));
  }

  private static long metric(Client client, String name) {
    return client
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  /** Returns once the second gateway holds the read. */
  private CompletableFuture<Client.Reply> waiting(Client client, String target) {
    String tag = client.get(target).ok().header("ETag");
    Client waiter = client.with("If-None-Match", tag).with("Prefer", "respond-async, wait=150");
    CompletableFuture<Client.Reply> reply =
        CompletableFuture.supplyAsync(() -> waiter.get(target), Thread::startVirtualThread);
    awaitWaiting(1);
    return reply;
  }

  private void awaitWaiting(int count) {
    SmallCluster.await(() -> metric(two, "hindsight_waiting_reads") == count);
  }

  private Client reader(String name) {
    return new Client(two.url(), List.of())
        .token(one.issue("{\"name\":\"%s\",\"read\":[\"a\"]}".formatted(name)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "xml", "csv", "tsv", "turtle", "nt", "jsonld", "rdf"})
  void theOrderOfRowsCountsOnlyIfTheQueryHasOne(String format) {
    String head =
        Set.of("json", "xml", "csv", "tsv").contains(format)
            ? "SELECT ?o"
            : "CONSTRUCT { <urn:s> <urn:p> ?o }";
    UnaryOperator<String> tagOf = rest -> tag(target(head + rest) + "&format=" + format);
    String tag = tagOf.apply("{ VALUES ?o { 1 2 3 } }");
    assertEquals(tag, tagOf.apply("{ VALUES ?o { 3 1 2 } }"));
    assertNotEquals(tag, tagOf.apply("{ VALUES ?o { 1 2 4 } }"));
    assertNotEquals(tag, tagOf.apply("{ VALUES ?o { 1 2 } }"));
    String ranked = "{ VALUES (?o ?rank) { (1 %d) (2 2) } } ORDER BY ?rank";
    for (String around :
        List.of(
            "%s",
            "{ SELECT ?o %s }", "{ { SELECT ?o %s LIMIT 5 } FILTER(?o > 0) BIND(1 AS ?n) }")) {
      String text = around.formatted(ranked);
      assertEquals(
          head.startsWith("CONSTRUCT"),
          tagOf.apply(text.formatted(1)).equals(tagOf.apply(text.formatted(3))),
          text);
    }
  }

  @Test
  void aCachedAnswerHasTheTagOfOneThatIsNot() {
    insert(
        "a",
        IntStream.range(0, 50)
            .mapToObj(n -> "<urn:s> <urn:p> " + n)
            .collect(Collectors.joining(" . ")));
    SmallCluster.await(() -> "cache".equals(one.get(target(VALUES)).header("Hindsight-Served")));
    for (String format : List.of("json", "csv", "spreadsheet", "json")) {
      for (String query : List.of(VALUES, VALUES, VALUES.replace("?o", "?other"))) {
        String target = target(query) + "&format=" + format;
        assertEquals(tag(target + "&cache=off"), tag(target));
      }
    }
  }

  @Test
  void repeatsAndNamesOfColumnsCount() {
    String tag = tag(target("SELECT ?o { VALUES ?o { 1 } }"));
    assertNotEquals(tag, tag(target("SELECT ?o { VALUES ?o { 1 1 1 } }")));
    assertNotEquals(tag, tag(target("SELECT ?p { VALUES ?p { 1 } }")));
  }

  private static Stream<String> reads() {
    return Stream.of(
        target(VALUES),
        target(VALUES) + "&cache=off",
        target(VALUES) + "&copies=off",
        target("SELECT (SUM(?o) AS ?n) { ?s <urn:p> ?o }"),
        target("SELECT ?o { <urn:s> <urn:p> ?o FILTER(YEAR(NOW()) > 2000) }"),
        target("ASK { <urn:s> ?p 4 }"),
        target("CONSTRUCT { [] <urn:is> ?o } { <urn:s> <urn:p> ?o }"),
        target("DESCRIBE <urn:s>"),
        "/data?graph=urn:store:a",
        "/data?format=nq");
  }

  @ParameterizedTest
  @MethodSource("reads")
  void aReadIsUnchangedAtAnyGatewayUntilItsRowsAreNot(String target) {
    Client knowing = two.with("If-None-Match", "\"other\", " + tag(target));
    insert("a", "<urn:s> <urn:p> 1");
    Client.Reply unchanged = knowing.get(target + "&planner=baseline");
    assertEquals(304, unchanged.status());
    assertEquals(tag(target), unchanged.header("ETag"));

    CompletableFuture<Client.Reply> waiting = waiting(two, target);
    insert("a", "<urn:s> <urn:p> 4");
    assertEquals(200, waiting.join().status());
    assertEquals(tag(target), waiting.join().header("ETag"));
    assertEquals(200, knowing.get(target).status());
  }

  @Test
  void aWaitEndsUnchangedWhenItsTimeIsUp() {
    Client.Reply reply =
        two.with("If-None-Match", tag(target(VALUES))).with("Prefer", "wait=1").get(target(VALUES));
    assertEquals(304, reply.status());
    assertEquals("wait=1", reply.header("Preference-Applied"));
  }

  @Test
  void aWriteThatLeavesTheRowsAloneDoesNotEndAWait() {
    CompletableFuture<Client.Reply> waiting =
        waiting(two, target("SELECT (MAX(?o) AS ?n) { <urn:s> <urn:p> ?o }"));
    long runs = metric(two, "hindsight_waiting_read_runs_total");
    insert("a", "<urn:s> <urn:p> 0");
    SmallCluster.await(() -> metric(two, "hindsight_waiting_read_runs_total") > runs);
    awaitWaiting(1);
    insert("a", "<urn:s> <urn:p> 77");
    assertTrue(waiting.join().ok().body().contains("77"));
  }

  @Test
  void writesThatAreHiddenOrElsewhereDoNotEvenRunItAgain() {
    Client reader = reader("hidden");
    String tag = reader.get(target(VALUES)).header("ETag");
    CompletableFuture<Client.Reply> waiting = waiting(reader, target(VALUES));
    long runs = metric(two, "hindsight_waiting_read_runs_total");
    insert("b", "<urn:s> <urn:p> 5");
    insert("a", "<urn:t> <urn:p> 6");
    assertEquals(304, reader.with("If-None-Match", tag).get(target(VALUES)).status());
    // Several sweeps pass.
    Fiber.sleepNanos(300_000_000);
    assertEquals(runs, metric(two, "hindsight_waiting_read_runs_total"));
    insert("a", "<urn:s> <urn:p> 7");
    assertEquals(4, waiting.join().ok().json().at("/results/bindings").size());
  }

  private void runAgainInVain(int times) {
    for (int run = 0; run < times; run++) {
      long before = metric(two, "hindsight_waiting_read_runs_total");
      insert("a", "<urn:other%d> <urn:long> 'short'".formatted(before));
      SmallCluster.await(() -> metric(two, "hindsight_waiting_read_runs_total") > before);
      awaitWaiting(1);
    }
  }

  @Test
  void aLaterRunHasTheHeadersAndTheMemoryOfTheFirst() throws IOException {
    String text = "x".repeat(1000);
    insert(
        "a",
        IntStream.range(0, 1300)
            .mapToObj(n -> "<urn:s%d> <urn:long> '%s'".formatted(n, text))
            .collect(Collectors.joining(" . ")));
    String target = target("SELECT * { ?s <urn:long> ?o FILTER(STRLEN(?o) > 9) }") + "&cache=off";
    String tag = two.with("If-None-Match", "\"none\"").get(target).ok().header("ETag");
    URI gateway = URI.create(two.url());
    try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
      String request =
          "GET %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nIf-None-Match: %s\r\nPrefer: wait=150\r\nAccept-Encoding: zstd\r\n\r\n"
              .formatted(target, ROOT, tag);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      awaitWaiting(1);
      runAgainInVain(2);
      long held = metric(two, "hindsight_memory_held_bytes");
      runAgainInVain(16);
      // Each run's compressor is booked at a mebibyte.
      SmallCluster.await(() -> metric(two, "hindsight_memory_held_bytes") < held + (8 << 20));
      insert("a", "<urn:s> <urn:long> '" + text + "'");

      List<String> head =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      assertEquals("HTTP/1.1 200 OK", head.getFirst());
      assertEquals(head.stream().distinct().toList(), head);
    }
  }

  @Test
  void aDescriptionThatDependsOnTheTimeRunsAgainWithNoWrite() {
    String target = target("DESCRIBE ?s { ?s <urn:q> ?o FILTER(YEAR(NOW()) > 2000) }");
    CompletableFuture<Client.Reply> reply = waiting(two, target);
    long before = metric(two, "hindsight_waiting_read_runs_total");
    SmallCluster.await(() -> metric(two, "hindsight_waiting_read_runs_total") >= before + 2);
    insert("a", "<urn:t> <urn:q> 2");
    assertEquals(200, reply.join().status());
  }

  @Test
  void aRevokedTokenEndsItsWait() {
    CompletableFuture<Client.Reply> waiting = waiting(reader("revoked"), target(VALUES));
    one.send("DELETE", "/tokens/revoked").ok();
    assertEquals("401 UNAUTHENTICATED", waiting.join().problem());
  }

  @Test
  void aGatewayThatIsCutOffDoesNotPassForIdle() {
    CompletableFuture<Client.Reply> waiting = waiting(two, target(VALUES));
    cluster.networks.isolate("two");
    try {
      assertEquals(
          "503 LEDGER_UNREACHABLE", waiting.orTimeout(100, TimeUnit.SECONDS).join().problem());
    } finally {
      cluster.networks.heal();
      SmallCluster.await(() -> two.get("/ready").status() == 200);
    }
  }

  @Test
  void aClientThatLeavesEndsItsWait() throws IOException {
    URI address = URI.create(two.url());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      String head =
          "GET %s HTTP/1.1\r\nAuthorization: %s\r\nIf-None-Match: *\r\nPrefer: wait=200\r\nHost: localhost\r\n\r\n"
              .formatted(target(VALUES), two.headers().getLast());
      socket.getOutputStream().write(head.getBytes(UTF_8));
      awaitWaiting(1);
    }
    awaitWaiting(0);
  }

  @Test
  void aLongAnswerHasATagOnlyIfTheReadIsConditional() {
    String rows =
        OnSmallCluster.numbered(20_000) + "<urn:s> <urn:p> \"" + "x".repeat(1_200_000) + "\" .\n";
    one.send("POST", "/load?store=b", "application/n-triples", rows).ok();
    String all = target("SELECT * { ?s <urn:p> ?o }");
    Client.Reply streamed = one.get(all).ok();
    assertNull(streamed.header("ETag"));
    Client.Reply whole = one.with("If-None-Match", "\"\"").get(all).ok();
    assertEquals(streamed.body().length(), whole.body().length());

    Client knowing = two.with("If-None-Match", whole.header("ETag"));
    assertEquals(304, knowing.get(all + "&copies=off").status());
    CompletableFuture<Client.Reply> waiting =
        CompletableFuture.supplyAsync(
            () -> knowing.with("Prefer", "wait=150").get(all), Thread::startVirtualThread);
    awaitWaiting(1);
    insert("a", "<urn:s> <urn:p> 4");
    assertEquals(20_005, waiting.join().ok().json().at("/results/bindings").size());
  }
}
