package dev.hindsight.gateway.reasoning;

import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.reasoning.Identity;
import dev.hindsight.sparql.reasoning.StoredData;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** What the catalog's summary says of the stores in a mask, and of no other. */
record CatalogData(Summary summary, long stores, Identity identity) implements StoredData {
  private static final int LITERAL = Term.string("").namespace();

  /** Only a store that may hold any predicate at all may hold this one. */
  private static final Term UNLISTED = Term.string("no predicate");

  @Override
  public boolean mayHave(Term predicate) {
    return (summary.stores(predicate) & stores) != 0;
  }

  @Override
  public boolean mayHaveLiteralObject(Term predicate) {
    return inAny(predicate, store -> summary.objects(store, predicate), it -> it == LITERAL);
  }

  @Override
  public boolean mayHaveAliasSubject(Term predicate) {
    return inAny(predicate, store -> summary.subjects(store, predicate), identity::hasAliasIn);
  }

  @Override
  public boolean mayHaveAliasObject(Term predicate) {
    return inAny(predicate, store -> summary.objects(store, predicate), identity::hasAliasIn);
  }

  @Override
  public boolean mayHaveAliasPredicate() {
    return ((summary.concealed() | summary.stores(UNLISTED)) & stores) != 0
        || summary.predicates().stream().anyMatch(it -> identity.isAlias(it) && mayHave(it));
  }

  private boolean inAny(Term predicate, IntFunction<Namespaces> side, IntPredicate test) {
    return Store.idsIn(summary.stores(predicate) & stores)
        .mapToObj(side)
        .anyMatch(it -> it.anyMatch(test));
  }
}
