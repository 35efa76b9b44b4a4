package dev.hindsight.compact.memory;

import dev.hindsight.core.HindsightException;

/** Another node that does some of a build's tasks, on the same parts. For any thread. */
public interface Helper {
  /** How many tasks it takes at once. That is 0 until it is ready, and again once it has failed. */
  int threads();

  /**
   * Has its {@code BuildAssistant} answer a request. It blocks.
   *
   * @throws HindsightException if no answer came, after which it takes no more tasks
   */
  byte[] ask(byte[] request);
}
