package dev.hindsight.gateway.call;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Summary;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.NamespaceProof;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastCatalogsTest {
  @Test
  void aStoreThatIsFencedNowIsSoAtEarlierVersions() {
    Catalog before =
        Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("node")))))
            .skippedTo(2, Map.of(0, 2L));
    Catalog now = before.apply(new LayoutChange.SplitShard(0)).with(new Outages(0, 1));
    PastCatalogs past = new PastCatalogs();
    past.jumped(before);
    past.jumped(now);
    assertEquals(now.outages(), past.at(1, now, -1).outages());
  }

  @Test
  void anIdleGatewayReadsTheVersionBeforeAStoreWasEmptied() {
    Catalog heard =
        Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("node")))));
    Catalog now =
        heard
            .skippedTo(2, Map.of(0, 2L))
            .apply(CommitRecord.builder().empty(0).shard(0).build(new WriteId(2, 1, 1)));
    PastCatalogs past = new PastCatalogs();
    past.jumped(heard);
    past.jumped(now);
    assertEquals(2, past.at(2, now, -1).version());
    assertEquals(1, past.at(2, now, -1).holders(Term.iri("urn:any")));
  }

  /** A hidden store counts too, since its rows are filtered from a copy only if it may have any. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 0})
  void aGatewayThatNeverHeardOfAForgottenPredicateStillLooksForIt(long readable) {
    Term name = Term.iri("urn:forgotten");
    Catalog now =
        Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("node")))))
            .skippedTo(2, Map.of(0, 2L))
            .apply(CommitRecord.builder().forget(0, List.of(name)).build(new WriteId(2, 1, 1)));

    Summary then = new PastCatalogs().at(1, now, readable).summary();

    assertEquals(0, now.summary().stores(name));
    assertEquals(1, then.stores(name));
    assertEquals(1, then.concealed());
    for (Term predicate : Arrays.asList(name, null)) {
      for (NamespaceProof.End end : NamespaceProof.End.values()) {
        assertEquals(1, new NamespaceProof(then, 1, predicate, end).stores(name.namespace()));
      }
    }
  }
}
