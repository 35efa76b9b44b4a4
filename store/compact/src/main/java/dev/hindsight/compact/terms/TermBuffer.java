package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import java.util.Arrays;

/** Some terms in the order of their bytes, on their way into pieces. */
final class TermBuffer {
  private static final int MOST_TERMS = 1 << 16;
  private static final int MOST_BYTES = 2 << 20;

  byte[] bytes = new byte[256];
  int count;
  private int[] starts = new int[16];
  private int[] sharedLengths = new int[16];

  void add(Slice term) {
    add(term, sharedWithLast(term));
  }

  /** The length of the prefix that a term shares with the last one here, if there is any. */
  int sharedWithLast(Slice term) {
    if (count == 0) {
      return 0;
    }
    int differs =
        Arrays.mismatch(
            bytes, starts[count - 1], starts[count], term.array(), term.offset(), term.end());
    return differs < 0 ? term.length() : differs;
  }

  /** Adds a term that shares so much with the one before it. */
  void add(Slice term, int shared) {
    int end = starts[count] + term.length();
    if (end > bytes.length) {
      bytes =
          Arrays.copyOf(bytes, Math.max(end, Math.min(2 * bytes.length, MOST_BYTES + (1 << 12))));
    }
    if (count + 2 > starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
      sharedLengths = Arrays.copyOf(sharedLengths, starts.length);
    }
    sharedLengths[count] = shared;
    System.arraycopy(term.array(), term.offset(), bytes, starts[count], term.length());
    starts[++count] = end;
  }

  boolean isFull() {
    return count == MOST_TERMS || starts[count] >= MOST_BYTES;
  }

  int start(int term) {
    return starts[term];
  }

  int length(int term) {
    return starts[term + 1] - starts[term];
  }

  int sharedWithPrevious(int term) {
    return sharedLengths[term];
  }

  /** The length of the prefix that two terms share. */
  int shared(int one, int other) {
    int differs =
        Arrays.mismatch(
            bytes, starts[one], starts[one + 1], bytes, starts[other], starts[other + 1]);
    return differs < 0 ? length(one) : differs;
  }

  byte[] prefix(int term, int length) {
    return Arrays.copyOfRange(bytes, starts[term], starts[term] + length);
  }
}
