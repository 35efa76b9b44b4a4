/**
 * Decides which requests run now, which wait and which are refused.
 *
 * <p>Every queue is bounded, and a refusal is made on arrival, so it is quick. Lanes are locked,
 * but those on the path of light queries belong to one event loop and are never contended.
 */
@NullMarked
package dev.hindsight.gateway.admission;

import org.jspecify.annotations.NullMarked;
