/**
 * Decides which requests run now, which wait and which are refused.
 *
 * <p>Each resource has a fair queue, in which clients take turns: an event loop's is its {@code
 * RunQueue}, and any other's is its {@code Permits}. A request, as a {@code Job}, holds a permit
 * only while it uses the resource. Each wait is put as a {@code Forecast}, which the {@code
 * AdmissionPolicy} judges by the limits in {@code Thresholds}.
 *
 * <p>What a light request touches belongs to its own loop ({@code LoopResources}): the loop itself,
 * each store, commits, and room for heavy queries. Parsers, loads, rival updates and the turn at
 * scarce memory belong to the whole gateway ({@code Admission}).
 *
 * <p>Three estimates tell a gate of trouble that no queue here shows: {@code SnapshotDelay} a
 * ledger that is behind, {@code CommitLags} a store that is, and {@code WriteGate} updates that
 * will lose to their rivals.
 */
@NullMarked
package dev.hindsight.gateway.admission;

import org.jspecify.annotations.NullMarked;
