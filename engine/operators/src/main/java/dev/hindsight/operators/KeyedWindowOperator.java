package dev.hindsight.operators;

/**
 * OFFSET and LIMIT for the rows of each key. Its input has each tuple of the keys once, and its
 * source keeps them. It stops the source once every key has enough.
 */
public final class KeyedWindowOperator implements Operator {
  private final Operator source;
  private final int[] keys;
  private final long offset;
  private final long limit;

  public KeyedWindowOperator(Plan source, int[] keys, long offset, long limit) {
    this.source = Operators.compile(source);
    this.keys = keys;
    this.offset = offset;
    this.limit = limit;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (limit == 0) {
      return true;
    }
    TupleSet tuples = new TupleSet(keys.length);
    long[] seen = new long[input.size()];
    int[] open = {input.size()};
    boolean[] wanted = {true};
    source.run(
        run,
        input,
        batch -> {
          int[][] columns = batch.columns(keys);
          Batch kept =
              batch.where(
                  row -> {
                    long place = seen[tuples.add(columns, row)]++ - offset;
                    open[0] -= place == limit - 1 ? 1 : 0;
                    return place >= 0 && place < limit;
                  });
          run.passed(batch.size());
          wanted[0] = kept.pushTo(sink);
          return wanted[0] && open[0] > 0;
        });
    return wanted[0];
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }
}
