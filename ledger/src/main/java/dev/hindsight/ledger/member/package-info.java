/**
 * One member of the Raft group. Start at {@link dev.hindsight.ledger.member.LedgerServer}. Ratis'
 * messages travel over the node's network, through a gate that keeps a suspect member from voting
 * or acknowledging.
 */
@NullMarked
package dev.hindsight.ledger.member;

import org.jspecify.annotations.NullMarked;
