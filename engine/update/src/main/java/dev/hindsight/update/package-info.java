/**
 * Evaluates SPARQL updates. A {@link dev.hindsight.update.ParsedUpdate} reads one snapshot through
 * an {@link dev.hindsight.update.UpdateContext}, and leaves its changes, and what it has read, in a
 * {@link dev.hindsight.update.Pending}.
 *
 * <p>It runs in the caller's fiber. The caller checks rights, commits, and evaluates it again if
 * what it read has changed.
 */
@NullMarked
package dev.hindsight.update;

import org.jspecify.annotations.NullMarked;
