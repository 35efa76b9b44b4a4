package dev.hindsight.rdf;

import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/** Takes a parser's statements, whose terms are not checked yet. */
interface Statements {
  /**
   * Takes one.
   *
   * @param graph null if the statement names none
   * @param line 0 if it is not known
   */
  void accept(Term subject, Term predicate, Term object, @Nullable Term graph, long line);
}
