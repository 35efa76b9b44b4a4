/**
 * Chooses faults from a seed and injects them, on one thread.
 *
 * <p>Invariant: the nodes that have lost data and not yet caught up are a minority of each shard
 * and of the ledger.
 */
@NullMarked
package dev.hindsight.faults.inject;

import org.jspecify.annotations.NullMarked;
