package dev.hindsight.quads;

import dev.hindsight.core.ByteWords;
import dev.hindsight.core.Slice;
import java.util.Arrays;

/**
 * Stands on one term after another, in ascending order. Only the bytes in which a term differs from
 * the last are written. For one thread.
 */
public abstract class TermScan {
  private byte[] bytes = new byte[128];
  private int length;

  /** Reads the terms from an ordinal on. */
  static TermScan of(QuadSource.TermReader terms, int first) {
    return new TermScan() {
      private final Slice term = new Slice();
      private int ordinal = first;

      @Override
      public int next() {
        terms.read(ordinal++, term);
        return replace(term);
      }
    };
  }

  /** Moves to the next term, and returns the length that it shares with the last. */
  public abstract int next();

  /** The term starts the array, which goes on for {@link Slice#SLACK} bytes after it. */
  public final byte[] bytes() {
    return bytes;
  }

  public final int length() {
    return length;
  }

  /** Takes a whole term, and returns what {@link #next} does. */
  protected final int replace(Slice term) {
    int differs = Arrays.mismatch(bytes, 0, length, term.array(), term.offset(), term.end());
    fit(term.length());
    System.arraycopy(term.array(), term.offset(), bytes, 0, length);
    return differs < 0 ? length : differs;
  }

  /**
   * Like {@link #replace}, for a term that begins with so many bytes of the last. The array of its
   * other bytes must go on for a word after them.
   */
  protected final int replaceTail(int kept, byte[] text, int from, int count) {
    int shared = Math.min(length, kept + count);
    fit(kept + count);
    byte[] term = bytes;
    int at = 0;
    for (long differences = 0; at < count && differences == 0; at += Long.BYTES) {
      long word = ByteWords.get(text, from + at);
      differences = word ^ ByteWords.get(term, kept + at);
      ByteWords.set(term, kept + at, word);
      if (differences != 0) {
        shared = Math.min(shared, kept + at + (Long.numberOfTrailingZeros(differences) >>> 3));
      }
    }
    if (at < count) {
      System.arraycopy(text, from + at, term, kept + at, count - at);
    }
    return shared;
  }

  private void fit(int next) {
    if (next > bytes.length - Slice.SLACK) {
      bytes = Arrays.copyOf(bytes, Math.max(next + Slice.SLACK, bytes.length + bytes.length / 2));
    }
    length = next;
  }
}
