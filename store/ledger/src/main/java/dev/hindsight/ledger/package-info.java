/**
 * The order of commits, as other roles see it. Below this package, {@code state} depends on nothing
 * else, and {@code protocol} on it. On those rest {@code member} and {@code client}, and on the
 * client {@code relay}.
 *
 * <p>No version is acknowledged or returned to a reader until a majority of members know of it, and
 * a member answers readers only once it has applied an entry written after its start. So the
 * highest version among any majority is fresh, with or without a leader.
 */
@NullMarked
package dev.hindsight.ledger;

import org.jspecify.annotations.NullMarked;
