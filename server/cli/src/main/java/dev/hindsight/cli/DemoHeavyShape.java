package dev.hindsight.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A part of the demo: a heavy query whose best plan no catalog can show, asked until it is learned.
 * Nearly every report's note has the word that it searches for, and hardly any patient is that old.
 */
final class DemoHeavyShape {
  private static final int MOST_RUNS = 20;
  private static final int LEARNED_RUNS = 3;
  private static final String QUERY =
      """
      SELECT ?report ?age ?note {
        ?report <urn:demo:note> ?note ; <urn:demo:age> ?age .
        FILTER(CONTAINS(?note, "dose") && ?age > %d)
      } ORDER BY DESC(?age) ?report LIMIT 10
      """;

  private record Answer(JsonNode rows, double millis, String source) {}

  private DemoHeavyShape() {}

  /** Loads so many reports, with their notes in the first store and their ages in the second. */
  static void show(URI gateway, List<String> stores, int reports) throws IOException {
    try (GatewayClient client = new GatewayClient(gateway.toString(), null, null)) {
      load(client, stores.get(0), reports, at -> "<urn:demo:note> \"dose %d mg\"".formatted(at));
      load(
          client,
          stores.get(1),
          reports,
          at -> "<urn:demo:age> " + (at % 997 == 0 ? 105 : at % 90));
      System.out.printf(
          """

          A heavy shape over %,d reports in two stores, with copies=off. The catalog cannot tell
          which filter is the strict one. Each answer is compared with the baseline's.

          %s
              run   baseline, ms   usual, ms   plan
          """,
          reports, QUERY.formatted(90).indent(2));
      String query = "";
      for (int run = 1, learned = 0; run <= MOST_RUNS && learned < LEARNED_RUNS; run++) {
        query = QUERY.formatted(90 + run % 10);
        Answer baseline = ask(client, query, "baseline");
        Answer usual = ask(client, query, "learned");
        if (!usual.rows.equals(baseline.rows)) {
          throw new HindsightException(ErrorCode.INTERNAL, "the heavy shape's answer was wrong");
        }
        System.out.printf(
            "%7d   %12.1f   %9.1f   %s%n", run, baseline.millis, usual.millis, usual.source);
        learned += usual.source.equals("learned") ? 1 : 0;
      }
      JsonNode plan = client.json(client.request("/explain", "query", query, "copies", "off"));
      System.out.printf("Why this plan: %s.%n", plan.path("why").asText());
    }
  }

  private static void load(
      GatewayClient client, String store, int reports, IntFunction<String> property)
      throws IOException {
    String turtle =
        IntStream.range(0, reports)
            .mapToObj(at -> "<urn:demo:report:%d> %s .\n".formatted(at, property.apply(at)))
            .collect(Collectors.joining());
    client.json(
        client
            .request("/load", "store", store)
            .header("Content-Type", "text/turtle")
            .POST(HttpRequest.BodyPublishers.ofString(turtle)));
  }

  private static Answer ask(GatewayClient client, String query, String planner) throws IOException {
    long start = Time.nanos();
    HttpResponse<InputStream> response =
        client.send(
            client
                .request(
                    "/sparql", "query", query, "planner", planner, "copies", "off", "cache", "off")
                .header("Accept", "application/sparql-results+json"));
    try (InputStream body = response.body()) {
      return new Answer(
          ConfigJson.MAPPER.readTree(body.readAllBytes()),
          (Time.nanos() - start) / 1e6,
          response.headers().firstValue("Hindsight-Plan-Source").orElse(""));
    }
  }
}
