package dev.hindsight.query.run;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.RowsWriter;

/** Writes a request's keys term by term, as replicas below cluster level 3 read them. */
final class KeyWriter implements RowsWriter {
  private final Terms terms;
  private final Encoder keys = new Encoder();
  private final Slice slice = new Slice();
  private int rows;

  KeyWriter(Terms terms) {
    this.terms = terms;
  }

  @Override
  public int add(int[][] columns, int from, int to, long mostBytes) {
    for (int[] column : columns) {
      if (column[from] == Terms.UNBOUND) {
        keys.number(0);
      } else {
        terms.read(column[from], slice);
        keys.slice(slice);
      }
    }
    rows++;
    return from + 1;
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public long bytes() {
    return keys.size();
  }

  @Override
  public long bytesHeld() {
    return keys.array().length;
  }

  @Override
  public byte[] after(Encoder head) {
    return head.followedBy(keys);
  }
}
