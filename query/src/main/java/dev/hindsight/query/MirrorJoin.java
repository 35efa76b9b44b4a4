package dev.hindsight.query;

import dev.hindsight.engine.Batch;
import dev.hindsight.engine.Operator;
import dev.hindsight.engine.Operators;
import dev.hindsight.engine.Run;
import dev.hindsight.engine.Sink;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.plan.Work;

/**
 * Joins two stores in one request to a node that holds both, while that has lately been the cheaper
 * way. The two ways give the same rows, and the first passes on none unless it has them all, so a
 * mirror that is behind, gone or slow costs one request.
 */
final class MirrorJoin implements Operator {
  private static final long FAILED_REST_NANOS = 1_000_000_000L;
  private static final long COSTLY_REST_NANOS = 10_000_000_000L;
  private static final double SAVED_MICROS = Work.REQUEST_MICROS + Work.ROUND_MICROS / 2;
  private static final double NEWEST_WEIGHT = 1 / 16.0;

  /** The joint request gave no whole answer. */
  static final class Declined extends RuntimeException {
    private final boolean isLong;

    Declined(boolean isLong) {
      super(null, null, false, false);
      this.isLong = isLong;
    }
  }

  private final RemoteOperator together;
  private final Operator apart;
  private final Leaves.Joint joint;

  // Event loops race on these, which at worst loses an observation.
  private volatile long restsUntilNanos = System.nanoTime();
  private volatile long failedUntilNanos = restsUntilNanos;
  private volatile double repeatedMicros;

  MirrorJoin(RemoteOperator together, Leaves.Joint joint) {
    this.together = together;
    this.joint = joint;
    apart = Operators.compile(joint.apart());
  }

  @Override
  public void prefetch(Run run, Batch input) {
    (isWorthIt(run) ? together : apart).prefetch(run, input);
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (!isWorthIt(run)) {
      return apart.run(run, input, sink);
    }
    long before = growth(run);
    try {
      boolean wanted = together.run(run, input, sink);
      noteRepeats(Math.max(0, growth(run) - before));
      return wanted;
    } catch (Declined declined) {
      together.discard(run);
      if (declined.isLong) {
        rest();
      } else {
        failedUntilNanos = System.nanoTime() + FAILED_REST_NANOS;
        ((QueryRun) run).detoured();
      }
      return apart.run(run, input, sink);
    }
  }

  /** A result that is to be kept must know what it read, which the second shard does not report. */
  private boolean isWorthIt(Run run) {
    QueryRun query = (QueryRun) run;
    long now = System.nanoTime();
    if (query.footprint() != null || now - restsUntilNanos < 0) {
      return false;
    }
    if (now - failedUntilNanos < 0) {
      query.detoured();
      return false;
    }
    return true;
  }

  private long growth(Run run) {
    return run.rowsOut()[joint.lastItem()] - run.rowsIn()[joint.secondItem()];
  }

  /** Each row that the join adds repeats the first store's values, which else would travel once. */
  private void noteRepeats(long rows) {
    double micros = rows * together.width() * Work.CELL_MICROS;
    double mean = repeatedMicros + NEWEST_WEIGHT * (micros - repeatedMicros);
    repeatedMicros = mean > SAVED_MICROS ? 0 : mean;
    if (mean > SAVED_MICROS) {
      rest();
    }
  }

  private void rest() {
    restsUntilNanos = System.nanoTime() + COSTLY_REST_NANOS;
  }
}
