package dev.hindsight.sparql;

import java.util.Locale;
import java.util.Objects;

/** Words for text that is no token, which has often passed through a word processor. */
final class BadToken {
  private static final int MAX_QUOTED = 40;

  private BadToken() {}

  /**
   * Takes the text from the start of the would-be token to the first character that did not fit.
   */
  static String describe(String text) {
    int first = text.codePointAt(0);
    if (first == '"' || first == '\'') {
      return text.length() > 1 && text.charAt(text.length() - 2) == '\\'
          ? "a string has the unknown escape "
              + text.substring(text.length() - 2)
              + "; write a backslash as \\\\"
          : "a string is not closed: "
              + quoted(text)
              + advice(
                  text.codePoints().filter(it -> !plain(it).isEmpty()).findFirst().orElse(first));
    }
    int last = text.codePointBefore(text.length());
    int odd = isOdd(first) ? first : last;
    if (isOdd(odd)) {
      return "unexpected " + named(odd) + (plain(odd).isEmpty() ? "" : "; write " + plain(odd));
    }
    return Character.isLetter(first)
        ? "unknown keyword or function " + quoted(text.replaceFirst("[^\\p{L}\\p{N}_]\\z", ""))
        : "unexpected " + quoted(text);
  }

  private static boolean isOdd(int character) {
    return (character > '~' && !Character.isLetterOrDigit(character))
        || (character < ' ' && !Character.isWhitespace(character));
  }

  private static String advice(int character) {
    return plain(character).isEmpty()
        ? ""
        : "; for " + named(character) + " write " + plain(character);
  }

  private static String named(int character) {
    String name = Objects.requireNonNullElse(Character.getName(character), "no character");
    return String.format(Locale.ROOT, "U+%04X (%s)", character, name.toLowerCase(Locale.ROOT));
  }

  /** What the writer of this character probably meant, or the empty string. */
  private static String plain(int character) {
    return switch (character) {
      case '\u201C', '\u201D', '\u201E', '\u00AB', '\u00BB' -> "a straight quote, \"";
      case '\u2018', '\u2019', '\u201A', '\u00B4' -> "a straight quote, '";
      case '\u2265' -> ">=";
      case '\u2264' -> "<=";
      case '\u2260' -> "!=";
      case '\u2010', '\u2011', '\u2013', '\u2014', '\u2212' -> "-";
      case '\u00D7' -> "*";
      default -> character > '~' && Character.isSpaceChar(character) ? "a plain space" : "";
    };
  }

  private static String quoted(String text) {
    String line = text.replaceAll("\\p{Cntrl}", " ").strip();
    return line.length() <= MAX_QUOTED ? line : line.substring(0, MAX_QUOTED) + "...";
  }
}
