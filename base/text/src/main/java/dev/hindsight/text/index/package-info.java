/**
 * Indexes from words to the ids of a predicate's objects, on Lucene's postings. {@link
 * dev.hindsight.text.index.TextIndexes} decides which exist.
 *
 * <p>Invariant: an index has each term that is an object in its scope at any version from its first
 * on, once. It knows nothing of versions or graphs, and never forgets a term. So it gives only
 * candidates, which the reader looks up in its own view and tests again.
 *
 * <p>Segments are immutable, and are written on threads that may block. A small write only notes an
 * id. A reader works on its own thread, and pauses often.
 */
@NullMarked
package dev.hindsight.text.index;

import org.jspecify.annotations.NullMarked;
