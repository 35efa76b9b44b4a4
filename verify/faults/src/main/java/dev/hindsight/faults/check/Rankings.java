package dev.hindsight.faults.check;

import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.View;
import java.util.HashMap;
import java.util.Map;

/**
 * A ranking is no sum of writes' effects, so {@link Replay} cannot judge it. Each is asked of the
 * stores too, at the same version, and all answers of one version must be equal.
 */
record Rankings(History history, Verdict verdict) {
  private record Question(View view, long version) {}

  void check() {
    Map<Question, Read> firsts = new HashMap<>();
    for (Read read : history.reads()) {
      if (read.view().shape() == View.Shape.RANKING && read.exchange().succeeded()) {
        Read first = firsts.putIfAbsent(new Question(read.view(), read.exchange().version()), read);
        if (first != null) {
          verdict.expect(
              Promise.EXACT,
              first.answer().equals(read.answer()),
              () -> read.describe() + " differs from " + first.describe());
        }
      }
    }
  }
}
