/**
 * The HTTP side: the bulk loader and the load driver. Each event loop of the driver owns its
 * connections, its schedule and its measurements. Latency runs from the time a request was due, and
 * a request that is not answered counts as infinitely slow.
 */
@NullMarked
package dev.hindsight.bench.driver;

import org.jspecify.annotations.NullMarked;
