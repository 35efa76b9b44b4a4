package dev.hindsight.operators;

import java.util.Arrays;

/**
 * What becomes of the values that two {@link FetchedLists} share.
 *
 * @param slot the variable that they bind
 * @param countSlot where rows have their counts, if that is all that is needed of the values
 */
public record CommonValues(Use use, int slot, int countSlot) {
  /** What later steps need of them. */
  public enum Use {
    VALUES,
    NUMBER,
    WHETHER_ANY
  }

  /**
   * Joins a batch to its two lists, as the steps of two patterns.
   *
   * @param counters those of the steps, or {@link Plan.Stage#UNCOUNTED}
   */
  public boolean join(
      Run run, Batch input, FetchedLists first, FetchedLists second, int[] counters, Sink sink) {
    run.took(Shortcut.INTERSECTION_ACROSS_STORES);
    long opened = first.total();
    run.count(counters[0], input.size(), opened);
    run.count(counters[1], opened, 0);
    if (use == Use.VALUES) {
      Listing listing = new Listing(run, input, counters[1], sink);
      return first.intersect(run, second, listing) && listing.flush();
    }
    long[] sizes = new long[input.size()];
    first.intersect(
        run,
        second,
        (row, _, count) -> {
          sizes[row] = count;
          return true;
        });
    run.count(counters[1], 0, Arrays.stream(sizes).sum());
    run.passed(input.size());
    return (use == Use.NUMBER
            ? RowCounts.multiplied(input, countSlot, sizes)
            : RowCounts.withFactors(input, sizes))
        .pushTo(sink);
  }

  /** Makes a row for each value. */
  private final class Listing implements FetchedLists.Shared {
    private final Run run;
    private final Batch input;
    private final int counter;
    private final Sink sink;
    private final int[] origins;
    private final int[] values;
    private int size;

    Listing(Run run, Batch input, int counter, Sink sink) {
      this.run = run;
      this.input = input;
      this.counter = counter;
      this.sink = sink;
      origins = new int[run.batchRows()];
      values = new int[origins.length];
    }

    @Override
    public boolean accept(int row, int[] shared, int count) {
      for (int at = 0; at < count; at++) {
        origins[size] = row;
        values[size++] = shared[at];
        if (size == origins.length && !flush()) {
          return false;
        }
      }
      return true;
    }

    boolean flush() {
      int count = size;
      size = 0;
      run.count(counter, 0, count);
      run.passed(count);
      return input.select(origins, count).with(slot, Arrays.copyOf(values, count)).pushTo(sink);
    }
  }
}
