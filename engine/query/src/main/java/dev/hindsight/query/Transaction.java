package dev.hindsight.query;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** An update in progress: what its earlier operations changed, and what it has read. */
public interface Transaction {
  /** Whether earlier operations changed anything. */
  boolean hasChanges();

  /** Whether a stored quad has been deleted, or its graph cleared. */
  boolean hides(Quad quad);

  /** The quads inserted and not deleted since. */
  Collection<Quad> inserted();

  /** Those of them that may match a pattern in which null is any term. */
  Collection<Quad> inserted(
      @Nullable Term subject, @Nullable Term predicate, @Nullable Term object);

  /** Those of them in one graph. */
  Collection<Quad> insertedIn(Term graph);

  /** Hears that the answer depends on which graphs there are. */
  void readGraphNames();

  /**
   * Hears of each pattern that the answer depends on, in whatever store. Repeats are possible.
   *
   * @param stores the mask of the stores that may have a match now
   */
  void read(Region pattern, long stores);

  /** The same for a pattern in one graph, or in any for null. */
  default void read(Region pattern, @Nullable Term graph, Catalog catalog, long stores) {
    read(pattern.in(graph), stores);
    if (graph != null) {
      read(ReadSet.ofGraphIn(catalog.home(graph)), 0);
    }
  }
}
