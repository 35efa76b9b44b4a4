package dev.hindsight.query.run;

import dev.hindsight.query.plan.Work;
import dev.hindsight.wire.Computation;

/**
 * Whether a plan's runs are worth placing as a {@link Computation}: they use no connection, and
 * have lately been long. All runs share it, and a lost update does no harm.
 */
final class LocalWork {
  /** In {@link Work#micros}. That is about 2 ms, beside which the hand-overs cost little. */
  private static final double LONG_MICROS = 6_000;

  /** So many short runs in a row must follow a long one before the plan counts as short again. */
  private static final int REMEMBERED_RUNS = 4;

  private final boolean isLocal;
  private int runsLeft;

  LocalWork(boolean isLocal, double predictedMicros) {
    this.isLocal = isLocal;
    runsLeft = isLocal && predictedMicros > LONG_MICROS ? REMEMBERED_RUNS : 0;
  }

  boolean isLong() {
    return runsLeft > 0;
  }

  /** The usual run of a short plan writes nothing that threads share. */
  void ran(QueryRun run) {
    if (isLocal && run.work().micros() > LONG_MICROS) {
      runsLeft = REMEMBERED_RUNS;
    } else if (runsLeft > 0) {
      runsLeft--;
    }
  }
}
