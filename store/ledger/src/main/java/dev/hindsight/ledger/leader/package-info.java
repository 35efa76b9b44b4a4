/**
 * A write's way through the ledger. Start at {@link dev.hindsight.ledger.leader.Leader}. All but
 * the {@code LogStateMachine} runs on the member's thread.
 *
 * <pre>
 * Presence     are the nodes up that it needs?
 * Proposer     Raft commits it, in one entry with all that wait
 * Shipping     keepers sync the entry; half of the stores hold it
 * Proposer     Raft commits a mark, in the next entry
 * Machine      every member executes it
 * Announcer    a majority of members knows its version
 * Deliveries   its replicas get it; a majority of each shard has it on disk
 * </pre>
 */
@NullMarked
package dev.hindsight.ledger.leader;

import org.jspecify.annotations.NullMarked;
