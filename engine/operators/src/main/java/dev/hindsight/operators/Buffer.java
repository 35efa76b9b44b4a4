package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.List;

/** Joins small batches into full ones, since each batch may cost a round trip further on. */
final class Buffer implements Sink, IdHolder {
  private final Run run;
  private final Sink sink;
  private final List<Batch> held = new ArrayList<>(2);
  private int rows;
  private boolean wanted = true;

  Buffer(Run run, Sink sink) {
    this.run = run;
    this.sink = sink;
  }

  @Override
  public boolean accept(Batch batch) {
    held.add(batch);
    rows += batch.size();
    return wanted && (rows < run.batchRows() || flush());
  }

  boolean flush() {
    if (held.isEmpty() || !wanted) {
      return wanted;
    }
    Batch all = concatenate(held);
    held.clear();
    rows = 0;
    wanted = sink.accept(all);
    return wanted;
  }

  @Override
  public void giveUpIds() {
    flush();
  }

  @Override
  public boolean gathers() {
    return false;
  }

  /** One batch with the rows of one or more. */
  static Batch concatenate(List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int total = 0;
    for (Batch batch : batches) {
      total += batch.size();
    }
    int[][] columns = new int[batches.getFirst().columns().length][];
    int at = 0;
    for (Batch batch : batches) {
      for (int slot = 0; slot < columns.length; slot++) {
        int[] column = batch.column(slot);
        if (column != null) {
          if (columns[slot] == null) {
            columns[slot] = new int[total];
          }
          System.arraycopy(column, 0, columns[slot], at, batch.size());
        }
      }
      at += batch.size();
    }
    return new Batch(columns, total);
  }
}
