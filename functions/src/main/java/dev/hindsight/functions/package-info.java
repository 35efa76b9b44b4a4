/** Expressions, aggregates and the order of terms. */
@NullMarked
package dev.hindsight.functions;

import org.jspecify.annotations.NullMarked;
