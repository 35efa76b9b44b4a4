/** Queries as immutable data. */
@NullMarked
package dev.hindsight.algebra;

import org.jspecify.annotations.NullMarked;
