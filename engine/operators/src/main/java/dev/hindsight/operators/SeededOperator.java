package dev.hindsight.operators;

/** Runs a subquery on just the keys that its input has, each key once while they are few. */
record SeededOperator(Operator body, int[] keys, int[] slots) implements Operator {
  private static final int REMEMBERED_BATCHES = 8;

  /** The keys that one run has given the body, and its solutions for them. */
  private final class Memory {
    final TupleSet asked = new TupleSet(keys.length);
    final JoinTable solutions = new JoinTable(slots);
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Memory memory = run.local(this, Memory::new);
    int[][] columns = input.columns(keys);
    Batch fresh = input.only(keys).where(row -> memory.asked.addIfNew(columns, row));
    if (fresh.size() > 0) {
      body.run(
          run,
          fresh,
          found -> {
            memory.solutions.addAll(found.columns(slots), found.size());
            run.reserve(JoinTable.bytes(slots.length, found.size()));
            return true;
          });
    }
    boolean wanted = memory.solutions.join(run, input, sink);
    if (memory.asked.size() + memory.solutions.size() > REMEMBERED_BATCHES * run.batchRows()) {
      run.forget(this);
      run.release(JoinTable.bytes(slots.length, memory.solutions.size()));
    }
    return wanted;
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (run.existing(this) == null) {
      body.prefetch(run, input.only(keys));
    }
  }
}
