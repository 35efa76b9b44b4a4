/**
 * Decides which shards a request need not go to. A shard is left out only on proof.
 *
 * <h2>Proofs, and who keeps them</h2>
 *
 * <ul>
 *   <li>The store has never held the predicate: the catalog.
 *   <li>It has no subject or object in the term's namespace: the catalog.
 *   <li>It shares no namespace with a pattern that this one joins: the catalog.
 *   <li>The subject hashes to another shard: the catalog.
 *   <li>A filter of the shard's keys lacks this one: the gateway, where history says that it pays.
 *   <li>Another store that is asked holds all that this one says of the subject: the same.
 *   <li>No other store has this subject, so its whole star can be asked at once: the same.
 * </ul>
 *
 * <p>Filters take 3 bytes a key, and at most 30% of the gateway's heap. Small writes keep them
 * current; after one of over 1,024 triples, those that it touches are made again.
 */
@NullMarked
package dev.hindsight.query.prune;

import org.jspecify.annotations.NullMarked;
