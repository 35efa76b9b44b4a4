package dev.hindsight.query;

import dev.hindsight.core.HindsightException;

/** Holds a query back from a store that is overloaded while others are not. */
@FunctionalInterface
public interface Congestion {
  Congestion IGNORED = _ -> false;

  /**
   * Returns, once the query may ask the store, whether it had to wait.
   *
   * @throws HindsightException {@code OVERLOADED} if too many are waiting already
   */
  boolean awaitTurn(String store);
}
