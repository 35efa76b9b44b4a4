/**
 * What every route shares: who is calling, the request's permits, its deadline and its snapshot. A
 * call belongs to its fiber; the list of running calls may be read from any thread.
 */
@NullMarked
package dev.hindsight.gateway.call;

import org.jspecify.annotations.NullMarked;
