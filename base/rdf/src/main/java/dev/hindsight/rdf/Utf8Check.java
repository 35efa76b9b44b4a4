package dev.hindsight.rdf;

import dev.hindsight.core.ByteWords;

/** Checks that bytes are well-formed UTF-8, however they are cut into pieces. */
final class Utf8Check {
  static final String PROBLEM = "the text is not UTF-8; save the file in that encoding";

  private static final long HIGH_BITS = ByteWords.EACH_BYTE << 7;

  private int missing;
  private int lowest = 0x80;
  private int highest = 0xBF;

  /** Returns the offset of the first bad byte, or -1. */
  int firstBad(byte[] bytes, int start, int end) {
    for (int at = start; at < end; at++) {
      if (missing == 0) {
        while (end - at >= Long.BYTES && (ByteWords.get(bytes, at) & HIGH_BITS) == 0) {
          at += Long.BYTES;
        }
        while (at < end && bytes[at] >= 0) {
          at++;
        }
        if (at == end) {
          break;
        }
        int lead = bytes[at] & 0xff;
        if (lead < 0xC2 || lead > 0xF4) {
          return at;
        }
        missing = lead < 0xE0 ? 1 : lead < 0xF0 ? 2 : 3;
        lowest = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
        highest = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
      } else {
        int unit = bytes[at] & 0xff;
        if (unit < lowest || unit > highest) {
          return at;
        }
        missing--;
        lowest = 0x80;
        highest = 0xBF;
      }
    }
    return -1;
  }
}
