/**
 * Sends a query that this gateway's copy does not cover to a gateway whose copy does, and one that
 * views answer to their {@link dev.hindsight.gateway.forward.Owners}.
 *
 * <pre>
 * client --HTTP--> Forwarder --text, stores, time left---------> HolderService --snapshot--> ledger
 *        <--JSON--           <--version, compact rows---------
 * </pre>
 *
 * <p>The holder takes the snapshot and checks that nothing which decides rights has changed since
 * the sender found them. It never forwards again. Its answer is one message, so it is whole or
 * absent. Whatever goes wrong, the first gateway has sent nothing yet, and can ask another holder
 * or run the query itself.
 *
 * <p>Each event loop keeps its own view of the holders, and takes no lock.
 *
 * <h2>If the holder</h2>
 *
 * <ul>
 *   <li>Is silent for 100 ms, even to a ping, or has no copy yet: Tries up to two others, and then
 *       the stores.
 *   <li>Is overloaded: Tries the others. Up to 5% of forwarded queries may then go to the stores;
 *       further ones get a 429.
 *   <li>Finds over 4 MiB of terms: Runs the query itself, so that the answer can stream.
 * </ul>
 */
@NullMarked
package dev.hindsight.gateway.forward;

import org.jspecify.annotations.NullMarked;
