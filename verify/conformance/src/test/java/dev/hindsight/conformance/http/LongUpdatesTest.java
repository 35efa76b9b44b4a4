package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Updates that are long or large. An endpoint that an update asks in the middle of its reading
 * makes the rival writes, so each attempt surely meets them.
 */
class LongUpdatesTest extends OnSmallCluster {
  private final AtomicInteger attempts = new AtomicInteger();
  private volatile Runnable meanwhile = () -> {};
  private HttpServer server;
  private Client allowing;
  private String pause;

  @BeforeAll
  void startEndpoint() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    String address = "http://127.0.0.1:" + server.getAddress().getPort();
    allowing = cluster.gateway(null, List.of(), List.of(address));
    pause = " SERVICE <" + address + "/> { } ";
  }

  @AfterAll
  void stopEndpoint() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String request =
        exchange.getRequestURI() + new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    // After each answer the endpoint is asked for a count, within the same attempt.
    if (!request.contains("hindsight_count")) {
      attempts.incrementAndGet();
      meanwhile.run();
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write("{\"head\": {\"vars\": []}, \"results\": {\"bindings\": [{}]}}".getBytes(UTF_8));
    }
  }

  /** How often an update runs if a rival commits during its first attempt, after its snapshot. */
  private int attempts(String where, String rival) {
    attempts.set(0);
    meanwhile =
        () -> {
          if (attempts.get() == 1) {
            client.update(rival).ok();
          }
        };
    allowing
        .update(
            "INSERT DATA { GRAPH <urn:log> { <urn:a> <urn:b> 1 } }; INSERT { GRAPH <urn:out> { ?s <urn:seen> ?o } } WHERE { "
                + where
                + " { SELECT (1 AS ?one) {"
                + pause
                + "} } }")
        .ok();
    return attempts.get();
  }

  @Test
  void anUpdateConflictsOnlyWithWritesThatCouldChangeWhatItRead() {
    load("a", numbered(5));
    load("b", "<urn:x> <urn:q> <urn:y> .");
    client.update("INSERT DATA { GRAPH <urn:other> { <urn:s1> <urn:p> 7, 8 } }").ok();
    String own = "GRAPH <urn:store:a> { ?s ?p ?o }";
    assertEquals(1, attempts(own, "INSERT DATA { GRAPH <urn:other> { <urn:s1> <urn:p> 9 } }"));
    assertEquals(1, attempts(own, "DELETE DATA { GRAPH <urn:other> { <urn:s1> <urn:p> 9 } }"));
    assertEquals(1, attempts(own, "CLEAR GRAPH <urn:other>"));
    assertEquals(2, attempts(own, "INSERT DATA { GRAPH <urn:store:a> { <urn:s1> <urn:new> 9 } }"));
    assertEquals(2, attempts(own, "DELETE DATA { <urn:s1> <urn:new> 9 }"));
    assertEquals(
        2,
        attempts(
            "GRAPH <urn:unborn> { ?s ?p ?o }",
            "INSERT DATA { GRAPH <urn:unborn> { <urn:s1> <urn:r> 9 } }"));
    assertEquals(2, attempts(own, "CLEAR GRAPH <urn:store:a>"));
  }

  @Test
  void replacingAnotherStoresGraphSpoilsNoUpdate() {
    // The catalog remembers the predicates that other tests have put into store b.
    load("a", numbered(5).replace("<urn:p>", "<urn:ofA>"));
    attempts.set(0);
    meanwhile =
        () -> client.send("PUT", "/data?store=b", "text/turtle", "<urn:x> <urn:q> 1 .").ok();
    allowing.update("INSERT { ?s <urn:seen> ?o } WHERE { ?s <urn:ofA> ?o" + pause + "}").ok();
    assertEquals(1, attempts.get());
  }

  @Test
  void anUpdateThatKeepsLosingGetsItsTurn() {
    load("a", numbered(5));
    attempts.set(0);
    List<CompletableFuture<Client.Reply>> rivals = new CopyOnWriteArrayList<>();
    meanwhile =
        () -> {
          String insert =
              "INSERT { <urn:rival> <urn:p> " + attempts.get() + " } WHERE { ?s <urn:p> '1' }";
          rivals.add(CompletableFuture.supplyAsync(() -> client.update(insert)));
          // A rival that is held back never answers within the attempt.
          rivals.getLast().copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        };
    allowing.update("INSERT { ?s <urn:seen> ?o } WHERE { ?s <urn:p> ?o" + pause + "}").ok();
    rivals.forEach(rival -> rival.join().ok());
    assertEquals(attempts.get(), client.rows("SELECT * { <urn:rival> <urn:p> ?o }").size());
  }

  @Test
  void itsTurnHoldsUpNoLargeWriteToAnotherStore() {
    load("a", numbered(5));
    attempts.set(0);
    List<Integer> statuses = new CopyOnWriteArrayList<>();
    meanwhile =
        () -> {
          if (attempts.get() < 3) {
            // It claims its turn after two long attempts.
            client.update("INSERT DATA { <urn:rival> <urn:p> " + attempts.get() + " }").ok();
            Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(4));
          } else {
            for (int size : List.of(2000, 20_000)) {
              statuses.add(
                  client
                      .send("POST", "/load?store=b&timeout=10", "text/turtle", numbered(size))
                      .status());
            }
          }
        };
    allowing
        .update(
            "INSERT { GRAPH <urn:out> { ?s <urn:seen> ?o } } WHERE { GRAPH <urn:store:a> { ?s <urn:p> ?o } { SELECT (1 AS ?one) {%s} } }"
                .formatted(pause))
        .ok();
    assertEquals(List.of(200, 200), statuses);
  }

  @Test
  void aLongSecondAttemptHoldsUpNoOtherLoser() {
    load("a", numbered(5));
    // Both first read the same, so they would take turns.
    String update =
        "INSERT { GRAPH <urn:out> { ?s <urn:seen> ?o } } WHERE { GRAPH <urn:store:a> { ?s <urn:p> ?o } { SELECT (1 AS ?one) {%s} } }"
            .formatted(pause);
    attempts.set(0);
    List<Integer> statuses = new CopyOnWriteArrayList<>();
    meanwhile =
        () -> {
          int attempt = attempts.get();
          if (attempt == 1 || attempt == 3) {
            client.update("INSERT DATA { <urn:rival> <urn:p> " + attempt + " }").ok();
          } else if (attempt == 2) {
            statuses.add(
                allowing
                    .send("POST", "/update?timeout=60", "application/sparql-update", update)
                    .status());
          }
        };
    allowing.update(update).ok();
    assertEquals(List.of(200), statuses);
  }

  @Test
  void eachOfManyOperationsSeesThoseBeforeIt() {
    client.update("INSERT DATA { <urn:s0> <urn:n> 0 }").ok();
    client
        .update(
            IntStream.range(0, 300)
                .mapToObj(
                    i ->
                        "DELETE { <urn:s%d> <urn:n> ?n } INSERT { <urn:s%d> <urn:n> ?m } WHERE { <urn:s%d> <urn:n> ?n BIND(?n + 1 AS ?m) }"
                            .formatted(i, i + 1, i))
                .collect(Collectors.joining(";")))
        .ok();
    assertEquals(List.of("s300,n,300,store:a"), client.quads());
  }

  @Test
  void theLastOperationsChangesOverflowIntoALoad() {
    String padding = "x".repeat(2000);
    load("a", numbered(9000).replace("\" .", padding + "\" ."));
    String counts = "SELECT ?g ?p (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?g ?p";
    client
        .update(
            "INSERT DATA { GRAPH <urn:copy> { <urn:gone> <urn:p> 1 } }; COPY <urn:store:a> TO <urn:copy>")
        .ok();
    assertEquals(List.of("urn:copy,urn:p,9000", "urn:store:a,urn:p,9000"), client.rows(counts));
    client
        .update(
            "INSERT DATA { <urn:undone> <urn:p> 1; <urn:kept> 1 }; DELETE { ?s <urn:p> ?o } INSERT { GRAPH <urn:store:b> { ?s <urn:q> ?o } } WHERE { ?s <urn:p> ?o }")
        .ok();
    assertEquals(List.of("urn:store:a,urn:kept,1", "urn:store:b,urn:q,9001"), client.rows(counts));
  }
}
