package dev.hindsight.functions;

import dev.hindsight.core.Encoder;

/**
 * Writes bytes so that they keep their order whatever follows them: a zero is followed by a one,
 * and two zeros end them.
 */
public final class OrderedBytes {
  private OrderedBytes() {}

  /** Writes an array from some place on. */
  public static void write(Encoder out, byte[] bytes, int from) {
    int copied = from;
    for (int at = from; at < bytes.length; at++) {
      if (bytes[at] == 0) {
        out.raw(bytes, copied, at + 1 - copied).number(1);
        copied = at + 1;
      }
    }
    out.raw(bytes, copied, bytes.length - copied).number(0).number(0);
  }

  /** Reads what was written at a place, and returns the place after it. */
  public static int read(byte[] written, int from, Encoder into) {
    int copied = from;
    for (int at = from; ; at++) {
      if (written[at] == 0) {
        boolean ends = written[at + 1] == 0;
        into.raw(written, copied, at - copied + (ends ? 0 : 1));
        copied = at + 2;
        if (ends) {
          return copied;
        }
      }
    }
  }
}
