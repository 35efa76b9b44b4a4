/**
 * Kept aggregates: answers the heavy subqueries that recur from memory, exactly at each query's
 * version.
 *
 * <p>{@link dev.hindsight.views.Views} notices a heavy shape and finds its {@code Subquery}s. A
 * {@code Definition} says how one is kept: constants that vary become the key of a {@code
 * Partition} ({@code Lifting}), or are tested as it is read ({@code Residual}). A {@code View} has
 * a partition filled when it is first asked for ({@code Fills}). To reach another version its
 * {@code ViewMaintenance} takes the triples that changed ({@code RecentChanges}), finds the values
 * of one variable that they bear on ({@code Anchor}), runs the subquery for those at both versions,
 * and applies the difference.
 *
 * <p>All partitions of a view are exact at one version. Only the holder of the view's turn reads or
 * changes them, and any thread may drop one. Nothing here is needed for a right answer: whatever
 * fails is dropped, and the query runs as if there were no views.
 */
@NullMarked
package dev.hindsight.views;

import org.jspecify.annotations.NullMarked;
