/**
 * The writer's side of the commit protocol, and bulk loads. Start at {@link
 * dev.hindsight.writer.Writer}.
 *
 * <p>A small write runs on the event loop that started it. Segments are built on the writer's own
 * threads. A write is reported as not applied only when no copy of it can still commit.
 *
 * <h2>Unstaged writes</h2>
 *
 * <p>A busy process skips the staging of a small unconditional write, if its shards have lately
 * confirmed others. The ledger then keeps the batches. Its leader delivers them ({@link
 * dev.hindsight.writer.LeaderCourier}), or else the writer does. Either way the write is
 * acknowledged only once a majority of each shard has synced its commit.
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
