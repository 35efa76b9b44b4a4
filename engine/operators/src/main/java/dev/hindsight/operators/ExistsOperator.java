package dev.hindsight.operators;

import dev.hindsight.core.Term;
import java.util.Arrays;

/** EXISTS for a whole batch at once. The pattern stops when every row has a match. */
record ExistsOperator(Operator pattern, int origin, int mark) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int yes = run.terms().intern(Term.TRUE);
    int[] marks = new int[input.size()];
    Arrays.fill(marks, run.terms().intern(Term.FALSE));
    int[] undecided = {input.size()};
    pattern.run(
        run,
        input.numbered(origin),
        output -> {
          for (int row = 0; row < output.size(); row++) {
            int source = output.value(origin, row) - 1;
            if (marks[source] != yes) {
              marks[source] = yes;
              undecided[0]--;
            }
          }
          return undecided[0] > 0;
        });
    return sink.accept(input.with(mark, marks));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    pattern.prefetch(run, input);
  }
}
