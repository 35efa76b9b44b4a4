/**
 * Judges a finished history against the promises. Pure functions, with no access to the cluster.
 *
 * <h2>The checks, and when each holds</h2>
 *
 * <ul>
 *   <li>Exact, fresh: Each answer and backup equals a replay of the writes up to its version, as
 *       far as its token may read. No version is older than one that any client had been given.
 *   <li>Durable, once, serializable: Each write inserts a receipt with what it read. An
 *       acknowledged write has one, a refused write none, and what it read is the state just before
 *       it.
 *   <li>Explicit, prompt: Each error has a documented code. A gateway that was not itself hit
 *       responds within 5 s of the deadline, and gives a 429 within 1 s.
 *   <li>Available: While only a minority is hit, it fails nothing except with 429. Some query and
 *       some write succeed in every 10 s.
 *   <li>Recovers: No node stops unasked, and all serve within two minutes of a fault's end.
 *   <li>Changes: An export with the change stream applied equals a later export. The change stream
 *       is gone only after a forced start or a dropped store.
 *   <li>Tokens, cancels: A token works everywhere until it is revoked, and nowhere after. A
 *       cancelled query stops within 3 s.
 *   <li>Plans: After a calm minute, no shape's median latency is above the baseline's by more than
 *       chance (99.7% intervals), on any gateway or in any 15 s.
 *   <li>Copies: None answers with {@code copies=off}, or for a store that may not be copied. After
 *       a calm minute each gateway uses them for 80% of its answers, or 20% with {@code
 *       --copy-memory} or {@code --no-copy}. None stays over its limit, and a pause moves none.
 *   <li>Exercised: Answers came from each source named in {@code --served}, and at least {@code
 *       --rebuilds} serving copies were replaced.
 * </ul>
 *
 * <p>{@code Excuses} has every case in which a failure does not count.
 */
@NullMarked
package dev.hindsight.faults.check;

import org.jspecify.annotations.NullMarked;
