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
 * <h2>A shard's folder</h2>
 *
 * <ul>
 *   <li>{@code data-N/}: The stored data. The highest number counts.
 *   <li>{@code log/NUMBER.log}: Staged batches and recent commits, as records of a length, a
 *       CRC-32C and a payload.
 *   <li>{@code kept/FROM-TO/}: Links to the data as it was before a bulk write. {@code readings/}
 *       has those that a rollback is reading.
 *   <li>{@code changes-HISTORY/}: The commits of the last days; see {@code ChangeLog}. Its file
 *       {@code lenders} names the folders from which history has yet to come.
 *   <li>{@code loads/ID/NUMBER}: Segments of running and recent loads.
 *   <li>{@code incoming/}: Files that are being copied from a peer.
 *   <li>{@code provenance}: The shard and the history that it is of.
 *   <li>{@code first-era}: The identity of its cluster, also in {@code data-N/} and {@code log/}.
 *       Folders of another go to {@code ../foreign/}.
 *   <li>{@code ../aside/}: Folders that were set aside. Only an operator deletes them.
 * </ul>
 *
 * <p>{@code RandomFaultsTest} runs the real writer, replica and ledger over simulated disks and
 * messages; {@code -Dseeds=10000} makes it longer.
 */
@NullMarked
package dev.hindsight.replica;

import org.jspecify.annotations.NullMarked;
