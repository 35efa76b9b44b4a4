package dev.hindsight.operators;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;

/** EXISTS for a whole batch at once. The work for a row stops soon after its first match. */
record ExistsOperator(Operator pattern, int origin, int mark) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    FirstMatches found = new FirstMatches(origin, input.size());
    run.seeking(found, () -> pattern.run(run, input.numbered(origin), found::accept));
    int[] marks = new int[input.size()];
    int yes = found.hasAnyMatch() ? run.terms().intern(Term.TRUE) : Terms.UNBOUND;
    int no = found.isSettled() ? Terms.UNBOUND : run.terms().intern(Term.FALSE);
    for (int row = 0; row < marks.length; row++) {
      marks[row] = found.hasMatch(row) ? yes : no;
    }
    return sink.accept(input.with(mark, marks));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    pattern.prefetch(run, input);
  }
}
