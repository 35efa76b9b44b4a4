/**
 * The order of commits: a state machine, the members that replicate it, and their client.
 *
 * <ul>
 *   <li>{@link dev.hindsight.ledger.LedgerState} is pure and has one owner, Ratis' applying thread.
 *   <li>{@link dev.hindsight.ledger.LedgerServer} runs a member. Ratis' messages travel over the
 *       node's network, through a gate that keeps a suspect member from voting or acknowledging.
 *   <li>{@link dev.hindsight.ledger.LedgerClient} loads no Ratis class. It runs on its callers'
 *       loops.
 * </ul>
 *
 * <p>No version is acknowledged or returned to a reader until a majority of members know of it, and
 * a member answers readers only once it has applied an entry written after its start. So the
 * highest version among any majority is fresh, with or without a leader.
 */
@NullMarked
package dev.hindsight.ledger;

import org.jspecify.annotations.NullMarked;
