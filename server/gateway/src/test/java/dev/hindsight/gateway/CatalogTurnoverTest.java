package dev.hindsight.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogTurnoverTest {
  private int drops;
  private final CatalogTurnover turnover =
      new CatalogTurnover(25_000, Runnable::run, () -> drops++);
  private Catalog catalog =
      Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("node")))));

  @Test
  void shapesAreDroppedOnlyOnceMuchHasBeenForgotten() {
    List<Term> names = IntStream.range(0, 100).mapToObj(i -> Term.iri("urn:p" + i)).toList();
    names.forEach(
        name -> commit(CommitRecord.builder().declare(0, name, Namespaces.ANY, Namespaces.ANY)));

    for (int round = 1; round <= 10; round++) {
      commit(CommitRecord.builder().forget(0, names.subList(10 * (round - 1), 10 * round)));
      assertEquals(round / 3, drops);
    }
  }

  private void commit(CommitRecordBuilder builder) {
    CommitRecord record = builder.build(new WriteId(catalog.version(), 1, 1));
    catalog = catalog.apply(record);
    turnover.changed(record, catalog);
  }
}
