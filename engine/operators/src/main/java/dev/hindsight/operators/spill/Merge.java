package dev.hindsight.operators.spill;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Sorted lists of records, read as one. Of equal keys, that of an earlier list comes first. */
final class Merge implements SpillFile.Reader {
  /** A list and its next record. */
  private static final class Head implements Comparable<Head> {
    final int number;
    final SpillFile.Reader reader;
    byte[][] record;

    Head(int number, SpillFile.Reader reader, byte[][] record) {
      this.number = number;
      this.reader = reader;
      this.record = record;
    }

    @Override
    public int compareTo(Head other) {
      int order = Arrays.compareUnsigned(record[0], other.record[0]);
      return order != 0 ? order : Integer.compare(number, other.number);
    }
  }

  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  Merge(List<SpillFile.Reader> lists) {
    for (SpillFile.Reader reader : lists) {
      byte[][] first = reader.next();
      if (first != null) {
        heads.add(new Head(heads.size(), reader, first));
      }
    }
  }

  @Override
  public byte @Nullable [][] next() {
    Head least = heads.poll();
    if (least == null) {
      return null;
    }
    byte[][] record = least.record;
    byte[][] next = least.reader.next();
    if (next != null) {
      least.record = next;
      heads.add(least);
    }
    return record;
  }
}
