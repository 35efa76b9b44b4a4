/**
 * One shard on disk: segments, the delta and merges.
 *
 * <p>A shard is a stack of layers: segments, then deltas in memory. The newest layer that mentions
 * a quad, or clears its graph, decides whether the shard holds it. So a write never reads, and any
 * layer may repeat what lies below it.
 *
 * <p>One thread applies changes. Readers take no lock. Flushes and merges run on a shared pool of
 * background threads, and never change what a version holds. Files are written once, and count only
 * when the manifest names them.
 *
 * <p>Joins mostly read lists: one predicate with one subject or object. {@code ListCursor} looks
 * many up together in the bottom segment, and asks a newer layer only if its {@code KeyMarks} have
 * the list. {@code StackCursor} reads every other pattern.
 *
 * <h2>Files</h2>
 *
 * <ul>
 *   <li>{@code manifest}: The durable version, and each segment's name and checksum. Replaced by an
 *       atomic rename.
 *   <li>{@code UUID.segment}: A dictionary and the quads in both directions. Written once. Removed
 *       at start-up unless the manifest names it.
 *   <li>{@code checkpoint-NAME/}: Hard links to the segments that a peer is copying. Removed at
 *       start-up.
 *   <li>{@code past/}: The segments and deltas that only earlier versions have. Removed at
 *       start-up.
 *   <li>{@code ../kept/FROM-TO/}: A manifest and hard links: the shard as it was at those versions,
 *       for a rollback.
 * </ul>
 *
 * <p>Every file is a 4-byte marker ({@code HSEG}, {@code HMAN} or {@code HDEL}), the format
 * version, the body, and a CRC-32C of all that, little-endian. A wrong checksum or a missing file
 * is {@code CORRUPT}. A sound file in a later format is {@code TOO_NEW}, and the message names both
 * formats.
 *
 * <p>Every byte that a query reads has been checked since it left the disk, at any size of data.
 * Nothing is mapped.
 *
 * <ul>
 *   <li>While segments fit in three quarters of the budget, or half of the machine's memory and at
 *       least 3 GiB stay available, they are read from a private copy, checked when it is made.
 *   <li>The rest are read from a cache of 4 KiB pages, reused oldest first. A page's checksum is
 *       taken when its file is opened, and checked each time that it is read again. Damage fails
 *       the read, which another replica then answers.
 * </ul>
 *
 * <p>Copies and pages lie outside the heap. Their budget is half as much as the heap limit. On top
 * come a merge's inputs, for a minute after it, copies in spare memory, and the tables that link
 * and merge. Where all copies and tables would pass one and a half budgets, a segment over 4 MiB is
 * copied only into spare memory, and the cache shrinks to a quarter of the budget. Spare memory is
 * used only on Linux, not in a container with a memory limit or a process that may hold a serving
 * copy, and not for a load's segments until they are merged. The JVM option {@code
 * -Dhindsight.segmentMemoryMib=N} sets the budget and leaves spare memory alone. A page that is not
 * in the cache is read from the operating system's cache, or the disk.
 *
 * <p>Files are checked in full when opened and before a merge. The scrub checks one within 2 s of a
 * failed read or a change of its modification time, and otherwise every ten minutes. Damage takes
 * the replica out of service until it has repaired itself from a peer.
 *
 * <h2>A segment</h2>
 *
 * <ul>
 *   <li>Terms: Sorted, in blocks of 16. Each shares a prefix with its block's first term. {@code
 *       Dictionary}.
 *   <li>Term index: A hash table of ordinals with 6-bit fingerprints, 70% full. {@code Dictionary}.
 *   <li>Forward, backward: Per predicate: keys, each key's first row, values, and a bitmap with
 *       ranks that finds a key. {@code Adjacency}.
 *   <li>Graphs: A tag per row with the graph and a deletion bit. Absent for one graph without
 *       deletions. {@code Adjacency}.
 *   <li>Graph index: For each graph, the blocks of 128 forward rows that it is in. Absent for one
 *       graph. {@code GraphIndex}.
 *   <li>Numbers: Blocks of 128, bit-packed against their minimum. {@code Column}.
 * </ul>
 *
 * <h2>Flushes, merges and old versions</h2>
 *
 * <ul>
 *   <li>The delta is flushed by the time it has 8,192 entries, and whenever the replica asks.
 *   <li>A segment is rewritten once the newer segments and its own cleared rows come to an eighth
 *       of its size. Once, 20 s after a shard's last bulk load, a 128th is enough.
 *   <li>Merges of 262,144 terms or more take turns: one for a shard, and in a process one for each
 *       2 GiB of its heap limit. Small merges and flushes go on meanwhile. A file is synced every
 *       64 MiB as it is written.
 *   <li>A version stays readable for a minute after the next flush, and after it was last read or
 *       asked for. Past 32 flushes, or 12 of a full delta, it waits on disk. After that, a restart
 *       or a full disk, it is {@code VERSION_GONE}. An open view is never affected.
 * </ul>
 *
 * <ul>
 *   <li>A segment holds under 2^31 quads, and a shard under 2^31 terms.
 *   <li>A variable predicate costs one probe for each predicate of the shard.
 *   <li>A bulk load is checked, and its dictionaries are linked with the shard's, before it
 *       commits. A shard does that for all waiting loads in one pass, which reads its unmerged
 *       dictionaries too. Applying it then takes no time.
 *   <li>Linking and merging need no heap to speak of. Outside it they take about 25 bytes for each
 *       term of the segments concerned, until those are merged. While they exceed half the budget
 *       and no memory is spare, loads of over 1 MiB wait for the merges under way.
 * </ul>
 */
@NullMarked
package dev.hindsight.storage;

import org.jspecify.annotations.NullMarked;
