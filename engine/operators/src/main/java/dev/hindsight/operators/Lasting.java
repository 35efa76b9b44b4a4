package dev.hindsight.operators;

/**
 * A run's {@linkplain Run#local local} that could not be worked out again with the same result, and
 * so stays when the run forgets its terms.
 */
public interface Lasting {
  /** Writes out as terms the ids that it holds, which are about to lose their meaning. */
  void giveUpIds();

  /** The memory that it still holds after that. */
  long bytes();
}
