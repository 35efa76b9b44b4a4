package dev.hindsight.core;

/** A triple in a named graph. */
public record Quad(Term subject, Term predicate, Term object, Term graph) {
  /** Points four slices at its subject, predicate, object and graph. */
  public void copyTo(Slice[] terms) {
    terms[0].set(subject);
    terms[1].set(predicate);
    terms[2].set(object);
    terms[3].set(graph);
  }
}
