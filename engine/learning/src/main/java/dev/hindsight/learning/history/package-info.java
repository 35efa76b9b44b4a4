/**
 * What is known of past runs: the records of the statistics log, and what they fold into.
 *
 * <p>Everything here merges in any order, which is why the log's holders need no leader. Nothing
 * here does I/O or is safe for threads: each mutable value has one owner.
 */
@NullMarked
package dev.hindsight.learning.history;

import org.jspecify.annotations.NullMarked;
