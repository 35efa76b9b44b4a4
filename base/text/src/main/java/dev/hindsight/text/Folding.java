package dev.hindsight.text;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.jspecify.annotations.Nullable;

/**
 * Takes case, accents and invisible characters off text. Each character is folded by itself, and as
 * its other cases are. So if one text holds another, in any case, the same is true once both are
 * folded.
 */
public final class Folding {
  private static final int MOST_CHARS_OF_ONE = 4;
  private static final @Nullable String[] KNOWN = new String[Character.MAX_VALUE + 1];

  private static final String TRADE_SIGNS = "™℠®©℗";
  private static final int ZERO_WIDTH_SPACE = 0x200B;
  private static final Pattern SUPERSCRIPT = Pattern.compile("[⁰¹²³⁴-⁹]");
  private static final int TATWEEL = 0x640;

  private Folding() {}

  public static String fold(String text) {
    int ascii = 0;
    while (ascii < text.length() && text.charAt(ascii) < 0x80) {
      ascii++;
    }
    if (ascii == text.length()) {
      return text.toLowerCase(Locale.ROOT);
    }
    StringBuilder folded = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); ) {
      int next = text.codePointAt(at);
      folded.append(fold(next));
      at += Character.charCount(next);
    }
    return folded.toString();
  }

  /**
   * The text with its superscript digits on the line. One may be a footnote's or part of its word,
   * as in Ca²⁺, so a text has the words of both readings. A search has those of this one.
   */
  static String levelled(String text) {
    return SUPERSCRIPT.matcher(text).replaceAll(digit -> simplified(digit.group()));
  }

  /** The folded text, and then its {@link #levelled} reading if that differs. */
  public static String foldBothReadings(String text) {
    String other = levelled(text);
    return fold(other.equals(text) ? text : text + " " + other);
  }

  static String fold(int codePoint) {
    String folded = codePoint < KNOWN.length ? KNOWN[codePoint] : null;
    if (folded == null) {
      folded = Character.toString(codePoint);
      for (String before = ""; !folded.equals(before); folded = simplified(folded)) {
        before = folded;
      }
      if (TRADE_SIGNS.indexOf(codePoint) >= 0) {
        folded = " ";
      } else if (!isOfWord(codePoint) && folded.codePoints().anyMatch(Character::isLetterOrDigit)) {
        // A footnote's number, a fraction or a unit must not become part of the word beside it.
        folded = " " + folded + " ";
      }
      if (codePoint < KNOWN.length) {
        KNOWN[codePoint] = folded;
      }
    }
    return folded;
  }

  private static String simplified(String text) {
    StringBuilder bare = new StringBuilder();
    Normalizer.normalize(text, Normalizer.Form.NFKD)
        .toUpperCase(Locale.ROOT)
        .codePoints()
        .filter(next -> !isAccent(next) && !isInvisible(next))
        .forEach(bare::appendCodePoint);
    // Lucene knows some letters in only one of their cases.
    return toAscii(toAscii(bare.toString()).toLowerCase(Locale.ROOT));
  }

  /** A subscript is, as in B₁₂. */
  private static boolean isOfWord(int codePoint) {
    return Character.isAlphabetic(codePoint)
        || Character.isDigit(codePoint)
        || (codePoint >= '₀' && codePoint <= '₉');
  }

  /** Such as a soft hyphen. A space of no width stays, since it ends a word. */
  private static boolean isInvisible(int codePoint) {
    return codePoint == TATWEEL
        || (Character.getType(codePoint) == Character.FORMAT && codePoint != ZERO_WIDTH_SPACE);
  }

  private static String toAscii(String text) {
    char[] ascii = new char[MOST_CHARS_OF_ONE * text.length()];
    return new String(
        ascii, 0, ASCIIFoldingFilter.foldToASCII(text.toCharArray(), 0, ascii, 0, text.length()));
  }

  /** The vowel signs of Indic scripts and the voicing marks of kana make other words, and stay. */
  private static boolean isAccent(int codePoint) {
    Character.UnicodeScript script = Character.UnicodeScript.of(codePoint);
    return Character.getType(codePoint) == Character.NON_SPACING_MARK
        && (script == Character.UnicodeScript.INHERITED || script == Character.UnicodeScript.HEBREW)
        && !Character.UnicodeBlock.HIRAGANA.equals(Character.UnicodeBlock.of(codePoint));
  }
}
