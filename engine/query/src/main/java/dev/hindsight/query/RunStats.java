package dev.hindsight.query;

import dev.hindsight.query.plan.Work;

/**
 * How a run went.
 *
 * @param rowsIn by {@link Step#item}. Inside a store, rows are counted once for each distinct key,
 *     so only the ratio of out to in compares across steps.
 * @param stores the mask of stores contacted
 * @param finished false if the run blew its budget. The sink has then been reset, and the counts
 *     are lower bounds.
 * @param disturbed whether a replica stalled or failed, so that its latency says little
 * @param detoured whether that added to its work too, as when a copy had to start afresh
 */
public record RunStats(
    long[] rowsIn,
    long[] rowsOut,
    Work work,
    long stores,
    long resultRows,
    boolean finished,
    boolean disturbed,
    boolean detoured) {

  public RunStats withWork(Work other) {
    return new RunStats(rowsIn, rowsOut, other, stores, resultRows, finished, disturbed, detoured);
  }

  public RunStats withoutCounts() {
    long[] none = new long[rowsIn.length];
    return new RunStats(none, none, work, stores, resultRows, finished, disturbed, detoured);
  }
}
