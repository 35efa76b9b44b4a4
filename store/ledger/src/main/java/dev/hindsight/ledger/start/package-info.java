/**
 * How a ledger with no running majority finds its log: after a power cut, and just the same after
 * its disks were wiped or put back. Start at {@link dev.hindsight.ledger.start.ColdStart}. The
 * decisions are pure, and are in {@code Candidates} and {@code RecoveryQuorum}.
 */
@NullMarked
package dev.hindsight.ledger.start;

import org.jspecify.annotations.NullMarked;
