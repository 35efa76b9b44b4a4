package dev.hindsight.functions;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.text.Normalizer;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * What the JDK's string methods do, in linear time. On some long strings theirs grows with the
 * square, and nothing can stop them meanwhile.
 */
final class LongStrings {
  private static final int SHORT_PART = 256;
  private static final int PIECE = 512;
  private static final int MAX_MARKS_IN_A_ROW = 256;

  private static final Pattern INNER_SIGMA = Pattern.compile("Σ(?=[\\p{Lu}\\p{Ll}])");

  private LongStrings() {}

  /** Knuth, Morris and Pratt's search, for a long part. */
  static int indexOf(String text, String part) {
    if (part.length() <= SHORT_PART) {
      return text.indexOf(part);
    }
    int[] fallback = new int[part.length()];
    for (int at = 1; at < part.length(); at++) {
      fallback[at] = advance(part, fallback, fallback[at - 1], part.charAt(at));
    }
    for (int at = 0, matched = 0; at < text.length(); at++) {
      matched = advance(part, fallback, matched, text.charAt(at));
      if (matched == part.length()) {
        return at + 1 - matched;
      }
    }
    return -1;
  }

  private static int advance(String part, int[] fallback, int matched, char next) {
    while (matched > 0 && part.charAt(matched) != next) {
      matched = fallback[matched - 1];
    }
    return part.charAt(matched) == next ? matched + 1 : 0;
  }

  static String upperCase(String text) {
    return inPieces(text, piece -> piece.toUpperCase(Locale.ROOT));
  }

  static String lowerCase(String text) {
    // For each capital sigma the JDK walks to both ends of its word.
    String easier = text.length() > PIECE ? INNER_SIGMA.matcher(text).replaceAll("σ") : text;
    return inPieces(easier, piece -> piece.toLowerCase(Locale.ROOT));
  }

  /** Changes the case piece by piece. Pieces end with a word, since a last sigma is special. */
  private static String inPieces(String text, UnaryOperator<String> changeCase) {
    if (text.length() <= PIECE) {
      return changeCase.apply(text);
    }
    StringBuilder changed = new StringBuilder(text.length());
    for (int from = 0, to; from < text.length(); from = to) {
      to = Math.min(text.length(), from + PIECE);
      if (to < text.length()) {
        int space = text.substring(from, to).lastIndexOf(' ');
        to = space > 0 ? from + space : Character.isLowSurrogate(text.charAt(to)) ? to + 1 : to;
      }
      changed.append(changeCase.apply(text.substring(from, to)));
    }
    return changed.toString();
  }

  static String normalize(String text, Normalizer.Form form) {
    int marks = 0;
    for (int point : text.codePoints().toArray()) {
      int type = Character.getType(point);
      boolean mark = type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
      marks = mark ? marks + 1 : 0;
      if (marks > MAX_MARKS_IN_A_ROW) {
        throw new HindsightException(
            ErrorCode.LIMIT_EXCEEDED, "a string to normalize has over 256 accents on one letter");
      }
    }
    return Normalizer.normalize(text, form);
  }
}
