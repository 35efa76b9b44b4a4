/**
 * Runs a plan on one snapshot, and fetches from the stores what the serving copy lacks.
 *
 * <p>A query runs as one fiber on one event loop. It sends fragments to replicas and joins their
 * rows. Whatever plan runs, and whichever replica answers, the result is the same: a store is left
 * out only on proof, a triple held twice counts once, and a store that cannot be reached fails the
 * query.
 *
 * <h2>Which replica answers</h2>
 *
 * <p>Each event loop keeps to one replica of a shard, and passes over one that is silent, failing
 * or much slower than the rest. Up to 5% of requests, those that are late, go to a second replica
 * too. A mirror is asked only when none of the store's own replicas is well. If all are silent for
 * 4 s, the query fails and names the store.
 *
 * <p>Operators pass rows in batches, and long results are pulled from replicas page by page. A
 * query may hold a quarter of the gateway's heap, and all together a third. Large sorts and groups
 * move to disk.
 *
 * <h2>SERVICE</h2>
 *
 * <ul>
 *   <li>The values that earlier patterns bind go along as {@code VALUES}, 200 keys in a request.
 *       Past 2,000 keys, an endpoint with under 50,000 solutions is read whole.
 *   <li>With nothing bound, the answer streams. A {@code LIMIT} directly over the {@code SERVICE}
 *       is sent along.
 *   <li>Many endpoints silently stop at a round number of rows. After an answer whose size is a
 *       multiple of 100 or a power of two, the endpoint is asked for a count. If rows are missing,
 *       fewer keys are sent at a time, and failing that the query fails as {@code SERVICE_FAILED}.
 *   <li>An endpoint's blank nodes are new in each answer.
 * </ul>
 */
@NullMarked
package dev.hindsight.query.run;

import org.jspecify.annotations.NullMarked;
