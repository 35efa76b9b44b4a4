/**
 * One node's copies of shards: staging, applying, catching up and repair. Start at {@link
 * dev.hindsight.replica.ReplicaServer}.
 *
 * <p>{@code Replica} and {@code CatchUp} are the protocol and do no I/O of their own. They run one
 * task at a time, on whichever thread brought the event. {@code LocalShard} is their disk: a log
 * thread does the syncs, and pooled threads do the rest.
 *
 * <p>Invariants: commits apply in the ledger's order, with no gap. A replica acknowledges and
 * answers only after it has caught up to the start of its incarnation, but hands what it has to
 * peers at all times. A staged batch is dropped only when it has been applied or can never commit.
 */
@NullMarked
package dev.hindsight.replica;

import org.jspecify.annotations.NullMarked;
