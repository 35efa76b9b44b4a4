package dev.hindsight.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * A query that would never end by itself, stopped by its client some seconds before the listing.
 *
 * @param start when the query was sent
 * @param hungUp whether the client closed its connection, rather than send a DELETE that succeeded
 * @param query null if there was no response by the time of the listing
 * @param listing a successful request for the gateway's running queries
 */
public record Cancellation(
    long start, boolean hungUp, @Nullable Exchange query, Exchange listing, boolean stillListed) {}
