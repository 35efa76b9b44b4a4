/**
 * Writes solutions and graphs in each format, from encoded terms to the socket, with no object per
 * term. It runs in the request's fiber, and holds a bounded part of the answer at a time.
 */
@NullMarked
package dev.hindsight.gateway.results;

import org.jspecify.annotations.NullMarked;
