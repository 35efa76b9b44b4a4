/**
 * SPARQL's operators, functions, aggregates and order, computed on encoded terms.
 *
 * <p>Compiled expressions are immutable and shared between threads. What changes lives in a run's
 * {@link dev.hindsight.functions.Scope} or in its own accumulators. No function reads anything but
 * its arguments, so a query cannot reach code, files or addresses through one.
 */
@NullMarked
package dev.hindsight.functions;

import org.jspecify.annotations.NullMarked;
