package dev.hindsight.text;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clauses that every text matches which has some substring, in any case. So an index of words can
 * rule texts out for {@code CONTAINS} and {@code REGEX}.
 *
 * <pre>
 * "farin sodium tab"   =>   *farin AND sodium AND tab*
 * </pre>
 */
public final class Substrings {
  /** The rest of a longer substring would rule out little more. */
  private static final int MOST_CHARS = 128;

  private static final int MOST_ALTERNATIVES = 64;
  private static final int MOST_PATTERN_CHARS = 1024;

  private enum Kind {
    /** Such characters are in one word whenever they are neighbours. */
    JOINING,
    /** It is in one word only with neighbours of its own script, as katakana and Thai are. */
    APART,
    /** It begins a word wherever it stands, as a Chinese character does. */
    SOLITARY,
    OTHER
  }

  private static final @Nullable Kind[] KINDS = new Kind[Character.MAX_VALUE + 1];

  private Substrings() {}

  /** For a substring that may have to be at the start or the end of the text. */
  public static Clause of(String substring, boolean atStart, boolean atEnd) {
    String head = substring.substring(0, Math.min(substring.length(), MOST_CHARS));
    String text =
        (atStart ? " " : "") + Folding.fold(head) + (atEnd && head.equals(substring) ? " " : "");
    List<Clause> parts = new ArrayList<>();
    for (int from = 0, to; from < text.length(); from = Math.max(to, from + 1)) {
      to = from;
      while (to < text.length() && shareAWord(text.charAt(from), text.charAt(to))) {
        to++;
      }
      if (to > from) {
        parts.add(inWord(text.substring(from, to), separates(text, from - 1), separates(text, to)));
      } else if (kindOf(text.charAt(from)) == Kind.SOLITARY) {
        parts.add(new Clause.Prefix(text.substring(from, from + 1)));
      }
    }
    return parts.isEmpty()
        ? new Clause.Everything()
        : Clause.anyOf(List.of(Clause.allOf(parts), new Clause.CutWord()));
  }

  private static boolean shareAWord(char first, char next) {
    return kindOf(first) == kindOf(next)
        && (kindOf(first) == Kind.JOINING
            || (isApart(first)
                && Character.UnicodeScript.of(first) == Character.UnicodeScript.of(next)));
  }

  /** Whether a word of such letters ends where a Latin letter or a digit follows. */
  static boolean isApart(int character) {
    return Character.isBmpCodePoint(character) && kindOf((char) character) == Kind.APART;
  }

  private static boolean separates(String text, int at) {
    return at >= 0 && at < text.length() && Words.isSeparator(text.charAt(at));
  }

  private static Clause inWord(String part, boolean begins, boolean ends) {
    if (begins) {
      return ends ? new Clause.Phrase(List.of(part)) : new Clause.Prefix(part);
    }
    return new Clause.Wildcard(
        ends ? List.of("", part) : List.of("", part, ""),
        word -> ends ? word.endsWith(part) : word.contains(part));
  }

  /** It asks the tokenizer, whose tables of characters need not be Java's. */
  private static Kind kindOf(char character) {
    Kind kind = KINDS[character];
    if (kind == null) {
      String one = String.valueOf(character);
      String mixed = "a" + one + one + "1" + one + "a";
      List<String> words = Words.of(mixed);
      if (!Character.isLetterOrDigit(character) || !Words.of(one).equals(List.of(one))) {
        kind = Kind.OTHER;
      } else if (words.equals(List.of(mixed))) {
        kind = Kind.JOINING;
      } else if (words.contains(one + one)) {
        kind = Kind.APART;
      } else {
        kind = words.size() == mixed.length() ? Kind.SOLITARY : Kind.OTHER;
      }
      KINDS[character] = kind;
    }
    return kind;
  }

  /** For the texts in which a regular expression is found. It goes by plain characters alone. */
  public static Clause ofRegex(String pattern, String flags) {
    String[] alternatives = pattern.split("\\|", -1);
    if (flags.chars().anyMatch(flag -> flag != 'i' && flag != 's')
        || pattern.length() > MOST_PATTERN_CHARS
        || alternatives.length > MOST_ALTERNATIVES
        || (alternatives.length > 1
            && pattern.chars().anyMatch(next -> "([\\".indexOf(next) >= 0))) {
      return new Clause.Everything();
    }
    return Clause.anyOf(Stream.of(alternatives).map(Substrings::ofSequence).toList());
  }

  /** It reads as far as the first group, class, count or uncommon escape. */
  private static Clause ofSequence(String pattern) {
    List<Clause> parts = new ArrayList<>();
    StringBuilder plain = new StringBuilder();
    boolean atStart = pattern.startsWith("^");
    for (int at = atStart ? 1 : 0; at < pattern.length(); at++) {
      char next = pattern.charAt(at);
      char escaped = next == '\\' && at + 1 < pattern.length() ? pattern.charAt(++at) : 0;
      if ("\\.^$*+?(){}[]".indexOf(next) < 0 || "\\.^$*+?(){}[]-".indexOf(escaped) >= 0) {
        plain.append(escaped == 0 ? next : escaped);
        continue;
      }
      boolean isKnown =
          next == '\\' ? "dDsSwWb".indexOf(escaped) >= 0 : ".^$*+?".indexOf(next) >= 0;
      // What follows may make the last character optional, even after a + or an empty quotation.
      if (!plain.isEmpty() && (!isKnown || "*+?".indexOf(next) >= 0)) {
        plain.setLength(plain.offsetByCodePoints(plain.length(), -1));
      }
      parts.add(of(plain.toString(), atStart, false));
      if (!isKnown) {
        return Clause.allOf(parts);
      }
      plain.setLength(0);
      atStart = false;
    }
    parts.add(of(plain.toString(), atStart, false));
    return Clause.allOf(parts);
  }
}
