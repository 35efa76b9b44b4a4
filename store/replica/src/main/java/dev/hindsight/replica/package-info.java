/**
 * One node's replicas of shards: staging, applying, catching up and repair. Start at {@link
 * dev.hindsight.replica.ReplicaServer}.
 *
 * <p>{@code Replica} and {@code ShardCatchUp} are the protocol and do no I/O of their own. They run
 * one task at a time, on whichever thread brought the event. {@code LocalShard} is their disk: a
 * log thread does the syncs, and pooled threads do the rest.
 *
 * <p>Invariants: commits apply in the ledger's order, with no gap. A replica acknowledges and
 * answers only after it has caught up to the start of its incarnation, but hands what it has to
 * peers before that. It serves one history, and answers no other. Unless it is a mirror, it applies
 * a commit, drops a staged batch or deletes a folder only once its store holds the entry that calls
 * for that.
 *
 * <h2>What a replica does when</h2>
 *
 * <ul>
 *   <li>It restarts, or was paused: It replays its log, then fetches the rest from a peer's.
 *   <li>It is behind its peers' 16 MiB of log, or its folder is empty: It copies a peer's data
 *       files, and goes on from there.
 *   <li>A file is damaged or cut short: It stops answering and repairs itself from a peer. Files
 *       are checked at every start, and in turn while it runs.
 *   <li>Its disk is full: It refuses writes and goes on answering, until 16 MiB of its peers'
 *       commits wait for the disk.
 *   <li>Its shard is split: The parent answers for each half until that has opened. A half is
 *       slower until it has rewritten the parent's files.
 *   <li>It is dropped from a shard: It deletes the shard's folder, once its successors have the
 *       data and have fetched its history.
 *   <li>Its store is waived or fenced: It gets no incarnation, and does not open its folder.
 *   <li>It has commits that a forced start left behind: It sets the folder aside, and fills
 *       another.
 * </ul>
 *
 * <p>A query that needs a commit which the replica lacks waits up to 7 s while it is fetched.
 *
 * <p>The package {@code folder} has a shard's files, {@code history} its retained changes and
 * rollback states, and {@code salvage} the operator's tool for a fenced store.
 *
 * <p>{@code RandomFaultsTest} runs the real writer, replica and ledger over simulated disks and
 * messages; {@code -Dseeds=10000} makes it longer.
 */
@NullMarked
package dev.hindsight.replica;

import org.jspecify.annotations.NullMarked;
