package dev.hindsight.operators;

/** Takes batches, none of them empty. */
public interface Sink {
  /** Returns false once it wants no more. */
  boolean accept(Batch batch);
}
