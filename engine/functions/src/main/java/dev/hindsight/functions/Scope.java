package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.function.Supplier;

/** What expressions need from the run that evaluates them. */
public interface Scope {
  Terms terms();

  Term parameter(int index);

  /** The value of NOW(), which is the same on every node of one query. */
  long nowMillis();

  /** Throws if the run must stop. Long loops, such as a regular expression's, call it. */
  void checkpoint();

  /** Whether expressions may keep what they work out from an id, as a {@link #local}. */
  default boolean cachesValues() {
    return false;
  }

  /** Fails the run if it could not hold this much more. */
  default void checkRoomFor(long bytes) {}

  /** Hears that a function is to read or build a long text. It may fail the run. */
  default void worksOn(long textBytes) {}

  /**
   * The run's own object for a key, made on first use: scratch space and parsed parameters. Keys
   * are compared by identity. It is called for every row, and the supplier never calls it again.
   */
  <T> T local(Object key, Supplier<T> initial);
}
