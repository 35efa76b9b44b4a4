package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A short text to look for in UTF-8 bytes, eight places at a time. A place is compared in full only
 * if its first and last bytes fit.
 *
 * @param lowered whether the searched text's letters are read in lower case
 */
@SuppressWarnings("ArrayRecordComponent") // Words are never compared.
record Word(byte[] bytes, boolean lowered, long signature) {
  static final int MAX_BYTES = 64;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;
  private static final long CASE_BITS = 0x20 * ONES;

  /** A longer text would have nearly every bit. */
  private static final int MAX_SIGNED_BYTES = 160;

  Word(byte[] bytes, boolean lowered) {
    this(bytes, lowered, signature(bytes, 0, bytes.length));
  }

  /**
   * A bit for each pair of neighbouring bytes, in either case. A text has all the bits of any word
   * in it. Outside ASCII it has every bit, and it is never 0.
   */
  static long signature(byte[] text, int start, int end) {
    if (end - start > MAX_SIGNED_BYTES) {
      return -1;
    }
    long bits = 1;
    for (int at = start; at < end; at++) {
      bits |= text[at] >> (Byte.SIZE - 1);
      if (at > start) {
        bits |=
            1L << ((((text[at - 1] | 0x20) << Byte.SIZE | text[at] | 0x20) * 0x9E3779B1) >>> 26);
      }
    }
    return bits;
  }

  /** Whether a text's signature, which may be 0 for none, rules it out. */
  boolean isMissingFrom(long ofText) {
    return ofText != 0 && (signature & ~ofText) != 0;
  }

  /** Whether it occurs in a term's text; null where the bytes alone do not tell. */
  @Nullable Boolean occursIn(Slice term) {
    byte[] text = term.array();
    int start = term.textOffset();
    int end = term.end();
    // Reads run up to seven bytes past the end. Outside ASCII, case is more than one bit.
    if (text.length - end < Long.BYTES || (lowered && !isAscii(text, start, end))) {
      return null;
    }
    int last = bytes.length - 1;
    long firsts = (bytes[0] & 0xFF) * ONES;
    long lasts = (bytes[last] & 0xFF) * ONES;
    for (int at = start; at + last < end; at += Long.BYTES) {
      long unlike =
          (((long) LONGS.get(text, at) ^ firsts) | ((long) LONGS.get(text, at + last) ^ lasts))
              & ~CASE_BITS;
      for (long fits = (unlike - ONES) & ~unlike & HIGH_BITS; fits != 0; fits &= fits - 1) {
        int place = at + Long.numberOfTrailingZeros(fits) / Byte.SIZE;
        if (place + last < end && standsAt(text, place)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean standsAt(byte[] text, int place) {
    for (int i = 0; i < bytes.length; i++) {
      int next = text[place + i];
      if (bytes[i] != (lowered && next >= 'A' && next <= 'Z' ? next + 'a' - 'A' : next)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAscii(byte[] text, int start, int end) {
    long all = 0;
    for (int at = start; at < end; at += Long.BYTES) {
      all |= (long) LONGS.get(text, at) << (Byte.SIZE * Math.max(0, at + Long.BYTES - end));
    }
    return (all & HIGH_BITS) == 0;
  }
}
