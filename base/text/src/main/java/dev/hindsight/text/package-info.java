/**
 * What a text search means: the words of a literal, the syntax of a search, and the score.
 *
 * <p>Invariant: a score depends only on the search and the literal, so every node and every plan
 * gives the same one. All of it may be used by any thread.
 */
@NullMarked
package dev.hindsight.text;

import org.jspecify.annotations.NullMarked;
