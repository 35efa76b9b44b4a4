/**
 * The test data, the requests on it, and what each write does to each answer. Pure functions.
 *
 * <p>Invariant: effects commute. An answer at a version is the sum of the effects of the writes up
 * to it, so a write whose version was never heard need only be placed before or after each read.
 */
@NullMarked
package dev.hindsight.faults.model;

import org.jspecify.annotations.NullMarked;
