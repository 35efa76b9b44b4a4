package dev.hindsight.conformance.w3c;

import static dev.hindsight.conformance.w3c.Suite.one;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Endpoint;
import dev.hindsight.conformance.Endpoint.Reply;
import dev.hindsight.conformance.SharedData;
import dev.hindsight.conformance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.rdf.model.Resource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * The W3C SPARQL 1.0 and 1.1 suites, through HTTP, on three stores of two shards. The manual's
 * table of tests left out is the only list of them. {@code -Dw3c=TEXT} runs those so named.
 */
class W3cTest {
  private static final Map<String, String> MADE_UP_FUNCTIONS =
      Map.of(
          "syntax-expr-05.rq", ":myFunc",
          "syntax-order-05.rq", ":func",
          "syntax-order-06.rq", ":func2",
          "syntax-function-01.rq", "q:name",
          "syntax-function-02.rq", "q:name",
          "syntax-function-03.rq", "q:name",
          "syntax-function-04.rq", "q:name",
          "syntax-select-expr-04.rq", ":function");

  private static Suite suite;
  private static StandIns standIns;
  private static TestCluster cluster;
  private static Endpoint endpoint;

  @BeforeAll
  static void start() throws IOException {
    suite = new Suite(SharedData.require("w3c-sparql.tar.gz"));
    standIns = new StandIns();
    cluster =
        TestCluster.up(
            "--stores",
            String.join(",", Evaluations.STORES),
            "--shards",
            "2",
            "--gateways",
            "1",
            "--nodes",
            "3",
            "--allow-address",
            standIns.address());
    endpoint = new Endpoint(cluster.gateway());
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
      standIns.close();
    }
  }

  @TestFactory
  Stream<DynamicTest> passes() throws IOException {
    String manual = Files.readString(Path.of("../../docs/reference/conformance.md"));
    List<Suite.Entry> entries = suite.entries();
    assertEquals(1055, entries.size());
    return entries.stream()
        .filter(entry -> entry.name().contains(System.getProperty("w3c", "")))
        .filter(entry -> !manual.contains("`" + entry.name() + "`"))
        .filter(entry -> !manual.contains("`" + entry.name().replaceFirst("[^/]*$", "*`")))
        .map(
            entry ->
                DynamicTest.dynamicTest(
                    entry.name(),
                    () ->
                        org.junit.jupiter.api.Assertions.assertAll(
                            entry.name(), () -> run(entry))));
  }

  private static void run(Suite.Entry entry) {
    Evaluations evaluations = new Evaluations(suite, endpoint, standIns);
    switch (entry.type()) {
      case "QueryEvaluationTest", "CSVResultFormatTest" -> evaluations.query(entry.node());
      case "UpdateEvaluationTest" -> evaluations.update(entry.node());
      case "ServiceDescriptionTest" -> new Exchanges(endpoint).describe();
      case "ProtocolTest", "GraphStoreProtocolTest" -> {
        evaluations.prepare(entry.node());
        new Exchanges(endpoint).run(entry.node());
      }
      default -> syntax(one(entry.node(), "mf:action"), entry.type().startsWith("Positive"));
    }
  }

  /**
   * A query that calls a made-up function must be refused for that alone: by name, not as bad
   * syntax, and no longer once a real function stands in its place.
   */
  private static String withRealFunction(String text, String function) {
    Reply refused = endpoint.query(text, "", "*/*");
    assertEquals(400, refused.status(), text);
    assertTrue(refused.text().contains("\"UNSUPPORTED\""), refused.text());
    assertTrue(refused.text().contains(function.split(":")[1] + ">"), refused.text());
    return text.replace(function, "<http://www.w3.org/2005/xpath-functions#concat>");
  }

  /** A well-formed request may still name an address that is not allowed, or a missing graph. */
  private static void syntax(Resource file, boolean wellFormed) {
    String text = suite.request(file);
    String madeUp = MADE_UP_FUNCTIONS.get(file.getURI().replaceFirst(".*/", ""));
    if (madeUp != null) {
      text = withRealFunction(text, madeUp);
    }
    Reply reply =
        file.getURI().endsWith(".ru") ? endpoint.update(text, "") : endpoint.query(text, "", "*/*");
    if (!wellFormed) {
      assertEquals(400, reply.status(), text);
    } else if (!reply
        .text()
        .matches("(?s).*(ADDRESS_NOT_ALLOWED|there is no graph|exists already).*")) {
      reply.succeeded();
    }
  }
}
