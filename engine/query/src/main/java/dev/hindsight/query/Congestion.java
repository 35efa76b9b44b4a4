package dev.hindsight.query;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Refusal;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What a running query asks of admission, and tells it. */
public interface Congestion {
  Congestion IGNORED = () -> false;

  /** Whether the query is still young enough to be refused just for a long queue. */
  boolean mayRefuse();

  /**
   * Returns, once the query may send a store a request, whether it had to wait. Each call is
   * followed by one of {@link #heardFrom}.
   *
   * @param explain gives the failure for a {@link Refusal}, since a lost store has a queue too
   */
  default boolean asks(
      String store, Runnable beforeWaiting, UnaryOperator<HindsightException> explain) {
    return false;
  }

  /** Hears that a request has had its first reply, or is no longer wanted. */
  default void heardFrom(String store) {}

  /**
   * Hears that the query is at work, and for how long replicas have computed for it since it last
   * said. Returns, once it may go on, whether it was held back.
   *
   * @throws Refusal if it has proved heavy, and too many such wait
   */
  default boolean worked(long remoteNanos) {
    return false;
  }

  /**
   * Hears that the query is about to wait for slow work, which it may then have to do itself.
   *
   * @throws Refusal if such work is late already
   */
  default void followsSlowWork() {}

  /** Runs a wait that other requests cause, and counts it toward admission. */
  default <T> T waitForOthers(Supplier<T> wait) {
    return wait.get();
  }

  default void waitForOthers(Runnable wait) {
    var _ =
        waitForOthers(
            () -> {
              wait.run();
              return true;
            });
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
