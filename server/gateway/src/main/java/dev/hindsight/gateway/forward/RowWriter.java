package dev.hindsight.gateway.forward;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import java.util.Arrays;

/**
 * Packs a query's rows for another gateway. {@link RowReader} reads them.
 *
 * <pre>
 * the plan's id, its source, and for each batch: rows, columns, each column's cells
 * cell: 0 (unbound), 1 and a term, or 2 + the number of an earlier term of the batch
 * term: how many bytes it shares with the start of the term before, and the rest
 * </pre>
 */
final class RowWriter implements ResultSink {
  static final int UNBOUND = 0;
  static final int NEW_TERM = 1;
  static final int FIRST_REFERENCE = 2;

  /** Of the terms in full. A longer answer has to stream, which only its own gateway can do. */
  static final int MAX_BYTES = 4 << 20;

  private static final int MOST_REMEMBERED = 1024;

  /** In a buffer that doubles, and in the reply. */
  private static final int COPIES_OF_ROWS = 3;

  /** Ends a run whose answer is too long. Its plan is not to blame. */
  static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLong() {
      super(null, null, false, false);
    }
  }

  private final Encoder out;
  private final MemoryAccount.Holding memory;
  private Slice term = new Slice();
  private Slice before = new Slice();
  private long bytes;
  private boolean fromView;
  private String plan = "";
  private PlanSource source = PlanSource.BASELINE;

  RowWriter(Encoder empty, MemoryAccount.Holding memory) {
    out = empty;
    this.memory = memory;
  }

  @Override
  public void plan(String id, PlanSource planSource) {
    plan = id;
    source = planSource;
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    out.number(count).number(columns.length);
    // An id and its number. A term that loses its slot is only sent again.
    long[] slots =
        new long
            [Math.min(MOST_REMEMBERED, Integer.highestOneBit((count * columns.length) | 1) * 2)];
    int numbered = 0;
    spend(count * (columns.length + 1L));
    for (int[] column : columns) {
      int[][] alone = {column};
      for (int row = 0; row < count; row++) {
        terms.readAhead(alone, row, count);
        int id = column[row];
        int slot = ((id * 0x9E3779B1) >>> 16) & (slots.length - 1);
        if (id == Terms.UNBOUND) {
          out.number(UNBOUND);
        } else if ((int) (slots[slot] >>> 32) == id) {
          out.number(FIRST_REFERENCE + (long) (int) slots[slot]);
        } else {
          terms.read(id, term);
          writeTerm(numbered == 0 ? 0 : shared());
          slots[slot] = ((long) id << 32) | numbered++;
        }
      }
    }
  }

  @Override
  public void served(Served by) {
    fromView = by == Served.VIEW;
  }

  boolean isFromView() {
    return fromView;
  }

  private int shared() {
    int at =
        Arrays.mismatch(
            term.array(), term.offset(), term.end(), before.array(), before.offset(), before.end());
    return at < 0 ? term.length() : at;
  }

  private void writeTerm(int shared) {
    spend(term.length());
    int rest = term.length() - shared;
    out.number(NEW_TERM).number(shared).number(rest).raw(term.array(), term.end() - rest, rest);
    Slice spare = before;
    before = term;
    term = spare;
  }

  private void spend(long more) {
    bytes += more;
    if (bytes > MAX_BYTES) {
      throw new TooLong();
    }
    memory.resize(COPIES_OF_ROWS * (out.size() + more));
  }

  @Override
  public boolean reset() {
    out.clear();
    bytes = 0;
    return true;
  }

  /** The message that starts with a head and ends with these rows. */
  byte[] after(Encoder head) {
    return head.string(plan).number(source.ordinal()).followedBy(out);
  }
}
