/**
 * Sorting more records than fit in memory. A sort belongs to one fiber, and does its sorting and
 * its I/O on a thread of its own. Its file has no name, so a crash leaves nothing behind.
 */
@NullMarked
package dev.hindsight.operators.spill;

import org.jspecify.annotations.NullMarked;
