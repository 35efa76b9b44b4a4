package dev.hindsight.compact.table;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;

/** A growing list of pairs, each with a number such as its source. For one thread. */
public final class Rows {
  private static final int DIGIT_BITS = 11;
  private static final int MOST_INSERTION_SORTED = 48;

  long[] pairs = new long[16];
  int[] tags = new int[16];
  int size;
  private long[] sparePairs = {};
  private int[] spareTags = {};

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public void add(long pair, int tag) {
    if (size == pairs.length) {
      pairs = Arrays.copyOf(pairs, size + size / 2);
      tags = Arrays.copyOf(tags, pairs.length);
    }
    pairs[size] = pair;
    tags[size++] = tag;
  }

  public void addAll(long[] morePairs, int[] moreTags, int from, int to) {
    int end = size + to - from;
    if (end > pairs.length) {
      pairs = Arrays.copyOf(pairs, Math.max(end, size + size / 2));
      tags = Arrays.copyOf(tags, pairs.length);
    }
    System.arraycopy(morePairs, from, pairs, size, to - from);
    System.arraycopy(moreTags, from, tags, size, to - from);
    size = end;
  }

  public void addAll(Rows more) {
    addAll(more.pairs, more.tags, 0, more.size);
  }

  public void encode(Encoder out) {
    out.number(size);
    for (int at = 0; at < size; at++) {
      out.number(pairs[at]).number(tags[at]);
    }
  }

  public static Rows decode(Decoder in) {
    Rows rows = new Rows();
    for (int left = in.count(); left > 0; left--) {
      rows.add(in.number(), in.natural());
    }
    return rows;
  }

  /** Sorts by pair, with a radix sort that passes over the bits in which all agree. */
  public void sort() {
    long varying = 0;
    long descents = 0;
    for (int i = 1; i < size; i++) {
      varying |= pairs[i] ^ pairs[0];
      descents |= pairs[i] - pairs[i - 1];
    }
    if (descents < 0 && size <= MOST_INSERTION_SORTED) {
      sortByInsertion();
      return;
    }
    while (descents < 0 && varying != 0) {
      int shift = Long.numberOfTrailingZeros(varying);
      sortByDigit(shift);
      varying &= ~(((1L << DIGIT_BITS) - 1) << shift);
    }
  }

  private void sortByInsertion() {
    for (int i = 1; i < size; i++) {
      long pair = pairs[i];
      int tag = tags[i];
      int at = i;
      for (; at > 0 && pairs[at - 1] > pair; at--) {
        pairs[at] = pairs[at - 1];
        tags[at] = tags[at - 1];
      }
      pairs[at] = pair;
      tags[at] = tag;
    }
  }

  private void sortByDigit(int shift) {
    int mask = (1 << DIGIT_BITS) - 1;
    int[] starts = new int[mask + 2];
    for (int i = 0; i < size; i++) {
      starts[((int) (pairs[i] >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit <= mask; digit++) {
      starts[digit] += starts[digit - 1];
    }
    long[] toPairs = sparePairs.length < pairs.length ? new long[pairs.length] : sparePairs;
    int[] toTags = spareTags.length < pairs.length ? new int[pairs.length] : spareTags;
    for (int i = 0; i < size; i++) {
      int at = starts[(int) (pairs[i] >>> shift) & mask]++;
      toPairs[at] = pairs[i];
      toTags[at] = tags[i];
    }
    sparePairs = pairs;
    spareTags = tags;
    pairs = toPairs;
    tags = toTags;
  }
}
