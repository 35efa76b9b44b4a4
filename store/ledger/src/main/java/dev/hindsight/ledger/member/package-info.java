/**
 * One member of the ledger, apart from Raft itself. Start at {@link
 * dev.hindsight.ledger.member.Member}. It has no thread, clock or disk of its own, so a simulation
 * can drive it. All but the answers to readers runs on the one thread of its {@code Setup}.
 *
 * <p>Stores keep the ledger's log. An entry is executed only once half of the stores hold it, and a
 * cold start hears more than half. So what anybody has seen outlives every disk of the ledger.
 *
 * <h2>Starts</h2>
 *
 * <ul>
 *   <li>A majority without it is running: It enrols with them, which shuts out any earlier process
 *       of its name. Then it joins their era and catches up, from any folder.
 *   <li>No majority is running: Once all of three members answer, or four of five, one of them runs
 *       a {@link dev.hindsight.ledger.start.ColdStart}, and they found a new era.
 *   <li>Its disk is full or failing: It stops voting, goes on answering readers, and starts again
 *       once a sync succeeds.
 *   <li>It was paused, for however long: It goes on. On several machines it answers readers only
 *       while it has a {@link dev.hindsight.ledger.member.ReadLease}, which assumes that clocks run
 *       at about the same rate.
 * </ul>
 */
@NullMarked
package dev.hindsight.ledger.member;

import org.jspecify.annotations.NullMarked;
