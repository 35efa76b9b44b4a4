package dev.hindsight.engine;

/** Takes batches, none of them empty. */
public interface Sink {
  /** Returns false once it wants no more. */
  boolean accept(Batch batch);
}
