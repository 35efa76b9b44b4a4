package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QuerySampleTest {
  private final QuerySample panel = new QuerySample();

  @Test
  void aDuelSeesNoConstantsFromBeforeTheTrafficTurned() {
    for (int second = 0; second < 114; second += 2) {
      offer(second < 100 ? "old" : "new", 6, second);
    }

    assertEquals(QuerySample.SIZE, panel.size());
    assertFalse(latest().isEmpty());
    assertFalse(latest().contains("old"));
  }

  @Test
  void aRareShapeIsJudgedOnItsLastQueryAlone() {
    for (int minute = 0; minute < 20; minute++) {
      offer("at " + minute, 1, 60 * minute);
    }

    assertEquals(List.of("at 19"), latest());
    assertEquals(panel.latest(), panel.lately());
  }

  private List<String> latest() {
    return panel.latest().stream().map(QuerySample.Recent::plan).sorted().toList();
  }

  private void offer(String label, int runs, int second) {
    ParsedQuery parsed = Queries.parse("ASK { <urn:s> <urn:p> ?o }", null);
    Query query =
        new Query(
            parsed.shape(),
            parsed.parameters(),
            parsed.dataset(),
            Catalog.of(Layout.EMPTY),
            Query.ALL_STORES,
            Deadline.afterMillis(0),
            false,
            false,
            null);
    panel.offer(
        new QuerySample.Recent(query, label, 1), runs, runs, TimeUnit.SECONDS.toNanos(second));
  }
}
