package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryExecution;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.ResultSetFormatter;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** SERVICE against an endpoint that, like many public ones, silently stops at a number of rows. */
class ServiceTest extends OnSmallCluster {
  private static final int CAP = 300;
  private static final int SUBJECTS = 900;

  private final Model remote = ModelFactory.createDefaultModel();
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private HttpServer server;
  private Client allowing;

  @BeforeAll
  void startEndpoint() throws IOException {
    for (int i = 0; i < SUBJECTS; i++) {
      remote
          .createResource("urn:s" + i)
          .addProperty(remote.createProperty("urn:big"), "a" + i)
          .addProperty(remote.createProperty("urn:big"), "b" + i);
    }
    remote
        .createResource("urn:s1")
        .addProperty(remote.createProperty("urn:text"), "<&>".repeat(50_000));
    remote.createResource("urn:s2").addProperty(remote.createProperty("urn:label"), "a", "en");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/capped", this::answer);
    server.createContext("/endless", ServiceTest::answerEndlessly);
    server.createContext("/sloppy", ServiceTest::answerWithABadTag);
    server.setExecutor(threads);
    server.start();
    allowing = cluster.gateway(null, List.of(), List.of(address("")));
  }

  @AfterAll
  void stopEndpoint() {
    server.stop(0);
    threads.shutdownNow();
  }

  private String address(String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  private void answer(HttpExchange exchange) throws IOException {
    String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    asked.add(URLDecoder.decode(form.substring("query=".length()), UTF_8));
    Query query = QueryFactory.create(asked.getLast());
    query.setLimit(query.hasLimit() ? Math.min(CAP, query.getLimit()) : CAP);
    exchange.getResponseHeaders().set("Content-Type", "application/sparql-results+xml");
    exchange.sendResponseHeaders(200, 0);
    try (exchange;
        QueryExecution run = QueryExecution.model(remote).query(query).build()) {
      ResultSetFormatter.outputAsXML(exchange.getResponseBody(), run.execSelect());
    }
  }

  /** With {@code ?cut}, it ends in an orderly way in the middle of its answer. */
  private static void answerEndlessly(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    try (exchange) {
      OutputStream out = exchange.getResponseBody();
      out.write("{\"head\": {\"vars\": [\"r\"]}, \"results\": {\"bindings\": [".getBytes(UTF_8));
      for (long row = 0; row < 5 || exchange.getRequestURI().getQuery() == null; row++) {
        out.write(
            ("{\"r\": {\"type\": \"literal\", \"value\": \"" + row + "\"}},").getBytes(UTF_8));
      }
    }
  }

  private static void answerWithABadTag(HttpExchange exchange) throws IOException {
    boolean counts = new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("COUNT");
    String row = "{'l': {'type': 'literal', 'value': 'a', 'xml:lang': 'TAG'}}";
    String rows = counts ? "" : row.replace("TAG", "en") + "," + row.replace("TAG", "en_US");
    String answer = "{'head': {'vars': ['l']}, 'results': {'bindings': [" + rows + "]}}";
    exchange.sendResponseHeaders(200, 0);
    try (exchange) {
      exchange.getResponseBody().write(answer.replace('\'', '"').getBytes(UTF_8));
    }
  }

  private String capped(String body) {
    return " SERVICE <" + address("/capped") + "> { " + body + " } ";
  }

  private void want(int count, int step) {
    load(
        "a",
        IntStream.range(0, count)
            .mapToObj(i -> "<urn:s" + step * i + "> <urn:want> \"1\" .\n")
            .collect(Collectors.joining()));
  }

  @Test
  void oneEndpointsBadTagIsNotSentToAnother() {
    String query =
        "SELECT ?d { SERVICE <%s> { [] <urn:name> ?l } OPTIONAL { %s } FILTER(BOUND(?d)) }"
            .formatted(address("/sloppy"), capped("?d <urn:label> ?l"));
    assertEquals(1, allowing.rows(query).size());
    assertEquals(1, allowing.rows(query.replace("{  SERVICE", "{ SERVICE SILENT")).size());
  }

  @Test
  void keysAreSentSoTheCapLosesNoRow() {
    want(10, 90);
    load("a", "_:x <urn:want> \"1\" .");
    String service = capped("?s <urn:big> ?r");
    assertEquals(20, allowing.rows("SELECT * { ?s <urn:want> '1'" + service + "}").size());
    assertEquals(20, allowing.rows("SELECT * {" + service + "?s <urn:want> '1' }").size());
    assertEquals(
        21, allowing.rows("SELECT * { ?s <urn:want> '1' OPTIONAL {" + service + "} }").size());
  }

  @Test
  void aBatchOfKeysThatReachesTheCapIsSplit() {
    want(2500, 1);
    assertEquals(
        2 * SUBJECTS,
        allowing
            .rows("SELECT DISTINCT * { ?s <urn:want> '1'" + capped("?s <urn:big> ?r") + "}")
            .size());
  }

  @Test
  void keysDoNotChangeWhatTheBodyMeans() {
    String values = "SELECT ?s ?r { VALUES ?s { <urn:s1> <urn:s1> <urn:s2> } ";
    assertEquals(
        List.of("urn:s1,x", "urn:s1,x", "urn:s2,x"),
        allowing.rows(
            values
                + capped("BIND('x' AS ?r) OPTIONAL { ?s <urn:none> ?r } FILTER(!BOUND(?s))")
                + "}"));
    assertEquals(
        List.of("urn:s1,a1", "urn:s1,a1"),
        allowing.rows(values + capped("SELECT * { ?s <urn:big> ?r } ORDER BY ?r LIMIT 2") + "}"));
  }

  @Test
  void anAnswerThatCannotBeHadWholeFails() {
    assertEquals(
        "502 SERVICE_FAILED",
        allowing.query("SELECT * {" + capped("?s <urn:big> ?r") + "}").problem());
    Client.Reply cut =
        allowing.query("SELECT * { SERVICE <" + address("/endless?cut") + "> { ?s ?p ?r } }");
    assertEquals("502 SERVICE_FAILED", cut.problem());
    assertFalse(cut.body().contains("Exception"), cut.body());
  }

  @Test
  void aLimitIsSentOnlyWhereItIsSound() {
    String service = capped("?s <urn:big> ?r");
    assertEquals(3, allowing.rows("SELECT ?r {" + service + "} OFFSET 2 LIMIT 3").size());
    assertTrue(asked.getLast().endsWith("LIMIT 5"), asked.getLast());
    assertEquals(3, allowing.rows("SELECT DISTINCT ?s {" + service + "} LIMIT 3").size());
    assertTrue(asked.getLast().endsWith("LIMIT 1000000000"), asked.getLast());
  }

  @Test
  void answersStream() {
    assertEquals(
        List.of("20000"),
        allowing.rows(
            "SELECT ?r { SERVICE <"
                + address("/endless")
                + "> { ?s ?p ?r } FILTER(?r = '20000') } LIMIT 1"));
  }

  @Test
  void anAnswerInXmlMayHaveManyEscapes() {
    assertEquals(
        List.of("150000"),
        allowing.rows("SELECT (STRLEN(?t) AS ?n) {" + capped("?s <urn:text> ?t") + "}"));
  }
}
