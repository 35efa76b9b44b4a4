package dev.hindsight.compact;

import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.core.Background;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.text.index.IndexScope;
import dev.hindsight.text.index.TextIndexes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's text indexes, with their predicates as terms, which another store understands too. They
 * are not counted in the store's bytes. For any thread.
 */
public final class TextIndexHost {
  private static final Logger LOG = LoggerFactory.getLogger(TextIndexHost.class);
  private static final String FOLDER = "text";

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

  /** Saves them beside the store's own files. A failure costs only them. One thread at a time. */
  public void save(Path storeFolder) {
    referenceCount.whileOpen(
        () -> {
          try {
            indexes.save(storeFolder.resolve(FOLDER));
          } catch (IOException failure) {
            LOG.debug("The text indexes were not saved: {}", failure.toString());
          }
        });
  }

  /** Takes back those that were saved there. */
  void restore(Path storeFolder) {
    try {
      indexes.restore(
          storeFolder.resolve(FOLDER), work -> Background.threads("text").newThread(work).start());
    } catch (IOException failure) {
      LOG.info("The saved text indexes were not read: {}", failure.toString());
    }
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
