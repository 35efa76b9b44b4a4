/**
 * The table of all requests, the router that applies their shared rules, and one class of handlers
 * for each group of paths. A handler runs in its request's fiber, and checks the rights to the
 * stores that it touches.
 */
@NullMarked
package dev.hindsight.gateway.routes;

import org.jspecify.annotations.NullMarked;
