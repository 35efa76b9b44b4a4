package dev.hindsight.operators;

/** A running form of a {@link Plan}. */
public interface Operator {
  /**
   * Pushes every solution that extends a row of the input. Returns false if the sink stopped it.
   */
  boolean run(Run run, Batch input, Sink sink);

  /**
   * Says that rows like these will come, so that requests for them can leave now, together with
   * others. It never changes a result.
   */
  default void prefetch(Run run, Batch input) {}
}
