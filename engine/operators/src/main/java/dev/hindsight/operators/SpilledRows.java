package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.operators.spill.ExternalSort;
import java.util.ArrayList;
import java.util.List;

/** The rows of an ORDER BY that did not fit in memory. A record is a row's keys, then its terms. */
final class SpilledRows implements AutoCloseable {
  private static final byte[] UNBOUND = {};

  private final Run run;
  private final List<Algebra.SortKey> keys;
  private final List<Evaluator> evaluators;
  private final ExternalSort sort;

  /** Those that any row so far has bound, in the order of a record's fields. */
  private final List<Integer> slots = new ArrayList<>();

  SpilledRows(Run run, List<Algebra.SortKey> keys, List<Evaluator> evaluators) {
    this.run = run;
    this.keys = keys;
    this.evaluators = evaluators;
    sort = run.externalSort();
  }

  void add(Batch batch) {
    for (int slot = 0; slot < batch.columns().length; slot++) {
      if (batch.column(slot) != null && !slots.contains(slot)) {
        slots.add(slot);
      }
    }
    Encoder key = new Encoder();
    for (int row = 0; row < batch.size(); row++) {
      key.clear();
      for (int i = 0; i < keys.size(); i++) {
        Term value = evaluators.get(i).term(run, batch.columns(), row);
        TermOrder.write(key, value, keys.get(i).descending());
      }
      byte[][] record = new byte[1 + slots.size()][];
      record[0] = key.toBytes();
      for (int i = 0; i < slots.size(); i++) {
        int id = batch.value(slots.get(i), row);
        record[1 + i] = id == Terms.UNBOUND ? UNBOUND : run.terms().term(id).bytes();
      }
      sort.add(record);
      run.spend(TermRows.EFFORT);
    }
  }

  /** Pushes the first rows in order, and says whether more would be wanted. */
  boolean pushTo(TermRows rows, long needed) {
    byte[][] record;
    for (long left = needed; left > 0 && (record = sort.next()) != null; left--) {
      for (int i = 1; i < record.length; i++) {
        rows.set(slots.get(i - 1), record[i], 0, record[i].length);
      }
      run.spend(TermRows.EFFORT);
      if (!rows.endRow()) {
        return false;
      }
    }
    return rows.flush();
  }

  @Override
  public void close() {
    sort.close();
  }
}
