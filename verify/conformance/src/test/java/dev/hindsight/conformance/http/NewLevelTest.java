package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.Release;
import org.junit.jupiter.api.Test;

class NewLevelTest extends OnSmallCluster {
  private static final String QUERY = "SELECT * { ?s <urn:p> ?o }";

  @Test
  void noAnswerFromBeforeTheEndOfAnUpgradeIsKept() {
    load("a", "<urn:s> <urn:p> \"o\" .");
    SmallCluster.await(() -> client.rows(QUERY).size() == 1 && hits() > 0);
    cluster.ledger().amend(new Change.RaiseLevel(Release.SECOND_LEVEL)).join();
    double before = hits();
    assertEquals(1, client.rows(QUERY).size());
    assertEquals(before, hits());
  }

  private double hits() {
    return client
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("hindsight_result_cache_hits_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
