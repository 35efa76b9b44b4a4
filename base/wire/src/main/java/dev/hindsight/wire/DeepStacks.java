package dev.hindsight.wire;

import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;

/**
 * A {@link Fiber} that waits has its stack copied into one object, and G1 allows that only half a
 * region. So work that recurses thousands deep cuts its stack into pieces.
 */
public final class DeepStacks {
  /** So many steps of a few frames each fit in the smallest region. */
  public static final int STEPS_PER_PIECE = 256;

  private static final ContinuationScope SCOPE = new ContinuationScope("piece");

  private DeepStacks() {}

  /** Runs the work in the same fiber, with its frames in a piece of their own. */
  public static void inNewPiece(Runnable work) {
    new Continuation(SCOPE, work).run();
  }
}
