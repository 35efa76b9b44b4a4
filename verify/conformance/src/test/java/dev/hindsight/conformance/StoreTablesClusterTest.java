package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A {@code --no-copy} store of four shards, whose tables the planners place by themselves. */
@Timeout(300)
class StoreTablesClusterTest {
  private static final String COUNT = "SELECT (COUNT(*) AS ?n) { ?s <urn:p> <urn:o> }";

  private Endpoint endpoint;
  private int rows;

  @Test
  void tablesServeExactAnswersThroughWritesAndTheLossOfTheirHolders() throws IOException {
    try (TestCluster cluster =
        TestCluster.up("--stores=a", "--shards=4", "--gateways=1", "--nodes=3", "--no-copy=a")) {
      endpoint = new Endpoint(cluster.gateway());
      endpoint.load("format=nt", triples(20_000).getBytes(UTF_8));
      askUntil(() -> metric("store_table_holders{store=\"a\"}") == 3);

      endpoint.load("format=nt", triples(20_000).getBytes(UTF_8));
      for (int write = 0; write < 20; write++) {
        endpoint.update("INSERT DATA { " + triples(2) + " }", "").succeeded();
        assertExact();
      }
      awaitAnswersOfTables();
      Endpoint.Reply before = assertExact();
      int rowsBefore = rows;
      endpoint.update("INSERT DATA { " + triples(2) + " }", "").succeeded();
      Endpoint.Reply past =
          endpoint.query(COUNT, "version=" + before.header("Hindsight-Version"), "text/csv");
      assertEquals("n\r\n" + rowsBefore + "\r\n", past.succeeded().text());

      assertTrue(get("/explain?query=" + Endpoint.encode(COUNT)).contains("\"a/0-3\""));
      assertTrue(get("/copies").contains("\"a/0-3\""));
      String status = Shell.succeeds("cluster", "status", "--dir", cluster.local().folder());
      assertTrue(status.contains("Tables: a/0-3 served by node-"), status);

      cluster.command("stop", "node-2");
      endpoint.update("INSERT DATA { " + triples(2) + " }", "").succeeded();
      awaitAnswersOfTables();
    }
  }

  private String triples(int count) {
    return Stream.generate(() -> "<urn:s" + rows++ + "> <urn:p> <urn:o> .\n")
        .limit(count)
        .collect(Collectors.joining());
  }

  private void awaitAnswersOfTables() {
    double answers = metric("table_answers_total");
    askUntil(() -> metric("table_answers_total") > answers + 5);
  }

  private void askUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      for (int query = 0; query < 10; query++) {
        assertExact();
        Fiber.sleepNanos(10_000_000);
      }
    }
  }

  private Endpoint.Reply assertExact() {
    Endpoint.Reply reply = endpoint.query(COUNT, "cache=off", "text/csv").succeeded();
    assertEquals("n\r\n" + rows + "\r\n", reply.text());
    return reply;
  }

  private double metric(String name) {
    Matcher line =
        Pattern.compile("(?m)^hindsight_" + Pattern.quote(name) + " (\\S+)")
            .matcher(get("/metrics"));
    return line.find() ? Double.parseDouble(line.group(1)) : 0;
  }

  private String get(String path) {
    return endpoint.send("GET", path, new byte[0]).succeeded().text();
  }
}
