/**
 * The ledger's state machine, and the bytes of its commands. It is pure, and has one owner: Ratis'
 * applying thread. Its tables and rules are public only so that server/upgrade can replay old
 * ledgers.
 *
 * <h2>A commit record is refused when</h2>
 *
 * <ul>
 *   <li>The replicas that staged it are no longer a majority of a shard's voters, or the shard has
 *       changed: The gateway stages it again.
 *   <li>A {@code DELETE/INSERT ... WHERE} read something that has changed: The update runs again.
 *   <li>One of its graphs has another home: The write fails, or is routed again.
 *   <li>It was aborted, or is too old: The write fails.
 * </ul>
 *
 * <p>A record that is sent twice gets its first version. A gateway that loses the answer aborts the
 * write, which tells it for certain whether it committed. Records are repeated only to a new
 * leader, so a slow ledger gets no extra work.
 *
 * <p>An update's reads are checked by graph, predicate, subject and object against the last 100,000
 * or so keys written. An older read is checked by predicate alone, and so is a write of over 1,024
 * quads. Clearing a graph conflicts with every read that may have found something in it.
 *
 * <p>A record holds at most 15 MiB, so a load with many new names declares them beforehand. There
 * are at most 1,024 settings, each of 16,384 characters.
 */
@NullMarked
package dev.hindsight.ledger.state;

import org.jspecify.annotations.NullMarked;
