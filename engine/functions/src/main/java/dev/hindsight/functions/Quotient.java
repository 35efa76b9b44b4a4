package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** The decimal that {@link Numeric} gives for a small number over a count, by long division. */
final class Quotient {
  private static final int DIGITS = MathContext.DECIMAL128.getPrecision();
  private static final int STEP = 1_000_000_000;

  private Quotient() {}

  /** Null for a count that is 0 or no int. The unscaled number must be above the least long. */
  static @Nullable Term of(long unscaled, int scale, long count) {
    if (count <= 0 || count > Integer.MAX_VALUE) {
      return null;
    }
    long rest = Math.abs(unscaled) % count;
    // The zeros make room for the point, and for a carry.
    StringBuilder digits =
        new StringBuilder(80).repeat('0', scale + 1).append(Math.abs(unscaled) / count);
    int point = digits.length() - scale;
    do {
      int at = digits.length();
      digits.append(STEP + (int) (rest * STEP / count)).deleteCharAt(at);
      rest = rest * STEP % count;
    } while (rest != 0 && digits.length() <= leadingZeros(digits) + DIGITS);
    round(digits, leadingZeros(digits) + DIGITS, rest != 0);

    int end = digits.length();
    while (end > point + 1 && digits.charAt(end - 1) == '0') {
      end--;
    }
    digits.setLength(end);
    int start = Math.min(leadingZeros(digits), point - 1);
    digits.insert(point, '.').replace(0, start, unscaled < 0 ? "-" : "");
    return Term.of(TermKind.DECIMAL, digits.toString());
  }

  private static int leadingZeros(StringBuilder digits) {
    int count = 0;
    while (count < digits.length() && digits.charAt(count) == '0') {
      count++;
    }
    return count;
  }

  /** Half to even. */
  private static void round(StringBuilder digits, int kept, boolean goesOn) {
    if (digits.length() <= kept) {
      return;
    }
    boolean past = goesOn;
    for (int at = kept + 1; at < digits.length(); at++) {
      past |= digits.charAt(at) != '0';
    }
    char next = digits.charAt(kept);
    boolean carries = next > '5' || (next == '5' && (past || digits.charAt(kept - 1) % 2 == 1));
    digits.setLength(kept);
    for (int at = kept - 1; carries; at--) {
      carries = digits.charAt(at) == '9';
      digits.setCharAt(at, carries ? '0' : (char) (digits.charAt(at) + 1));
    }
  }
}
