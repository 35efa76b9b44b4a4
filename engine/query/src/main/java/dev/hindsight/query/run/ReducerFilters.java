package dev.hindsight.query.run;

import dev.hindsight.core.Term;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.KeyFilter;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.query.plan.Leaves;

/** Makes the filters that go with a fragment, of the values that later patterns allow. */
final class ReducerFilters {
  /** With more, the filter would be most of each request. */
  private static final int MOST_VALUES = 1 << 15;

  private static final int BITS_PER_VALUE = 14;
  private static final Term EVERYTHING = Term.wrap(KeyFilter.ofEverything().toBytes());

  private ReducerFilters() {}

  /** As a parameter. It passes every value if the chain proves to have too many rows. */
  static Term of(QueryRun run, Leaves.Reducer reducer) {
    return run.local(reducer, () -> make(run, reducer));
  }

  private static Term make(QueryRun run, Leaves.Reducer reducer) {
    TupleSet values = new TupleSet(1);
    int[] slot = {reducer.slot()};
    long[] room = {reducer.mostRows() + run.batchRows()};
    reducer
        .chain()
        .run(
            run,
            Batch.unit(run.slots()),
            rows -> {
              values.addAll(rows.columns(slot), 0, rows.size(), new int[rows.size()]);
              room[0] -= rows.size();
              return room[0] >= 0 && values.size() <= MOST_VALUES;
            });
    if (room[0] < 0 || values.size() > MOST_VALUES) {
      return EVERYTHING;
    }
    long[] hashes = new long[values.size()];
    run.hashes(values.column(0), 0, hashes.length, hashes);
    KeyFilter filter = new KeyFilter(KeyFilter.wordsFor(hashes.length, BITS_PER_VALUE));
    for (long hash : hashes) {
      filter.add(hash);
    }
    run.reserve((long) Long.BYTES * filter.words());
    run.took(Shortcut.FILTERED_IN_STORE);
    return Term.wrap(filter.toBytes());
  }
}
