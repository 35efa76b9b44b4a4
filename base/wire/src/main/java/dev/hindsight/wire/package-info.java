/**
 * Messages between nodes, event loops and fibers.
 *
 * <p>Every loop has its own {@code PeerTable} of peers, each with one connection, and only that
 * loop touches them. Every call ends exactly once: with a reply, its timeout, or the loss of its
 * connection. Requests are never sent again by this package.
 */
@NullMarked
package dev.hindsight.wire;

import org.jspecify.annotations.NullMarked;
