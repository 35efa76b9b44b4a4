package dev.hindsight.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.driver.Driver;
import java.io.IOException;

/** What the first gateway's search for the best plans found. Send no traffic meanwhile. */
record Regret(double chosen, double baseline, double shareOfQueries, double shareOfWork) {
  private static final int SEARCH_SECONDS = 25;

  static Regret search(Driver driver) throws IOException {
    JsonNode found =
        new ObjectMapper()
            .readTree(
                driver
                    .endpoints()
                    .getFirst()
                    .request("POST", "shapes/regret?seconds=" + SEARCH_SECONDS));
    return new Regret(
        found.path("regret").asDouble(),
        found.path("baselineRegret").asDouble(),
        found.path("shareOfQueries").asDouble(),
        found.path("shareOfWork").asDouble());
  }

  void judge(double most, String when, Targets targets) {
    targets.judge(
        shareOfQueries > 0 && chosen <= most,
        "regret is %.2f %s, and the baseline's %.2f; the search covered %.0f%% of queries and %.0f%% of work"
            .formatted(chosen, when, baseline, 100 * shareOfQueries, 100 * shareOfWork));
  }
}
