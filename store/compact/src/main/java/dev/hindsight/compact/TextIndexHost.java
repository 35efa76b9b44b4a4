package dev.hindsight.compact;

import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.text.index.TextIndexes;
import java.util.ArrayList;
import java.util.List;

/**
 * A store's text indexes, with their predicates as terms, which another store understands too. They
 * are neither counted in the store's bytes nor saved with it. For any thread.
 */
public final class TextIndexHost {
  private final Dictionary dictionary;
  private final Lifetime lifetime;
  private final TextIndexes indexes;

  TextIndexHost(Dictionary dictionary, Tables tables, Lifetime lifetime) {
    this.dictionary = dictionary;
    this.lifetime = lifetime;
    indexes = new TextIndexes(new TableCorpus(dictionary, tables, lifetime));
  }

  public TextIndexes indexes() {
    return indexes;
  }

  /** Those that have an index, or are getting one. */
  public List<Term> indexedPredicates() {
    List<Term> predicates = new ArrayList<>();
    Slice term = new Slice();
    lifetime.whileOpen(
        () -> {
          for (int id : indexes.predicates()) {
            dictionary.snapshot().read(id, term);
            predicates.add(term.toTerm());
          }
        });
    return predicates;
  }

  /** See {@link TextIndexes#expectSearches}. */
  public void expectSearches(Term predicate) {
    lifetime.whileOpen(() -> indexes.expectSearches(dictionary.find(predicate)));
  }
}
