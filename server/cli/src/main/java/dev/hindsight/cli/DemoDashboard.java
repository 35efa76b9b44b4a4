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
import java.util.ArrayList;
import java.util.List;

/** A part of the demo: a dashboard that is refreshed between writes, and gets faster. */
final class DemoDashboard {
  private static final int REFRESHES = 128;

  /**
   * The most named things, the variety of each predicate, and a histogram of triples by subject.
   */
  private static final List<String> PANELS =
      List.of(
          "SELECT ?o (COUNT(*) AS ?n) { ?s ?p ?o FILTER(isIRI(?o)) } GROUP BY ?o ORDER BY DESC(?n) LIMIT 10",
          "SELECT ?p (COUNT(DISTINCT ?o) AS ?n) { ?s ?p ?o } GROUP BY ?p ORDER BY DESC(?n) LIMIT 10",
          "SELECT ?n (COUNT(*) AS ?subjects) { SELECT ?s (COUNT(?o) AS ?n) { ?s ?p ?o } GROUP BY ?s } GROUP BY ?n ORDER BY ?n LIMIT 20");

  private record Refresh(List<JsonNode> answers, double millis, int fromViews) {}

  private DemoDashboard() {}

  static void show(URI gateway) throws IOException {
    try (GatewayClient client = new GatewayClient(gateway.toString(), null, null)) {

      System.out.printf(
          """

          A dashboard of %d panels over the whole graph, with a write before each refresh.
          Nobody declares a view. Each answer is compared with the baseline's.

          refresh   baseline, ms   usual, ms   from views
          """,
          PANELS.size());
      for (int number = 1; number <= REFRESHES; number++) {
        String update =
            "INSERT DATA { <urn:demo:%d> <urn:demo:names> <urn:demo:new> }".formatted(number);
        client.json(
            client
                .request("/update")
                .header("Content-Type", "application/sparql-update")
                .POST(HttpRequest.BodyPublishers.ofString(update)));
        Refresh usual = refresh(client, "learned");
        if (Integer.bitCount(number) == 1) {
          Refresh baseline = refresh(client, "baseline");
          if (!usual.answers.equals(baseline.answers)) {
            throw new HindsightException(ErrorCode.INTERNAL, "a panel's answer was wrong");
          }
          System.out.printf(
              "%7d   %12.1f   %9.1f   %5d of %d%n",
              number, baseline.millis, usual.millis, usual.fromViews, PANELS.size());
        }
      }
    }
  }

  private static Refresh refresh(GatewayClient client, String planner) throws IOException {
    List<JsonNode> answers = new ArrayList<>();
    int fromViews = 0;
    long start = Time.nanos();
    for (String panel : PANELS) {
      HttpResponse<InputStream> response =
          client.send(
              client
                  .request("/sparql", "query", panel, "planner", planner)
                  .header("Accept", "application/sparql-results+json"));
      try (InputStream body = response.body()) {
        answers.add(ConfigJson.MAPPER.readTree(body.readAllBytes()));
      }
      fromViews += response.headers().allValues("Hindsight-Served").contains("view") ? 1 : 0;
    }
    return new Refresh(answers, (Time.nanos() - start) / 1e6, fromViews);
  }
}
