/**
 * What a replica keeps of its shard's past: the commits of the last days, for the change stream and
 * for backups, and the states before its last bulk writes, for rollbacks. Start at {@link
 * dev.hindsight.replica.history.RetainedHistory}.
 *
 * <p>None of it can be computed again. So a new replica fetches it from its peers, and a replica
 * that leaves a shard keeps its folder until its successors have done so.
 */
@NullMarked
package dev.hindsight.replica.history;

import org.jspecify.annotations.NullMarked;
