package dev.hindsight.compact;

import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.text.index.IndexScope;
import dev.hindsight.text.index.TextIndexes;
import java.util.ArrayList;
import java.util.List;

/**
 * A store's text indexes, with their predicates as terms, which another store understands too. They
 * are neither counted in the store's bytes nor saved with it. For any thread.
 */
public final class TextIndexHost {
  /** An {@link IndexScope}, with a term for its predicate. */
  public record Indexed(Term predicate, long stores) {}

  private final Dictionary dictionary;
  private final ReferenceCount referenceCount;
  private final TextIndexes indexes;

  TextIndexHost(Dictionary dictionary, Tables tables, ReferenceCount referenceCount) {
    this.dictionary = dictionary;
    this.referenceCount = referenceCount;
    indexes = new TextIndexes(new TableCorpus(dictionary, tables, referenceCount));
  }

  public TextIndexes indexes() {
    return indexes;
  }

  /** Those that have an index, or are getting one. */
  public List<Indexed> indexedPredicates() {
    List<Indexed> predicates = new ArrayList<>();
    Slice term = new Slice();
    referenceCount.whileOpen(
        () -> {
          for (IndexScope scope : indexes.scopes()) {
            dictionary.snapshot().read(scope.predicate(), term);
            predicates.add(new Indexed(term.toTerm(), scope.stores()));
          }
        });
    return predicates;
  }

  /** See {@link TextIndexes#expectSearches}. */
  public void expectSearches(Indexed scope) {
    referenceCount.whileOpen(
        () ->
            indexes.expectSearches(new IndexScope(dictionary.find(scope.predicate), scope.stores)));
  }
}
