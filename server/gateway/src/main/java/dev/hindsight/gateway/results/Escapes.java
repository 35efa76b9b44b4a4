package dev.hindsight.gateway.results;

import static dev.hindsight.core.ByteWords.EACH_BYTE;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ByteWords;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** How a syntax writes the ASCII characters that cannot stand for themselves. */
final class Escapes {
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** Strings of JSON and of N-Triples. */
  static final Escapes QUOTED =
      new Escapes(
          character ->
              switch (character) {
                case '"' -> "\\\"";
                case '\\' -> "\\\\";
                case '\n' -> "\\n";
                case '\r' -> "\\r";
                case '\t' -> "\\t";
                default -> character < ' ' ? "\\u%04X".formatted(character) : null;
              });

  static final Escapes IRI =
      new Escapes(
          character ->
              character <= ' ' || "<>\"{}|^`\\".indexOf(character) >= 0
                  ? "\\u%04X".formatted(character)
                  : null);

  /** XML has no way to write most control characters; an empty escape stands for that. */
  static final Escapes XML =
      new Escapes(
          character ->
              switch (character) {
                case '<' -> "&lt;";
                case '>' -> "&gt;";
                case '&' -> "&amp;";
                case '"' -> "&quot;";
                case '\n', '\r', '\t' -> "&#" + character + ";";
                default -> character < ' ' ? "" : null;
              });

  static final Escapes CSV =
      new Escapes(
          character ->
              switch (character) {
                case '"' -> "\"\"";
                case ',', '\n', '\r' -> Character.toString(character);
                default -> null;
              });

  private final byte[] @Nullable [] replacements = new byte[256][];

  private Escapes(IntFunction<@Nullable String> rule) {
    for (int character = 0; character < 128; character++) {
      String replacement = rule.apply(character);
      if (replacement != null) {
        replacements[character] = Output.encode(replacement);
      }
    }
  }

  /** Where the first character to escape is, or the end. */
  int next(byte[] text, int start, int end) {
    int at = start;
    while (at < end && replacements[text[at] & 0xff] == null) {
      at++;
    }
    if (this == XML) {
      refuseNonCharacters(text, start, at);
    }
    return at;
  }

  /** Fails as {@code NOT_ACCEPTABLE} if a text has a character that the syntax cannot carry. */
  void requireWritable(byte[] text, int start, int end) {
    if (this == XML) {
      for (int at = next(text, start, end); at < end; at = next(text, at + 1, end)) {
        var _ = of(text[at]);
      }
    }
  }

  /** U+FFFE and U+FFFF, which are EF BF BE and EF BF BF. */
  private static void refuseNonCharacters(byte[] text, int start, int end) {
    for (int at = start; at + 2 < end; at++) {
      if (text[at] == (byte) 0xEF && text[at + 1] == (byte) 0xBF && (text[at + 2] & 0xff) >= 0xBE) {
        throw notInXml(0xFFFE | (text[at + 2] & 1));
      }
    }
  }

  private static HindsightException notInXml(int character) {
    return new HindsightException(
        ErrorCode.NOT_ACCEPTABLE,
        "XML cannot carry the answer's character U+%04X; ask for another format"
            .formatted(character));
  }

  byte[] of(byte character) {
    byte[] replacement = requireNonNull(replacements[character]);
    if (replacement.length == 0) {
      throw notInXml(character);
    }
    return replacement;
  }

  /**
   * Copies a text eight bytes at a time, and says whether that will do: it has no control
   * character, quote or backslash. It may write up to eight more.
   */
  static boolean copyIfPlain(byte[] text, int start, int end, byte[] into, int to) {
    if (end > text.length - Long.BYTES) {
      return false;
    }
    long found = 0;
    int at = start;
    for (; at < end - Long.BYTES; at += Long.BYTES) {
      long word = ByteWords.get(text, at);
      ByteWords.set(into, to + at - start, word);
      found |= unplain(word);
    }
    long last = ByteWords.get(text, at);
    ByteWords.set(into, to + at - start, last);
    return at == end || (found | unplain(last) << (Byte.SIZE * (at + Long.BYTES - end))) == 0;
  }

  /** Whether a text has no such character. The array goes on for a word after it. */
  static boolean isPlain(byte[] text, int start, int end) {
    long found = 0;
    int at = start;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      found |= unplain(ByteWords.get(text, at));
    }
    return (found | (unplain(ByteWords.get(text, at)) & ~(-1L << (Byte.SIZE * (end - at))))) == 0;
  }

  /** The high bit of the first such byte, and perhaps of later ones. */
  private static long unplain(long word) {
    // Subtracting borrows from a byte's high bit only if it is below the amount subtracted.
    long borrows =
        (word - ' ' * EACH_BYTE)
            | ((word ^ '"' * EACH_BYTE) - EACH_BYTE)
            | ((word ^ '\\' * EACH_BYTE) - EACH_BYTE);
    return borrows & ~word & HIGH_BITS;
  }
}
