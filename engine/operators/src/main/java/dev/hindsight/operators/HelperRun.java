package dev.hindsight.operators;

import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;

/** Does parts of another run's {@link Split}, on another core. It never spills. */
final class HelperRun extends ShardRun implements AutoCloseable {
  /** It may hold this share of what the whole run may. */
  private static final int HELPERS_PER_LIMIT = 8;

  private final ShardRun main;

  HelperRun(ShardRun main, ShardView view) {
    super(main, view, main.memoryLimitBytes() / HELPERS_PER_LIMIT);
    this.main = main;
  }

  /** Whether another part might take it past its limit. */
  boolean isFull() {
    return bytesHeld() > memoryLimitBytes() / 2;
  }

  /** The main run's id for one of its own. Only the ids of terms that the view lacks differ. */
  int inMain(int id) {
    return id >= 0 ? id : main.intern(term(id));
  }

  @Override
  protected void breathe() {
    deadline().check();
    Fiber.maybeYield();
  }

  @Override
  protected Deadline deadline() {
    return main.deadline();
  }

  @Override
  protected Path scratch() {
    throw shortage();
  }

  @Override
  public void close() {
    releaseMemory();
    releaseStrangers();
    view().close();
  }
}
