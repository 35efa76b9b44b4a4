package dev.hindsight.gateway.reasoning;

import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.reasoning.Identity;
import dev.hindsight.sparql.reasoning.StoredData;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** What the catalog's summary says of the stores in a mask, and of no other. */
final class CatalogData implements StoredData {
  private static final int LITERAL = Term.string("").namespace();
  private static final Namespaces ONLY_LITERALS = Namespaces.of(LITERAL);

  /** Only a store that may hold any predicate at all may hold this one. */
  private static final Term UNLISTED = Term.string("no predicate");

  private final Summary summary;
  private final long stores;
  private final Identity identity;
  private final Namespaces aliases;

  CatalogData(Summary summary, long stores, Identity identity) {
    this.summary = summary;
    this.stores = stores;
    this.identity = identity;
    aliases = Namespaces.of(identity.aliasNamespaces());
  }

  @Override
  public boolean mayHave(Term predicate) {
    return (summary.stores(predicate) & stores) != 0;
  }

  @Override
  public boolean mayHaveLiteralObject(Term predicate) {
    return inAny(predicate, store -> summary.objects(store, predicate), it -> it.contains(LITERAL));
  }

  @Override
  public boolean mayHaveAliasSubject(Term predicate) {
    return inAny(predicate, store -> summary.subjects(store, predicate), aliases::intersects);
  }

  @Override
  public boolean mayHaveAliasObject(Term predicate) {
    return inAny(
        predicate,
        store -> summary.objects(store, predicate),
        it -> aliases.intersects(it) && !ONLY_LITERALS.containsAll(it));
  }

  @Override
  public boolean mayHaveAliasPredicate() {
    return ((summary.concealed() | summary.stores(UNLISTED)) & stores) != 0
        || summary.predicates().stream().anyMatch(it -> identity.isAlias(it) && mayHave(it));
  }

  private boolean inAny(Term predicate, IntFunction<Namespaces> side, Predicate<Namespaces> test) {
    return Store.idsIn(summary.stores(predicate) & stores).mapToObj(side).anyMatch(test);
  }
}
