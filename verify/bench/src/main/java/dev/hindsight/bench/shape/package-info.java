/**
 * Query shapes over a schema: their SPARQL text, their constants and their answers, computed from
 * the graph's model. Shapes are immutable; an evaluator belongs to one thread.
 */
@NullMarked
package dev.hindsight.bench.shape;

import org.jspecify.annotations.NullMarked;
