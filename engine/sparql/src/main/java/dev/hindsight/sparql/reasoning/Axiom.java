package dev.hindsight.sparql.reasoning;

import dev.hindsight.core.Term;

/** One triple of a schema, or one link. */
public record Axiom(Term subject, Term predicate, Term object) {
  /** In N-Triples, without the full stop. */
  @Override
  public String toString() {
    return subject + " " + predicate + " " + object;
  }
}
