/**
 * The statistics log: its file and server on planner nodes, and its client in gateways.
 *
 * <p>A gateway sends each batch to every holder of its partition, and the holders repair each
 * other. There is no leader, because the history merges in any order. A server has one thread,
 * which owns its file and its history. No query ever waits for anything here.
 */
@NullMarked
package dev.hindsight.learning.log;

import org.jspecify.annotations.NullMarked;
