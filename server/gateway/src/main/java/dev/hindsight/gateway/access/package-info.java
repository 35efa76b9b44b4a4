/**
 * Who may do what: tokens and their rights, and which web pages may call.
 *
 * <p>Rights are always read from the snapshot that a request runs on, so a revocation holds for
 * every request that starts after it was acknowledged. Any thread may call.
 */
@NullMarked
package dev.hindsight.gateway.access;

import org.jspecify.annotations.NullMarked;
