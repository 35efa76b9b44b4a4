/**
 * A member's {@link dev.hindsight.ledger.member.Consensus} on Ratis, with a Raft group for each
 * era. Start at {@link dev.hindsight.ledger.raft.LedgerServer}. Ratis' messages travel over the
 * node's network, through a gate that keeps a suspect member from voting or acknowledging.
 *
 * <h2>The leader</h2>
 *
 * <ul>
 *   <li>The leader is dead, paused, cut off, or cannot write its log: The others elect a new one in
 *       about a second.
 *   <li>Its disk or network is slow, by 150 ms or more: It hands over to a quicker member, and logs
 *       a warning.
 *   <li>It dies while all disks are slow: Another is elected after a few syncs; see {@link
 *       dev.hindsight.ledger.raft.SlowElection}.
 *   <li>Part of its log or its snapshot is damaged: A follower gets a new snapshot instead.
 *   <li>A node reaches only its followers: They pass that node's commands on.
 *   <li>All members are slow, or the leader is short of CPU: It stays, and writes wait.
 *   <li>Another member's disk stalls: That member goes on answering readers, and shows as {@code
 *       falling behind}.
 * </ul>
 *
 * <h2>Starts</h2>
 *
 * <ul>
 *   <li>A majority without it is running: It catches up, from an empty or old folder too. A corrupt
 *       one is kept in {@code damaged/} until then.
 *   <li>No majority is running: A cold start reads its files, and gives it the first log of a new
 *       era.
 *   <li>Its disk is full or failing: It stops voting and acknowledging, goes on answering readers,
 *       and returns once a sync succeeds.
 *   <li>It was paused, for however long: It goes on. No vote or append depends on a clock.
 * </ul>
 *
 * <h2>On disk</h2>
 *
 * <p>{@code raft-N/} holds Ratis' checksummed log and the last two snapshots; the number is the
 * format. A snapshot is taken every 45,000 log entries and at a clean stop, names its format and
 * ends in a CRC-32C. A member leaves a folder of a newer format untouched. The log's folder is
 * synced before an entry in a new file counts.
 */
@NullMarked
package dev.hindsight.ledger.raft;

import org.jspecify.annotations.NullMarked;
