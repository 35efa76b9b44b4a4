/**
 * The gateway role: SPARQL over HTTP. It holds nothing durable.
 *
 * <p>A request is read by {@code http}, identified by {@code access}, let in by {@code admission},
 * handled by one of the {@code routes}, and answered by {@code results}, all in one fiber on its
 * connection's event loop.
 */
@NullMarked
package dev.hindsight.gateway;

import org.jspecify.annotations.NullMarked;
