package dev.hindsight.query;

import dev.hindsight.core.Quad;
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

  /**
   * Hears of each pattern that the answer depends on, in whatever store. Null is any term. Repeats
   * are possible.
   */
  void read(@Nullable Term subject, @Nullable Term predicate, @Nullable Term object);
}
