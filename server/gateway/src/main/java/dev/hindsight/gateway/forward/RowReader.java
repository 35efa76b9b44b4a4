package dev.hindsight.gateway.forward;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.core.ThreadLocalBuffers;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.ResultSink;
import java.util.Arrays;

/** Passes on the rows that a {@link RowWriter} packed. It holds the terms of one batch. */
final class RowReader implements Terms {
  private static final int MAX_SPARE_BYTES = 256 << 10;
  private static final ThreadLocalBuffers<RowReader> SPARES =
      new ThreadLocalBuffers<>(RowReader::new, spare -> spare.text.length <= MAX_SPARE_BYTES);

  private final Slice rest = new Slice();
  private byte[] text = new byte[16 << 10];

  /** Where each term ends, from 1. */
  private int[] ends = new int[512];

  private int terms;

  private RowReader() {}

  /** The holding is charged the terms, which stay for as long as the sink waits for its client. */
  static void read(Decoder in, ResultSink sink, MemoryAccount.Holding memory) {
    sink.plan(in.string(), in.oneOf(PlanSource.values()));
    RowReader reader = SPARES.borrow();
    while (in.hasMore()) {
      int count = in.natural();
      int[][] columns = new int[in.natural()][count];
      reader.terms = 0;
      for (int[] column : columns) {
        for (int row = 0; row < count; row++) {
          column[row] = reader.readCell(in);
        }
      }
      memory.resize(reader.text.length + (long) Integer.BYTES * count * columns.length);
      sink.rows(columns, count, reader);
    }
    SPARES.giveBack(reader);
  }

  private int readCell(Decoder in) {
    int cell = in.below(RowWriter.FIRST_REFERENCE + terms);
    if (cell != RowWriter.NEW_TERM) {
      return cell == RowWriter.UNBOUND ? UNBOUND : cell - RowWriter.FIRST_REFERENCE + 1;
    }
    int start = ends[terms];
    int before = ends[Math.max(0, terms - 1)];
    int shared = in.below(start - before + 1);
    in.slice(rest);
    int end = start + shared + rest.length();
    if (end > text.length) {
      text = Arrays.copyOf(text, 2 * end);
    }
    if (++terms == ends.length) {
      ends = Arrays.copyOf(ends, 2 * terms);
    }
    System.arraycopy(text, before, text, start, shared);
    System.arraycopy(rest.array(), rest.offset(), text, start + shared, rest.length());
    ends[terms] = end;
    return terms;
  }

  @Override
  public int intern(byte[] array, int offset, int length) {
    throw new UnsupportedOperationException("an answer takes no new terms");
  }

  @Override
  public void read(int id, Slice into) {
    into.set(text, ends[id - 1], ends[id] - ends[id - 1]);
  }
}
