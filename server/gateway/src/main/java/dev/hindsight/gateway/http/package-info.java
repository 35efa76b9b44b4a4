/**
 * HTTP/1.1 on the node's event loops, knowing nothing of SPARQL.
 *
 * <p>Each request is handled in a fiber on its connection's loop. A connection takes its next
 * request once the last has been answered, even if that one's handler has not returned yet. Only a
 * {@link dev.hindsight.gateway.http.RequestBody} may be used from other threads. Bodies are bounded
 * in both directions, and a response that fails midway never gets its final chunk.
 */
@NullMarked
package dev.hindsight.gateway.http;

import org.jspecify.annotations.NullMarked;
