package dev.hindsight.algebra;

import dev.hindsight.core.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The graphs that a query reads.
 *
 * @param defaultGraphs those whose set union is the default graph, or null for every graph
 * @param namedGraphs those that GRAPH can reach, or null for every graph
 */
public record Dataset(@Nullable List<Term> defaultGraphs, @Nullable List<Term> namedGraphs) {
  public static final Dataset EVERYTHING = new Dataset(null, null);
}
