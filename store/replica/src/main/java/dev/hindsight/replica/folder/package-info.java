/**
 * The files in a shard's folder, and the ways in which they are lent to peers and copied from them.
 * Most methods block, so no event loop may call them. Nothing here depends on the other packages of
 * this module.
 *
 * <ul>
 *   <li>{@code data-N/}: The stored data. The highest number counts.
 *   <li>{@code log/NUMBER.log}: Staged batches and recent commits, as records of a length, a
 *       CRC-32C and a payload.
 *   <li>{@code kept/FROM-TO/}: Links to the data as it was before a bulk write. {@code readings/}
 *       has those that a rollback is reading.
 *   <li>{@code changes-HISTORY/}: The commits of the last days; see {@code ChangeLog}. Its file
 *       {@code lenders} names the folders from which history has yet to come.
 *   <li>{@code loads/ID/NUMBER}: Segments of running and recent loads.
 *   <li>{@code incoming/}: Files that are being copied from a peer.
 *   <li>{@code provenance}: The shard and the history that it is of.
 *   <li>{@code first-era}: The identity of its cluster, also in {@code data-N/} and {@code log/}.
 *       Folders of another go to {@code ../foreign/}.
 *   <li>{@code ../aside/}: Folders that were set aside. Only an operator deletes them.
 * </ul>
 */
@NullMarked
package dev.hindsight.replica.folder;

import org.jspecify.annotations.NullMarked;
