package dev.hindsight.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.placement.Demands;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OnlyIfCoveredTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("n"))));
  private static final Term P = Term.iri("urn:p");
  private static final Term Q = Term.iri("urn:q");
  private static final Catalog CATALOG =
      Catalog.of(LAYOUT)
          .apply(
              CommitRecord.builder()
                  .insert(LAYOUT.shard(0), new Quad(P, P, P, LAYOUT.store(0).graph()))
                  .insert(LAYOUT.shard(0), new Quad(P, Q, P, LAYOUT.store(0).graph()))
                  .build(new WriteId(0, 0, 0)));

  private record Held(Coverage coverage) implements ServingCopy.State {
    @Override
    public ShardView open(long stores) {
      return ShardView.empty();
    }
  }

  private int runs;
  private final QueryRunner runner = new OnlyIfCovered((_, _) -> runs++, new Demands());

  private void replay(String pattern, ServingCopy copy) {
    ParsedQuery parsed = Queries.parse("SELECT * { " + pattern + " }", null);
    Query query =
        new Query(
            parsed.shape(),
            parsed.parameters(),
            Dataset.EVERYTHING,
            CATALOG,
            Query.ALL_STORES,
            Deadline.afterMillis(60_000),
            false,
            false,
            null);
    runner.run(query.on(copy), ResultSink.DISCARD);
  }

  @Test
  void aGatewayWithACopyReplaysNothingThatWouldAskAStore() {
    ServingCopy ofP = _ -> new Held(new CopyScope(0, Map.of(P, 1L)));
    replay("?s <urn:p> ?o", ofP);
    assertThrows(HindsightException.class, () -> replay("?s <urn:p> ?o ; <urn:q> ?x", ofP));

    assertEquals(1, runs);
  }

  @Test
  void oneWithNoneReplaysAll() {
    replay("?s <urn:q> ?o", ServingCopy.NONE);

    assertEquals(1, runs);
  }
}
