package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.OrderedBytes;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.operators.spill.ExternalSort;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of an ORDER BY that did not fit in memory. A record is a row's keys, then its terms.
 * Those that break ties are in the keys alone, which end with the place where they begin.
 */
final class SpilledRows implements AutoCloseable {
  private static final byte[] UNBOUND = {};

  private final Run run;
  private final List<Algebra.SortKey> keys;
  private final List<Evaluator> evaluators;
  private final ExternalSort sort;
  private final Encoder term = new Encoder();

  private final List<Integer> tieSlots;

  /** The others that any row so far has bound, in the order of a record's fields. */
  private final List<Integer> slots = new ArrayList<>();

  SpilledRows(Run run, List<Algebra.SortKey> keys, List<Evaluator> evaluators) {
    this.run = run;
    this.keys = keys;
    this.evaluators = evaluators;
    sort = run.externalSort();
    tieSlots =
        keys.stream()
            .filter(Algebra.SortKey::breaksTies)
            .flatMap(key -> key.value().slots().boxed())
            .toList();
  }

  void add(Batch batch) {
    for (int slot = 0; slot < batch.columns().length; slot++) {
      if (batch.column(slot) != null && !slots.contains(slot) && !tieSlots.contains(slot)) {
        slots.add(slot);
      }
    }
    Encoder key = new Encoder();
    for (int row = 0; row < batch.size(); row++) {
      key.clear();
      for (int i = 0; i < keys.size() - tieSlots.size(); i++) {
        Term value = evaluators.get(i).term(run, batch.columns(), row);
        TermOrder.write(key, value, keys.get(i).descending());
      }
      writeTies(key, batch, row);
      byte[][] record = new byte[1 + slots.size()][];
      record[0] = key.toBytes();
      for (int i = 0; i < slots.size(); i++) {
        record[1 + i] = bytesOf(batch.value(slots.get(i), row));
      }
      sort.add(record);
      run.spend(TermRows.EFFORT + (long) keys.size() + slots.size());
    }
  }

  private byte[] bytesOf(int id) {
    return id == Terms.UNBOUND ? UNBOUND : run.terms().term(id).bytes();
  }

  private void writeTies(Encoder key, Batch batch, int row) {
    byte[] start = ByteBuffer.allocate(Integer.BYTES).putInt(key.size()).array();
    for (int slot : tieSlots) {
      OrderedBytes.write(key, bytesOf(batch.value(slot, row)), 0);
    }
    key.raw(start, 0, start.length);
  }

  private void readTies(byte[] key, TermRows rows) {
    int at = ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
    for (int slot : tieSlots) {
      term.clear();
      at = OrderedBytes.read(key, at, term);
      rows.set(slot, term.array(), 0, term.size());
    }
  }

  /** Pushes the first rows in order, and says whether more would be wanted. */
  boolean pushTo(TermRows rows, long needed) {
    byte[][] record;
    for (long left = needed; left > 0 && (record = sort.next()) != null; left--) {
      readTies(record[0], rows);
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
