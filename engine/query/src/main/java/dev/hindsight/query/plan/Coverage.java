package dev.hindsight.query.plan;

import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/**
 * What a serving copy is known to hold in full at one version. Immutable, and the same object for
 * as long as it says the same.
 */
public interface Coverage {
  Coverage NONE = _ -> 0;
  Coverage ALL = _ -> -1L;

  /**
   * The mask of the stores whose every quad with a predicate it holds.
   *
   * @param predicate null for every predicate at once
   */
  long stores(@Nullable Term predicate);
}
