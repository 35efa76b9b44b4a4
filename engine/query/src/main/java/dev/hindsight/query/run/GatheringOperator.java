package dev.hindsight.query.run;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;

/** See {@link dev.hindsight.query.plan.Leaves#gathering}. */
record GatheringOperator(Operator rows, int[] slots, int[] keys, Operator onAll, Operator otherwise)
    implements Operator {
  private static final int MOST_BATCHES = 2;

  /** A row's group and count in a request, and the most that a key takes there besides its text. */
  private static final int BYTES_PER_ROW = 3 * Integer.BYTES;

  private static final int BYTES_PER_KEY = 3 * Integer.BYTES;

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    JoinTable table = new JoinTable(slots);
    long[] requestBytes = {0};
    long[] booked = {0};
    boolean[] fits = {true};
    rows.run(
        run,
        input,
        batch -> {
          fits[0] &= table.size() + batch.size() <= MOST_BATCHES * run.batchRows();
          requestBytes[0] += fits[0] ? requestBytes(run, batch) : 0;
          fits[0] &= requestBytes[0] < RemoteFragment.MAX_REQUEST_BYTES;
          if (fits[0]) {
            table.addAll(batch.columns(slots), batch.size());
            booked[0] += JoinTable.bytes(slots.length, batch.size());
            run.reserve(JoinTable.bytes(slots.length, batch.size()));
          }
          return fits[0];
        });
    int[][] columns = new int[input.columns().length][];
    int[][] gathered = table.columns();
    for (int i = 0; i < slots.length; i++) {
      columns[slots[i]] = gathered[i];
    }
    run.release(booked[0]);
    return fits[0]
        ? onAll.run(run, new Batch(columns, table.size()), sink)
        : otherwise.run(run, input, sink);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    rows.prefetch(run, input);
  }

  private long requestBytes(Run run, Batch batch) {
    long bytes = (long) (BYTES_PER_ROW + BYTES_PER_KEY * keys.length) * batch.size();
    Slice term = new Slice();
    for (int[] column : batch.columns(keys)) {
      for (int row = 0; row < batch.size(); row++) {
        if (column[row] != Terms.UNBOUND) {
          run.terms().read(column[row], term);
          bytes += term.length();
        }
      }
    }
    run.passed(batch.size());
    return bytes;
  }
}
