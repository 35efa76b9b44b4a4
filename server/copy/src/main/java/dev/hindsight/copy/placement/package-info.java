/**
 * Decides what each gateway's serving copy holds when the whole graph does not fit.
 *
 * <pre>
 * gateway: Demands --Report--> planner: Placer (Packer, Seating) --GroupSettings--> catalog
 * catalog --> gateway: Membership --> its own scope, and the holders that it forwards to
 * </pre>
 *
 * <p>Placement only ever costs time: a copy knows what it covers, whatever is published. It is the
 * slowest loop. Nothing changes without queries, a gain that lasts, or a gateway that stays away
 * for minutes, and with no planner the last groups stay in use.
 *
 * <h2>When groups change</h2>
 *
 * <ul>
 *   <li>The first queries, or wholly new shapes: Groups appear after about 16 s of traffic. A later
 *       change waits 8 s more for each 400 MiB of the limit.
 *   <li>The mix of shapes drifts: Groups change if that would save 2% of a query's cost. It takes
 *       more if many gateways must rebuild, if copies are large, or while any is being built.
 *   <li>A gateway is paused or restarts: Nothing moves for about five minutes.
 *   <li>A group proves too large, or a gateway joins: The groups change once there is traffic. A
 *       gateway that was added since the planners started picks a group itself.
 *   <li>All planners are down: The groups stay in use.
 * </ul>
 *
 * <p>A gateway serves its old copy while it builds the new one, and drops it just before it needs
 * the room.
 */
@NullMarked
package dev.hindsight.copy.placement;

import org.jspecify.annotations.NullMarked;
