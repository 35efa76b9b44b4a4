package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Closes a cycle across stores as {@link ShorterLists} does in one. If the planned way multiplies a
 * batch's rows, it asks for the lengths of each row's two lists, and sends the row the way that
 * reads the shorter.
 *
 * @param origin a slot that nothing binds
 * @param length where the lengths arrive. A list may come in several parts.
 */
public record ShorterSideOperator(Way planned, Way other, int origin, int length)
    implements Operator {
  /**
   * One order of the same patterns.
   *
   * @param lengths gives each row the number of the first pattern's matches
   * @param opening joins that pattern
   * @param closing joins the others
   */
  public record Way(Operator lengths, Operator opening, Operator closing) {
    boolean join(Run run, Batch rows, Sink sink) {
      return rows.size() == 0 || opening.run(run, rows, opened -> closing.run(run, opened, sink));
    }
  }

  /** Asking costs a round and two keys a row, which pays past so many matches for each. */
  private static final int PLAIN_FAN_OUT = 8;

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    List<Batch> opened = new ArrayList<>();
    long[] room = {(long) PLAIN_FAN_OUT * (input.size() - 1) + run.batchRows() / PLAIN_FAN_OUT};
    planned.opening.run(
        run,
        input,
        batch -> {
          opened.add(batch);
          room[0] -= batch.size();
          return room[0] >= 0;
        });
    if (room[0] >= 0) {
      for (Batch batch : opened) {
        if (!planned.closing.run(run, batch, sink)) {
          return false;
        }
      }
      return true;
    }
    opened.clear();
    other.lengths.prefetch(run, input);
    long[] first = lengths(run, planned, input);
    long[] second = lengths(run, other, input);
    IntPredicate turns = row -> second[row] < first[row] / ShorterLists.MARGIN;
    return planned.join(run, input.where(turns.negate()), sink)
        && other.join(run, input.where(turns), sink);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    planned.opening.prefetch(run, input);
  }

  private long[] lengths(Run run, Way way, Batch input) {
    long[] sums = new long[input.size()];
    way.lengths.run(
        run,
        input.numbered(origin),
        parts -> {
          long[] numbers = WeighOperator.numbers(run, parts, length);
          for (int row = 0; row < parts.size(); row++) {
            sums[parts.value(origin, row) - 1] += numbers[row];
          }
          run.passed(parts.size());
          return true;
        });
    return sums;
  }
}
