package dev.hindsight.query;

import dev.hindsight.core.HindsightException;

/** Holds a query back from a store that is overloaded while others are not. */
public interface Congestion {
  Congestion IGNORED =
      new Congestion() {
        @Override
        public boolean awaitTurn(String store) {
          return false;
        }

        @Override
        public boolean mayRefuse() {
          return false;
        }
      };

  /**
   * Returns, once the query may ask the store, whether it had to wait.
   *
   * @throws HindsightException {@code OVERLOADED} if too many are waiting already
   */
  boolean awaitTurn(String store);

  /** Whether the query is still young enough to be refused. After that it is carried through. */
  boolean mayRefuse();
}
