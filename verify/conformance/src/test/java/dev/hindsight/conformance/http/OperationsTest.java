package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Programs;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OperationsTest extends OnSmallCluster {
  private static final Pattern METRIC = Pattern.compile("hindsight_\\w+");

  private static Set<String> metricsIn(String text) {
    return METRIC
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Test
  void alertsDashboardAndManualNameOnlyMetricsThatExist() throws IOException {
    client.query("not a query");
    SmallCluster.await(() -> client.get("/metrics").body().contains("hindsight_shapes"));
    Set<String> served = metricsIn(client.get("/metrics").ok().body());
    try (MockSource source = new MockSource()) {
      Client allowing = cluster.gateway(null, List.of(), List.of(source.address()));
      allowing
          .send(
              "PUT",
              "/sources/b",
              "application/json",
              "{\"dump\": \"%s\", \"maxAge\": \"1d\"}".formatted(source.address()))
          .ok();
      allowing.get("/sources/b").ok();
      served.addAll(metricsIn(allowing.get("/metrics").ok().body()));
      allowing.send("DELETE", "/sources/b").ok();
    }

    for (String file :
        List.of(
            "packaging/monitoring/alerts.yml",
            "packaging/monitoring/dashboard.json",
            "docs/guides/monitoring.md",
            "docs/runbooks/overload.md")) {
      Set<String> named = metricsIn(Files.readString(Path.of("../..", file)));
      assertFalse(named.isEmpty(), file);
      named.removeAll(served);
      assertEquals(Set.of(), named, file);
    }

    served.removeIf(name -> name.startsWith("hindsight_request_seconds_"));
    served.removeAll(metricsIn(Files.readString(Path.of("../../docs/reference/metrics.md"))));
    assertEquals(Set.of(), served, "these need a line in metric-help.properties");
  }

  @Test
  void alertsFireInPrometheus() throws Exception {
    Process promtool =
        new ProcessBuilder(
                Programs.require("promtool").getPath(),
                "test",
                "rules",
                "../../packaging/monitoring/alerts-test.yml")
            .redirectErrorStream(true)
            .start();
    String said = promtool.inputReader().readAllAsString();
    assertEquals(0, promtool.waitFor(), said);
  }

  @Test
  void aFloodIsToldToRetryLaterWhileItsNeighbourIsAnswered() {
    load("a", numbered(2000));
    String endless = "SELECT * { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f FILTER(CONCAT(?b, ?d, ?f) = 'x') }";
    var request =
        client
            .with("User-Agent", "dashboard")
            .request("GET", "/sparql?query=" + Client.encode(endless), new byte[0]);
    List<CompletableFuture<HttpResponse<String>>> flood =
        Stream.generate(() -> Client.HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
            .limit(100)
            .toList();
    try {
      var first =
          (HttpResponse<?>)
              CompletableFuture.anyOf(flood.toArray(CompletableFuture<?>[]::new)).join();
      assertEquals(429, first.statusCode());
      assertTrue(first.headers().firstValueAsLong("Retry-After").orElse(0) > 0);
      assertEquals(List.of("7"), client.rows("SELECT ?n { <urn:s7> <urn:p> ?n }"));
    } finally {
      flood.forEach(each -> each.cancel(true));
    }
    SmallCluster.await(() -> client.get("/queries").json().get("queries").isEmpty());
  }
}
