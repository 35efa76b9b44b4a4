package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Tests graphs by their ids, and remembers the latest answers. For one thread. */
final class GraphFilter implements IntPredicate {
  private static final int REMEMBERED = 64;

  private final TermNumbering terms;
  private final Predicate<Term> test;

  /** Ids, negated for graphs that failed. */
  private final int[] answers = new int[REMEMBERED];

  GraphFilter(TermNumbering terms, Predicate<Term> test) {
    this.terms = terms;
    this.test = test;
  }

  @Override
  public boolean test(int graph) {
    int place = graph % REMEMBERED;
    if (Math.abs(answers[place]) != graph) {
      Slice name = new Slice();
      terms.read(graph, name);
      answers[place] = test.test(name.toTerm()) ? graph : -graph;
    }
    return answers[place] > 0;
  }
}
