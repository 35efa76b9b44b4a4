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
 * @param abandoned whether the query was cancelled or ran past its deadline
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
    boolean abandoned) {}
