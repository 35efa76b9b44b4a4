package dev.hindsight.learning;

import dev.hindsight.learning.history.Sample;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Choices;
import org.jspecify.annotations.Nullable;

/**
 * A sample, with what the learning thread needs beside it.
 *
 * @param query one of the queries that ran
 * @param micros the work that this one query took, in all its attempts
 * @param detoured whether a stall added to that
 * @param covered how many of the runs their forecast's interval held
 * @param rescue the plan that finished a run which its first plan did not
 */
record Observation(
    KnownClass knownClass,
    Selection selection,
    Sample sample,
    Query query,
    double micros,
    boolean detoured,
    long covered,
    @Nullable Choices rescue,
    End end) {
  /** What became of the query. */
  enum End {
    ANSWERED,
    /** This attempt gave way to another, or to an error that says nothing of its cost. */
    FAILED,
    /** Its own work kept it past its deadline, so it would have needed more than {@code micros}. */
    TOO_SLOW,
    /** Its user cancelled it, or something other than its work kept it past its deadline. */
    ABANDONED
  }

  /** The time that its user waited for the answer, or 0 if that is not known. */
  long nanos() {
    var latency = sample.runs().logLatency();
    return latency.weight() == 1 ? Math.round(Math.exp(latency.mean())) : 0;
  }
}
