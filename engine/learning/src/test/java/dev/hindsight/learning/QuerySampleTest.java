package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.IndexedRows;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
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

  @Test
  void aLongTableIsKeptOnlyIfQueriesShareIt() {
    Term shared =
        IndexedRows.of(1, LongStream.range(0, 1000).mapToObj(Term::integer).toList()).packed();

    assertTrue(QuerySample.canKeep(asking(shared)));
    assertFalse(QuerySample.canKeep(asking(Term.wrap(shared.bytes().clone()))));
  }

  private void offer(String label, int runs, int second) {
    panel.offer(
        new QuerySample.Recent(asking(Term.iri("urn:s")), label, 1),
        runs,
        runs,
        TimeUnit.SECONDS.toNanos(second));
  }

  private static Query asking(Term constant) {
    ParsedQuery parsed = Queries.parse("ASK { <urn:s> <urn:p> ?o }", null);
    return new Query(
        parsed.shape(),
        new Term[] {constant},
        parsed.dataset(),
        Catalog.of(Layout.EMPTY),
        Query.ALL_STORES,
        Deadline.afterMillis(0),
        false,
        false,
        null);
  }
}
