/**
 * Decides which requests run now, which wait and which are refused.
 *
 * <p>Every queue is bounded, and a refusal is made on arrival or soon after, so it is quick. Lanes
 * are locked, but those on the path of light queries belong to one event loop and are never
 * contended.
 *
 * <h2>Under overload</h2>
 *
 * <ul>
 *   <li>There is a burst, or a stall of under half a second: Requests are queued.
 *   <li>A queue stands for longer, or steady traffic has doubled: It is cut to about 20 ms of work.
 *       A request that finds it full, or has waited for 0.6 s, is refused; 0.3 s once others have
 *       been.
 *   <li>A gateway is new, or short of CPU: It runs fewer requests at once, and refuses those that
 *       it could not start in time.
 *   <li>One store is overloaded or stalled: Queries that need it move to a lane of their own, whose
 *       429s name it. The others go on.
 *   <li>Commits are slow for a {@code timeout}: Updates with a {@code WHERE} are refused if they
 *       have no time to outlast their rivals. While the gateway refuses others, they and loads need
 *       time for ten commits.
 *   <li>Heavy queries or loads wait: More are refused once a turn takes half their {@code timeout}
 *       to come. If heavy queries prove much slower than the last few, those that have waited for
 *       0.6 s and cannot end in time are refused too.
 *   <li>A connection ignores {@code Retry-After} during a flood: Its 429s are held back for up to
 *       0.75 s.
 *   <li>Light queries are running: Heavy queries, and any that have computed for half a second,
 *       share a tenth of the time.
 * </ul>
 *
 * <p>With the usual {@code timeout}, each event loop of a warm gateway takes 96 requests at once
 * without refusing any, unless they add up to over 150 ms of work.
 */
@NullMarked
package dev.hindsight.gateway.admission;

import org.jspecify.annotations.NullMarked;
