package dev.hindsight.functions;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** COUNT, which never reads a variable's term. */
final class CountAccumulator implements Accumulator {
  private final @Nullable Formula argument;

  /** The ids of the counts that many groups share, once they have been looked up. */
  private final int[] smallIds = new int[64];

  private long[] counts = new long[8];

  /** With no argument, every row counts. */
  CountAccumulator(@Nullable Formula argument) {
    this.argument = argument;
  }

  @Override
  public void add(Scope scope, int[][] columns, int row, int group) {
    add(group, argument == null || argument.id(scope, columns, row) != Terms.UNBOUND ? 1 : 0);
  }

  @Override
  public void addAll(Scope scope, int[][] columns, int[] groups) {
    if (argument != null && !(argument instanceof Formula.Column)) {
      Accumulator.super.addAll(scope, columns, groups);
      return;
    }
    int[] ids = argument instanceof Formula.Column(int slot) ? Row.column(columns, slot) : null;
    int most = 0;
    for (int group : groups) {
      most = Math.max(most, group);
    }
    counts = most < counts.length ? counts : Arrays.copyOf(counts, 2 * most);
    if (ids != null) {
      for (int row = 0; row < groups.length; row++) {
        counts[groups[row]] += ids[row] == Terms.UNBOUND ? 0 : 1;
      }
    } else if (argument == null && most == 0) {
      counts[0] += groups.length;
    } else if (argument == null) {
      for (int group : groups) {
        counts[group]++;
      }
    }
  }

  @Override
  public void addCounted(Scope scope, int[][] columns, int[] groups, long[] times) {
    if (argument != null && !isBoundInAll(columns, groups.length)) {
      for (int row = 0; row < groups.length; row++) {
        add(groups[row], argument.id(scope, columns, row) == Terms.UNBOUND ? 0 : times[row]);
        if (row % ROWS_PER_CHECKPOINT == ROWS_PER_CHECKPOINT - 1) {
          scope.checkpoint();
        }
      }
      return;
    }
    long all = 0;
    int anyGroup = 0;
    for (int row = 0; row < groups.length; row++) {
      all += times[row];
      anyGroup |= groups[row];
    }
    if (anyGroup == 0) {
      add(0, all);
      return;
    }
    for (int row = 0; row < groups.length; row++) {
      add(groups[row], times[row]);
    }
  }

  @Override
  public void absorb(Scope scope, Accumulator other, Scope theirs, int[] groups) {
    long[] more = ((CountAccumulator) other).counts;
    for (int group = 0; group < groups.length; group++) {
      add(groups[group], group < more.length ? more[group] : 0);
    }
  }

  private boolean isBoundInAll(int[][] columns, int rows) {
    int[] ids = argument instanceof Formula.Column(int slot) ? Row.column(columns, slot) : null;
    int row = 0;
    while (ids != null && row < rows && ids[row] != Terms.UNBOUND) {
      row++;
    }
    return row == rows;
  }

  private void add(int group, long times) {
    if (group >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * group);
    }
    counts[group] += times;
  }

  @Override
  public int result(Scope scope, int group) {
    long count = group < counts.length ? counts[group] : 0;
    if (count >= smallIds.length) {
      return scope.terms().intern(Term.integer(count));
    }
    if (smallIds[(int) count] == Terms.UNBOUND) {
      smallIds[(int) count] = scope.terms().intern(Term.integer(count));
    }
    return smallIds[(int) count];
  }

  @Override
  public void drain(Scope scope, int groups, Parts parts) {
    for (int group = 0; group < groups; group++) {
      parts.accept(group, new byte[0], new Encoder(Long.BYTES + 2).number(counts[group]).toBytes());
    }
  }

  @Override
  public long bytesUsed() {
    return (long) Long.BYTES * counts.length;
  }

  @Override
  public double estimate(int group) {
    return group < counts.length ? (double) counts[group] : 0;
  }
}
