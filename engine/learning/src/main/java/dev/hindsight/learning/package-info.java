/**
 * A gateway's part in learning: it chooses each query's plan, records how it ran, tries other plans
 * in the shadow, and guards the ones that it has learned. {@link dev.hindsight.learning.Learner} is
 * the way in.
 *
 * <p>Queries and trials run in fibers on the event loops, and read only immutable values that are
 * published through a {@code KnownClass}. One learning thread owns all other state. A query never
 * waits for that thread or for the statistics log. No plan can change an answer, so nothing here
 * needs to be agreed on, and all of it may be lost.
 *
 * <h2>How a plan is chosen</h2>
 *
 * <p>A shape's queries fall into classes by how many triples their constants have, and each class
 * has its own plan. In {@code shapes show}, class {@code 0.3} is an ordinary first constant and a
 * second with about 8³ triples. Queries that run wholly on a serving copy are learned apart from
 * those that ask the stores.
 *
 * <ul>
 *   <li>Every run is recorded: the rows of each step, its work and its latency. These samples go to
 *       the planners, and no query waits for that.
 *   <li>A predictor learns, across shapes, how far off the catalog's estimates are. A new shape
 *       starts on the plan that it suggests, if that promises under half the baseline's work.
 *   <li>Trials replay recent queries on a promising plan, which is adopted if it clearly takes less
 *       work. Unless it saves much, it must also be quicker than the baseline. Gateways share the
 *       search, and searches that find nothing cost 2 to 8% of the queries' work at most, and more
 *       for heavy ones that are believed to lose time. A query that was cancelled or has {@code
 *       SERVICE} is never replayed.
 *   <li>A run that takes six times its predicted work, and is not short, is planned again from what
 *       it has seen, unless its answer has begun or its shape's restarts have been losing.
 *   <li>After a bulk load, plans are costed again on the new counts.
 *   <li>The guard times each learned plan against the baseline about every 20 s, on recent queries.
 *       A plan whose median latency is over 10% worse in two tests is revoked. One that cannot be
 *       checked lapses after 38 s, so a learned plan is said to hold a lease. A run that meets a
 *       stalled replica cannot revoke a plan.
 * </ul>
 */
@NullMarked
package dev.hindsight.learning;

import org.jspecify.annotations.NullMarked;
