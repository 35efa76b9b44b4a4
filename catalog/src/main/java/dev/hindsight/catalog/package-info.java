/** The layout, source summaries, counts and commit records. */
@NullMarked
package dev.hindsight.catalog;

import org.jspecify.annotations.NullMarked;
