/**
 * A copy's triples. A table is one predicate in one direction: pairs of a key and a value, cut into
 * chunks that are each packed in the way that suits them. Chunks are immutable, and have their
 * later changes beside them until those are folded in.
 *
 * <p>A pair is one row, however many graphs have it. The row's member names its sources, and a
 * {@code Visibility} says which of those a reader sees. So rights, {@code FROM}, clears, and loads
 * that are merged in before they commit are one mechanism.
 */
@NullMarked
package dev.hindsight.compact.table;

import org.jspecify.annotations.NullMarked;
