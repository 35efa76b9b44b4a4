/**
 * The change stream. Start at {@link dev.hindsight.gateway.changes.ChangeStream}.
 *
 * <p>Each replica keeps its shard's commits, and the ledger their times, homes and keys. A request
 * merges those by version, on its own fiber, and holds one page of each at a time. The latest small
 * writes come from the gateway's own memory.
 *
 * <p>Nothing is skipped: each commit names the one before it in its shard, and the request's
 * catalog names the last.
 */
@NullMarked
package dev.hindsight.gateway.changes;

import org.jspecify.annotations.NullMarked;
