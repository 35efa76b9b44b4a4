package dev.hindsight.query;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import java.util.function.Supplier;

/**
 * Holds a query back from a store that is overloaded while others are not, and from memory that
 * others hold.
 */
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

  /**
   * Hears that the query is at work, and for how long replicas have computed for it since it last
   * said. Returns, once it may go on, whether it was held back.
   *
   * @throws HindsightException {@code OVERLOADED} if it has proved heavy, and too many such wait
   */
  default boolean worked(long remoteNanos) {
    return false;
  }

  /**
   * Runs a wait for a server outside the cluster.
   *
   * @throws HindsightException {@code OVERLOADED} if too many wait for it already
   */
  default <T> T awaitServer(String address, Supplier<T> wait) {
    return wait.get();
  }

  /** The account of the query's request, if it has one of its own. */
  default MemoryAccount memory(MemoryAccount otherwise) {
    return otherwise;
  }
}
