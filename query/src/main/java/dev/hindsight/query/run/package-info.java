/**
 * Runs a plan on one snapshot, and fetches from the stores what the serving copy lacks.
 *
 * <p>A query runs as one fiber on one event loop. It sends fragments to replicas and joins their
 * rows. Whatever plan runs, and whichever replica answers, the result is the same: a store is left
 * out only on proof, a triple held twice counts once, and a store that cannot be reached fails the
 * query.
 */
@NullMarked
package dev.hindsight.query.run;

import org.jspecify.annotations.NullMarked;
