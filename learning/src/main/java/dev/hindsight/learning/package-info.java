/** Samples, the statistics log, the predictor and the guard. */
@NullMarked
package dev.hindsight.learning;

import org.jspecify.annotations.NullMarked;
