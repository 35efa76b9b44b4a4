/**
 * What clients sent and got back, and which faults were injected. Immutable records. Times are
 * microseconds since the run began, on one monotonic clock.
 */
@NullMarked
package dev.hindsight.faults.history;

import org.jspecify.annotations.NullMarked;
