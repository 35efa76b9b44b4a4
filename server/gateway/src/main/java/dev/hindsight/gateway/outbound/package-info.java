/**
 * The only place where a request can make the gateway open another address. Every address, and
 * every redirect, must have been allowed by the operator. Fetching blocks, on worker threads.
 */
@NullMarked
package dev.hindsight.gateway.outbound;

import org.jspecify.annotations.NullMarked;
