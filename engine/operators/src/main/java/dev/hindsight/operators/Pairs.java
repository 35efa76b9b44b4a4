package dev.hindsight.operators;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/** Collects the row pairs of a join, and turns them into a batch whenever there are enough. */
final class Pairs {
  /** Adds the right side's columns to the selected left rows. */
  interface Completion {
    Batch complete(Batch left, int[] rightRows, int count);
  }

  private final Run run;
  private final Batch input;
  private final Sink sink;
  private final Completion completion;
  private int[] left;
  private int[] right;
  private int count;

  Pairs(Run run, Batch input, int rightRows, Sink sink, Completion completion) {
    this.run = run;
    this.input = input;
    this.sink = sink;
    this.completion = completion;
    left = new int[Math.max(input.size(), Math.clamp(rightRows, 16, 1024))];
    right = new int[left.length];
  }

  boolean add(int leftRow, int rightRow) {
    if (count == left.length) {
      left = Arrays.copyOf(left, 4 * count);
      right = Arrays.copyOf(right, 4 * count);
    }
    left[count] = leftRow;
    right[count++] = rightRow;
    return count < run.batchRows() || flush();
  }

  /** Pairs each input row with its partners, which end with -1, and flushes. */
  boolean addAll(IntFunction<IntSupplier> partners) {
    for (int row = 0; row < input.size(); row++) {
      IntSupplier own = partners.apply(row);
      for (int partner = own.getAsInt(); partner >= 0; partner = own.getAsInt()) {
        if (!add(row, partner)) {
          return false;
        }
      }
    }
    return flush();
  }

  int waiting() {
    return count;
  }

  boolean flush() {
    int size = count;
    count = 0;
    return size == 0 || sink.accept(completion.complete(input.select(left, size), right, size));
  }
}
