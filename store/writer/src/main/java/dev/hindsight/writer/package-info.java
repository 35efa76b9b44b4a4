/**
 * The writer's side of the commit protocol, and bulk loads. Start at {@link
 * dev.hindsight.writer.Writer}.
 *
 * <p>A small write runs on the event loop that started it. Segments are built on the writer's own
 * threads. A write is reported as not applied only when no copy of it can still commit.
 *
 * <h2>Small writes</h2>
 *
 * <p>A write whose batches fit in its record travels in the ledger's log, and the leader delivers
 * it to the replicas. Any other, and any to a store that may not be copied, is first staged at its
 * shards' voters. Either way it is acknowledged only once each of its stores holds the log's entry,
 * and a majority of each shard has it on disk.
 *
 * <h2>Loads</h2>
 *
 * <p>A write of over 10,000 quads or 2 MiB of terms travels as segment files, like a bulk load.
 * Voters prepare these before the commit, for up to half an hour, so no query waits while a load is
 * applied. Replicas may restart during a load. If its gateway dies, they delete its files after two
 * minutes.
 */
@NullMarked
package dev.hindsight.writer;

import org.jspecify.annotations.NullMarked;
