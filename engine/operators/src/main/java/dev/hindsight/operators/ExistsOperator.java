package dev.hindsight.operators;

import dev.hindsight.core.Term;
import java.util.Arrays;

/** EXISTS for a whole batch at once. The work for a row stops soon after its first match. */
record ExistsOperator(Operator pattern, int origin, int mark) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    FirstMatches found = new FirstMatches(origin, input.size());
    run.seeking(found, () -> pattern.run(run, input.numbered(origin), found::accept));
    int yes = run.terms().intern(Term.TRUE);
    int no = run.terms().intern(Term.FALSE);
    int[] marks = new int[input.size()];
    Arrays.setAll(marks, row -> found.hasMatch(row) ? yes : no);
    return sink.accept(input.with(mark, marks));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    pattern.prefetch(run, input);
  }
}
