package dev.hindsight.operators;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;

/** Turns rows that were written out as terms into batches, and forgets their terms as it goes. */
final class TermRows {
  /** Writing out or reading back a row costs about as much as hashing this many. */
  static final int EFFORT = 8;

  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final Run run;
  private final int width;
  private final Sink sink;
  private final Slice slice = new Slice();
  private int[][] columns;
  private int size;
  private long bytes;

  /** It may be made only where nothing holds an id but {@link IdHolder}s. */
  TermRows(Run run, int width, Sink sink) {
    this.run = run;
    this.width = width;
    this.sink = sink;
    columns = new int[width][];
    run.forgetTermsIfMany();
  }

  /** The terms of one of a set's tuples, in one array. Equal tuples give equal bytes. */
  static byte[] encode(Run run, TupleSet tuples, int width, int tuple) {
    Encoder out = new Encoder();
    Slice term = new Slice();
    for (int i = 0; i < width; i++) {
      int id = tuples.column(i)[tuple];
      if (id == Terms.UNBOUND) {
        out.number(0);
      } else {
        run.terms().read(id, term);
        out.slice(term);
      }
    }
    run.spend(EFFORT);
    return out.toBytes();
  }

  /** Binds slots of the current row to what {@link #encode} gave. */
  void setAll(int[] slots, byte[] tuple) {
    Decoder in = new Decoder(tuple);
    for (int slot : slots) {
      in.slice(slice);
      set(slot, slice.array(), slice.offset(), slice.length());
    }
  }

  /** Binds a slot of the current row to an encoded term. With no bytes it stays unbound. */
  void set(int slot, byte[] array, int offset, int length) {
    if (length > 0) {
      if (columns[slot] == null) {
        columns[slot] = new int[run.batchRows()];
      }
      columns[slot][size] = run.terms().intern(array, offset, length);
      bytes += length;
    }
  }

  /** Ends the current row, and says whether more are wanted. */
  boolean endRow() {
    run.passed(1);
    return (++size < run.batchRows() && bytes < MAX_BATCH_BYTES) || flush();
  }

  boolean flush() {
    int count = size;
    Batch rows = new Batch(columns, run.batchRows()).where(row -> row < count);
    columns = new int[width][];
    size = 0;
    bytes = 0;
    boolean wanted = rows.pushTo(sink);
    run.forgetTermsIfMany();
    return wanted;
  }
}
