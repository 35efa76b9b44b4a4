package dev.hindsight.operators;

import dev.hindsight.operators.spill.ExternalSort;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * DISTINCT. Rows pass at once until it has had to spill. Later ones wait for the end of its input.
 *
 * @param ordered whether rows must keep their order even then
 */
record DistinctOperator(Operator source, int[] slots, boolean spills, boolean ordered)
    implements Operator {
  /** In place of a spilled row's number: it has been passed on already. */
  private static final byte[] PASSED = {};

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    try (Seen seen = new Seen(run, sink)) {
      boolean wanted =
          spills
              ? run.holding(seen, () -> source.run(run, input, seen))
              : source.run(run, input, seen);
      return wanted && seen.finish(input.columns().length);
    }
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }

  private final class Seen implements Sink, IdHolder, AutoCloseable {
    private final Run run;
    private final Sink sink;
    private TupleSet tuples = TupleSet.roomy(slots.length);
    private @Nullable ExternalSort spilled;
    private long numbered;

    Seen(Run run, Sink sink) {
      this.run = run;
      this.sink = sink;
    }

    @Override
    public boolean accept(Batch batch) {
      int[][] columns = batch.columns(slots);
      int[] rows = new int[batch.size()];
      long held = bytes();
      Batch fresh = batch.keep(rows, tuples.expect(rows.length).addNew(columns, rows));
      run.reserve(bytes() - held);
      boolean wanted = spilled != null || fresh.pushTo(sink);
      if (wanted && spills && run.shouldSpill(bytes())) {
        giveUpIds();
      }
      return wanted;
    }

    private long bytes() {
      return tuples.bytes(0);
    }

    @Override
    public void giveUpIds() {
      if (tuples.size() == 0) {
        return;
      }
      boolean passed = spilled == null;
      ExternalSort sort = spilled == null ? run.externalSort() : spilled;
      spilled = sort;
      for (int tuple = 0; tuple < tuples.size(); tuple++) {
        sort.add(
            TermRows.encode(run, tuples, slots.length, tuple),
            passed ? PASSED : ByteBuffer.allocate(Long.BYTES).putLong(numbered++).array());
      }
      run.release(bytes());
      tuples = TupleSet.roomy(slots.length);
    }

    boolean finish(int width) {
      ExternalSort sort = spilled;
      if (sort == null) {
        return true;
      }
      giveUpIds();
      TermRows rows = new TermRows(run, width, sink);
      try (ExternalSort inOrder = run.externalSort()) {
        byte[] previous = null;
        for (byte[][] record = sort.next(); record != null; record = sort.next()) {
          boolean fresh = record[1].length > 0 && !Arrays.equals(record[0], previous);
          previous = record[0];
          run.spend(TermRows.EFFORT);
          if (fresh && ordered) {
            inOrder.add(record[1], record[0]);
          } else if (fresh && !push(rows, record[0])) {
            return false;
          }
        }
        for (byte[][] record = inOrder.next(); record != null; record = inOrder.next()) {
          if (!push(rows, record[1])) {
            return false;
          }
        }
      }
      return rows.flush();
    }

    private boolean push(TermRows rows, byte[] tuple) {
      rows.setAll(slots, tuple);
      return rows.endRow();
    }

    @Override
    public void close() {
      run.release(bytes());
      if (spilled != null) {
        spilled.close();
      }
    }
  }
}
