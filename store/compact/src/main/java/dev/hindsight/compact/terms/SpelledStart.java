package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermSpelling;
import java.util.Arrays;

/**
 * What a format writes for the start that a piece's terms share.
 *
 * @param bytes empty if the terms must be read one by one
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record SpelledStart(TermSpelling spelling, byte[] bytes) {
  static final int MOST_BYTES = TermSpelling.ROOM_BYTES / 4;

  static SpelledStart unfit(TermSpelling spelling) {
    return new SpelledStart(spelling, new byte[0]);
  }

  /**
   * Spells the start of an encoded term.
   *
   * @param fixed so many of its bytes are the same in every term
   */
  static SpelledStart of(TermSpelling spelling, byte[] start, int fixed) {
    int text = 1;
    if (fixed > 0 && TermKind.of(start[0]).isQualified()) {
      do {
        text++;
      } while (text <= fixed && start[text - 1] != 0);
    }
    byte[] padded = Arrays.copyOf(start, start.length + Long.BYTES);
    if (text > fixed || !spelling.isPlain(padded, text, start.length)) {
      return unfit(spelling);
    }
    byte[] opening = spelling.opening(new Slice().set(padded, 0, text));
    byte[] bytes = Arrays.copyOf(opening, opening.length + start.length - text);
    System.arraycopy(start, text, bytes, opening.length, start.length - text);
    return bytes.length > MOST_BYTES ? unfit(spelling) : new SpelledStart(spelling, bytes);
  }
}
