/**
 * A gateway's part in learning: it chooses each query's plan, records how it ran, tries other plans
 * in the shadow, and guards the ones that it has learned. {@link dev.hindsight.learning.Learner} is
 * the way in.
 *
 * <p>Queries and trials run in fibers on the event loops, and read only immutable values that are
 * published through a {@code Cell}. One learning thread owns all other state. A query never waits
 * for that thread or for the statistics log. No plan can change an answer, so nothing here needs to
 * be agreed on, and all of it may be lost.
 */
@NullMarked
package dev.hindsight.learning;

import org.jspecify.annotations.NullMarked;
