/**
 * The heavy workload's shapes and their model. Shapes are SPARQL text in {@code shapes.rq}. The
 * model parses the part of SPARQL that they use, and answers them from the generated graph.
 */
@NullMarked
package dev.hindsight.bench.heavy;

import org.jspecify.annotations.NullMarked;
