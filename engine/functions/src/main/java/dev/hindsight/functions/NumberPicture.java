package dev.hindsight.functions;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Term;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One picture of {@code fn:format-number}: section 4.7 of XPath's Functions and Operators 3.1. */
final class NumberPicture {
  private static final Pattern PARTS =
      Pattern.compile(
          "(?<prefix>[^0-9#.,]*+)(?<whole>[#,]*+[0-9,]*+)(?:\\.(?<fraction>[0-9,]*+[#,]*+))?"
              + "(?:e(?<exponent>[0-9]++))?(?<suffix>[^0-9#.,]*+)");
  private static final char PER_MILLE = '‰';

  private final String prefix;
  private final String suffix;
  private final String whole;
  private final String fraction;
  private final int exponentDigits;

  private NumberPicture(Matcher parts) {
    prefix = parts.group("prefix");
    suffix = parts.group("suffix");
    whole = parts.group("whole");
    fraction = requireNonNullElse(parts.group("fraction"), "");
    exponentDigits = requireNonNullElse(parts.group("exponent"), "").length();
  }

  /** Null stands for an error. A second picture, after a semicolon, is for negative numbers. */
  static @Nullable Term format(Term value, Term pictures) {
    Numeric number = Numeric.of(value);
    if (number == null || !Strings.isString(pictures)) {
      return null;
    }
    String[] texts = pictures.text().split(";", 3);
    NumberPicture usual = parse(texts[0]);
    NumberPicture negative = parse(texts[texts.length - 1]);
    if (usual == null || negative == null || texts.length > 2) {
      return null;
    }
    if (Double.isNaN(number.real())) {
      return Term.string("NaN");
    }
    boolean below = number.exact().signum() < 0 || Math.copySign(1, number.real()) < 0;
    String text = (below ? negative : usual).withoutSign(number);
    return text == null ? null : Term.string(below && texts.length == 1 ? "-" + text : text);
  }

  private static @Nullable NumberPicture parse(String text) {
    Matcher parts = PARTS.matcher(text);
    NumberPicture picture = parts.matches() ? new NumberPicture(parts) : null;
    return picture != null && picture.isWellFormed() ? picture : null;
  }

  private boolean isWellFormed() {
    String mantissa = whole + "," + fraction;
    int scalings = count(prefix + suffix, sign -> sign == '%' || sign == PER_MILLE);
    return places(mantissa) > 0
        && !mantissa.contains(",,")
        && scalings <= (exponentDigits > 0 ? 0 : 1);
  }

  private @Nullable String withoutSign(Numeric number) {
    String around = prefix + suffix;
    int factor = around.indexOf('%') >= 0 ? 100 : around.indexOf(PER_MILLE) >= 0 ? 1000 : 1;
    Numeric scaled = number.apply('*', Numeric.ofInteger(factor));
    return scaled == null
        ? null
        : prefix + (scaled.isFinite() ? digits(scaled.decimal().abs()) : "Infinity") + suffix;
  }

  private String digits(BigDecimal value) {
    int leastWhole = mandatory(whole);
    int leastDecimals = mandatory(fraction);
    int mostDecimals = places(fraction);
    int exponent =
        exponentDigits == 0 || value.signum() == 0
            ? 0
            : value.precision() - value.scale() - leastWhole;
    // These are the adjustments of section 4.7.4, by which some digit is always written.
    if (leastWhole == 0 && mostDecimals == 0 && exponentDigits > 0) {
      leastDecimals = 1;
      mostDecimals = 1;
    }
    if (leastWhole == 0 && (mostDecimals == 0 || (exponentDigits > 0 && places(whole) > 0))) {
      leastWhole = 1;
    }
    leastDecimals = leastWhole == 0 ? Math.max(1, leastDecimals) : leastDecimals;

    BigDecimal rounded = value.scaleByPowerOfTen(-exponent);
    rounded =
        rounded
            .setScale(Math.min(mostDecimals, rounded.scale()), RoundingMode.HALF_EVEN)
            .stripTrailingZeros();
    String[] sides = rounded.toPlainString().split("\\.", 2);
    String before = padded(reversed(sides[0].equals("0") ? "" : sides[0]), leastWhole);
    String after = padded(sides.length > 1 ? sides[1] : "", leastDecimals);
    return reversed(grouped(before, wholeSeparators()))
        + (after.isEmpty() ? "" : "." + grouped(after, separators(fraction)::get))
        + (exponentDigits == 0
            ? ""
            : (exponent < 0 ? "e-" : "e")
                + reversed(padded(reversed(Integer.toString(Math.abs(exponent))), exponentDigits)));
  }

  /** Separators at regular intervals go on to the left of the picture. */
  private IntPredicate wholeSeparators() {
    BitSet written = separators(reversed(whole));
    int interval = written.nextSetBit(0);
    boolean regular = interval > 0 && written.stream().allMatch(at -> at % interval == 0);
    for (int at = interval, end = places(whole); regular && at < end; at += interval) {
      regular = written.get(at);
    }
    return regular ? at -> at % interval == 0 : written::get;
  }

  /** After how many digits each separator comes, counting away from the point. */
  private static BitSet separators(String outwards) {
    BitSet places = new BitSet();
    for (int at = 0, digits = 0; at < outwards.length(); at++) {
      if (outwards.charAt(at) == ',') {
        places.set(digits);
      } else {
        digits++;
      }
    }
    return places;
  }

  private static String grouped(String outwards, IntPredicate hasSeparator) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < outwards.length(); at++) {
      text.append(at > 0 && hasSeparator.test(at) ? "," : "").append(outwards.charAt(at));
    }
    return text.toString();
  }

  private static String padded(String outwards, int length) {
    return outwards + "0".repeat(Math.max(0, length - outwards.length()));
  }

  private static String reversed(String text) {
    return new StringBuilder(text).reverse().toString();
  }

  private static int mandatory(String part) {
    return count(part, Character::isDigit);
  }

  private static int places(String part) {
    return count(part, sign -> sign != ',');
  }

  private static int count(String text, IntPredicate test) {
    return (int) text.chars().filter(test).count();
  }
}
