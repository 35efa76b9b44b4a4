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
 */
@NullMarked
package dev.hindsight.copy.placement;

import org.jspecify.annotations.NullMarked;
