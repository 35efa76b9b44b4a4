/**
 * Experiments made of driver runs: goodput, learning gain, and the planner's three failures at
 * scale. Each runs on the calling thread.
 */
@NullMarked
package dev.hindsight.bench.scenario;

import org.jspecify.annotations.NullMarked;
