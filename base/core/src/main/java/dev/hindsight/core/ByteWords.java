package dev.hindsight.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Works on byte arrays eight bytes at a time. A word's first byte is its lowest. */
public final class ByteWords {
  /** Times a byte, the word that has it in every place. */
  public static final long EACH_BYTE = 0x0101010101010101L;

  private static final long LOW_BITS = 0x7f * EACH_BYTE;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteWords() {}

  public static long get(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  public static void set(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /** The top bit of each byte that is an ASCII character. */
  public static long places(long word, char wanted) {
    long others = word ^ wanted * EACH_BYTE;
    return ~(((others & LOW_BITS) + LOW_BITS) | others | LOW_BITS);
  }

  /**
   * Where an ASCII character first is in a range, or else the range's end. The array must go on for
   * a word after that.
   */
  public static int indexOf(byte[] bytes, char wanted, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long found = places(get(bytes, at), wanted);
      if (found != 0) {
        return Math.min(to, at + Long.numberOfTrailingZeros(found) / Byte.SIZE);
      }
    }
    return to;
  }
}
