package dev.hindsight.engine;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.functions.Accumulator;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** GROUP BY and aggregates, by hashing. */
final class GroupOperator implements Operator {
  private final Operator source;
  private final int[] keys;
  private final List<Aggregate> aggregates;
  private final List<Supplier<Accumulator>> factories;

  GroupOperator(Plan.Group group) {
    source = Operators.compile(group.input());
    keys = group.keys();
    aggregates = group.aggregates();
    factories = aggregates.stream().map(Accumulator::compile).toList();
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    TupleSet groups = new TupleSet(keys.length);
    Accumulator[] accumulators = new Accumulator[factories.size()];
    Arrays.setAll(accumulators, i -> factories.get(i).get());
    long[] reserved = {0};
    source.run(
        run,
        input,
        batch -> {
          int[][] keyColumns = batch.columns(keys);
          for (int row = 0; row < batch.size(); row++) {
            int group = groups.add(keyColumns, row);
            for (Accumulator accumulator : accumulators) {
              accumulator.add(run, batch.columns(), row, group);
            }
            run.spend(2);
          }
          long bytes = Table.bytes(keys.length, groups.size());
          for (Accumulator accumulator : accumulators) {
            bytes += accumulator.bytesUsed();
          }

          run.reserve(bytes - reserved[0]);
          reserved[0] = bytes;
          return true;
        });
    // With no keys there is one group, even of nothing.
    int count = keys.length == 0 ? 1 : groups.size();
    boolean wanted = true;
    for (int first = 0; wanted && first < count; first += run.batchRows()) {
      int size = Math.min(run.batchRows(), count - first);
      int[][] columns = new int[input.columns().length][];
      for (int i = 0; i < keys.length; i++) {
        columns[keys[i]] = Arrays.copyOfRange(groups.column(i), first, first + size);
      }
      for (int i = 0; i < accumulators.length; i++) {
        int[] results = new int[size];
        for (int row = 0; row < size; row++) {
          results[row] = accumulators[i].result(run, first + row);
        }
        columns[aggregates.get(i).slot()] = results;
      }
      wanted = sink.accept(new Batch(columns, size));
    }
    run.release(reserved[0]);
    return wanted;
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }
}
