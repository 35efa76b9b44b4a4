package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import java.util.ArrayList;
import java.util.List;

/**
 * ORDER BY for the rows of each key, of which only the first few are needed. It sorts and cuts as
 * it goes, so its memory follows the rows that are needed.
 */
public final class KeyedOrderOperator implements Operator {
  private static final int BATCHES_BETWEEN_CUTS = 4;

  private final Operator source;
  private final Operator sort;
  private final int[] keys;
  private final long needed;

  /** Its input has each tuple of the keys once, and its source keeps them. */
  public KeyedOrderOperator(Plan source, int[] keys, List<Algebra.SortKey> order, long needed) {
    this.source = Operators.compile(source);
    this.keys = keys;
    this.needed = needed;
    List<Algebra.SortKey> all = new ArrayList<>();
    // With the keys first, the costly tie-breaks are needed only among the rows of one key.
    for (int key : keys) {
      all.add(Algebra.SortKey.tieBreak(key));
    }
    all.addAll(order);
    Plan given = new Plan.External((_, rows, sink) -> sink.accept(rows));
    sort = Operators.compile(new Plan.Order(given, all, Long.MAX_VALUE));
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Held held = new Held(run, input);
    try {
      source.run(run, input, held);
      held.cut();
      return held.batches.stream().allMatch(sink::accept);
    } finally {
      run.release(held.rowBytes * held.rows);
    }
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }

  private final class Held implements Sink {
    final List<Batch> batches = new ArrayList<>();
    final long rowBytes;
    private final Run run;
    private final int keyCount;
    long rows;
    private long keptByCut;

    Held(Run run, Batch input) {
      this.run = run;
      keyCount = input.size();
      rowBytes = JoinTable.bytes(input.columns().length / 2, 1);
    }

    @Override
    public boolean accept(Batch batch) {
      add(batch);
      if (rows > 2 * keptByCut + (long) BATCHES_BETWEEN_CUTS * run.batchRows()) {
        cut();
      }
      return true;
    }

    private void add(Batch batch) {
      batches.add(batch);
      rows += batch.size();
      run.reserve(rowBytes * batch.size());
    }

    void cut() {
      if (batches.isEmpty()) {
        return;
      }
      Batch all = Buffer.concatenate(batches);
      batches.clear();
      run.release(rowBytes * rows);
      rows = 0;
      TupleSet tuples = new TupleSet(keys.length);
      long[] seen = new long[keyCount];
      sort.run(
          run,
          all,
          sorted -> {
            int[][] columns = sorted.columns(keys);
            Batch first = sorted.where(row -> seen[tuples.add(columns, row)]++ < needed);
            if (first.size() > 0) {
              add(first);
            }
            return true;
          });
      keptByCut = rows;
    }
  }
}
