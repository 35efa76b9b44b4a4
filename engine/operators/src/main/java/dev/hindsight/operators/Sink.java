package dev.hindsight.operators;

import org.jspecify.annotations.Nullable;

/** Takes batches, none of them empty. */
public interface Sink {
  /** Returns false once it wants no more. */
  boolean accept(Batch batch);

  /**
   * Names where the rows go, or is null. If an operator is given sinks with equal destinations,
   * then a row that it gives to the second does no more than repeat one that it gave to the first.
   */
  default @Nullable Object destination() {
    return null;
  }
}
