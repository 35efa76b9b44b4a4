package dev.hindsight.gateway.admission;

import java.util.ArrayDeque;

/** How long the last few requests of a lane ran, or computed, for. */
final class RecentRuns {
  private static final int KEPT = 5;

  private final ArrayDeque<Long> nanos = new ArrayDeque<>();

  void add(long runNanos) {
    if (nanos.size() == KEPT) {
      nanos.remove();
    }
    nanos.add(runNanos);
  }

  /** Zero before the first has ended. */
  long medianNanos() {
    return nanos.stream().sorted().skip(nanos.size() / 2).findFirst().orElse(0L);
  }
}
