package dev.hindsight.operators.fragment;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.RowsWriter;
import dev.hindsight.operators.ShardRun;
import dev.hindsight.operators.TupleSet;

/** Writes the rows of a {@link Page} cell by cell, as gateways below cluster level 3 read them. */
final class CellWriter implements RowsWriter {
  private final ShardRun run;
  private final Encoder body = new Encoder(4096);
  private final Slice slice = new Slice();
  private final TupleSet sentTerms = new TupleSet(1);
  private final int[][] column = new int[1][];
  private int rows;
  private long longTermBytes;

  CellWriter(ShardRun run) {
    this.run = run;
  }

  @Override
  public int add(int[][] columns, int from, int to, long mostBytes) {
    int end = Math.min(to, from + Terms.READ_AHEAD);
    for (int i = 1; i < columns.length; i++) {
      column[0] = columns[i];
      run.willRead(column, from, end);
    }
    int row = from;
    do {
      body.number(columns[0][row]);
      for (int i = 1; i < columns.length; i++) {
        column[0] = columns[i];
        addCell(row);
      }
      rows++;
    } while (++row < end && body.size() < mostBytes);
    return row;
  }

  private void addCell(int row) {
    int id = column[0][row];
    if (id == Terms.UNBOUND) {
      body.number(Page.UNBOUND);
      return;
    }
    int fresh = sentTerms.size();
    int number = sentTerms.add(column, row);
    if (number == fresh) {
      run.read(id, slice);
      if (slice.length() > LONG_TERM_BYTES) {
        // The page's buffer is copied into the reply, and that into the connection's.
        longTermBytes += 2L * slice.length();
        run.reserve(0);
      }
      body.number(Page.NEW_TERM).slice(slice);
    } else {
      body.number((long) Page.FIRST_REFERENCE + number);
    }
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public long bytes() {
    return body.size();
  }

  @Override
  public long bytesHeld() {
    return body.array().length + longTermBytes + slice.ownBytes();
  }

  @Override
  public byte[] after(Encoder head) {
    return head.followedBy(body);
  }
}
