/**
 * Stores that follow an outside endpoint or dump. Start at {@link
 * dev.hindsight.gateway.sources.Refresher}.
 *
 * <p>A {@link dev.hindsight.gateway.sources.Source} is a setting of the cluster, which also names
 * the gateway that refreshes it. A refresh commits only while that setting is unchanged, so a
 * gateway that was replaced cannot put older data over newer. Safety rests on that alone; gateways
 * watch each other only to make progress.
 *
 * <p>A refresh that finds no change must take no version, so its outcome cannot go through the
 * ledger. Gateways tell each other of outcomes instead. One that has missed some takes the data to
 * be older than it is, never newer.
 *
 * <p>Refreshes run on worker threads.
 */
@NullMarked
package dev.hindsight.gateway.sources;

import org.jspecify.annotations.NullMarked;
