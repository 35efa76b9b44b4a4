package dev.hindsight.operators;

import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a cross product across stores, as {@link SideJoin} does in one. The side runs
 * once, on its own, and is hashed. If it proves larger than the product so far, the rows take the
 * product, and the side is tried again when they are several times as many.
 *
 * @param slots those of the side's rows that are joined or read
 * @param product joins the same patterns to the rows, one after the other
 * @param leastRows for fewer rows the side is not tried
 * @param mostPerRow how many rows the side may have for each that has come
 */
public record SideOperator(
    Operator side, int[] slots, Operator product, int leastRows, double mostPerRow)
    implements Operator {
  private static final int GROWTH = 8;

  private static final class State {
    long rows;
    long rowsAtNextTry;
    @Nullable JoinTable table;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    State state = run.local(this, State::new);
    state.rows += input.size();
    if (state.table == null && state.rows >= Math.max(leastRows, state.rowsAtNextTry)) {
      state.rowsAtNextTry = GROWTH * state.rows;
      state.table = build(run, input.columns().length, run.batchRows() + mostPerRow * state.rows);
    }
    JoinTable table = state.table;
    if (table == null) {
      return product.run(run, input, sink);
    }
    run.took(Shortcut.SIDE_JOIN_ACROSS_STORES);
    return table.join(run, input, sink);
  }

  /** Null if there are too many rows, or there is no room for them. */
  private @Nullable JoinTable build(Run run, int width, double mostRows) {
    JoinTable table = new JoinTable(slots);
    boolean[] fits = {true};
    side.run(
        run,
        Batch.unit(width),
        rows -> {
          int size = table.size() + rows.size();
          fits[0] &= size <= mostRows && run.mayKeep(JoinTable.bytes(slots.length, size));
          if (fits[0]) {
            table.addAll(rows.columns(slots), rows.size());
            run.reserve(JoinTable.bytes(slots.length, rows.size()));
          }
          return fits[0];
        });
    if (!fits[0]) {
      run.release(JoinTable.bytes(slots.length, table.size()));
    }
    return fits[0] ? table : null;
  }
}
