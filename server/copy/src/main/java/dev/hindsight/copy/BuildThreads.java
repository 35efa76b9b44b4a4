package dev.hindsight.copy;

import dev.hindsight.compact.memory.Helper;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Background;
import java.util.List;

/** How many threads a build or a load's merge gets on this machine. */
final class BuildThreads {
  /** Besides those that keep the cores busy, since a thread waits for what it reads. */
  private static final int WAITING_THREADS = 2;

  /**
   * A copy is what ends an overload, so a build that is crowded out may take so many times its
   * threads.
   */
  private static final int MOST_REINFORCEMENT = 4;

  /** Work beside a copy in service leaves most of the cores to queries. */
  private static final int CORES_PER_BACKGROUND_THREAD = 3;

  /** Four times what one takes. */
  private static final long HEAP_BYTES_PER_THREAD = 80 << 20;

  private BuildThreads() {}

  /** For work beside a copy in service. */
  static int inBackground() {
    return affordable(1 + cores() / CORES_PER_BACKGROUND_THREAD);
  }

  /** For another gateway's build. One more covers the time that a result travels. */
  static int ofHelper() {
    return affordable(cores() + 1);
  }

  /** The most that a build has at work, unless it is crowded out. */
  static int ofBuild() {
    return affordable(cores() + WAITING_THREADS);
  }

  /**
   * A build that nothing waits for has a few threads like any other, so that it ends however busy
   * the machine is. The rest take only what queries leave.
   */
  static Workers workers(boolean urgent, List<Helper> helpers, Runnable checkCancelled) {
    int all = ofBuild();
    return urgent
        ? new Workers(all, affordable(MOST_REINFORCEMENT * all) - all, 0, helpers, checkCancelled)
        : new Workers(
            inBackground(),
            0,
            Background.canLower() ? affordable(cores()) - inBackground() : 0,
            helpers,
            checkCancelled);
  }

  private static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  private static int affordable(int threadCount) {
    return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, threadCount);
  }
}
