package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A value packed into a long, so that it is compared and added with no object and no parsing. It is
 * a type, and a decimal number of at most 15 digits. Such numbers differ as doubles too, and in the
 * same order, so integers, decimals and doubles all compare by {@link #real}.
 *
 * <p>A term that does not fit has {@link #NONE}, and is left to the general functions.
 */
final class Scalar {
  static final long NONE = 0;

  static final int INTEGER = 1;
  static final int DECIMAL = 2;

  /** Its number is the float's bits, as a sign and a magnitude. It compares only with floats. */
  static final int FLOAT = 3;

  static final int DOUBLE = 4;
  static final int BOOLEAN = 5;

  /** A {@linkplain DateTimeValue#plainDate plain} one. */
  static final int DATE = 6;

  /**
   * This and the next seven are the {@link DateTimeType}s, of which a date must have a zone. The
   * number is the instant, in seconds from {@link #EPOCH}.
   */
  private static final int TIMES = 7;

  // The number of each of these is a sorted id.
  static final int STRING = 15;
  static final int TAGGED = 16;
  static final int IRI = 17;

  /** The string that spells an IRI. Its place among other strings is unknown. */
  static final int SPELLING = 18;

  /** The start of 2015. Instants within 31 years of it have room for microseconds. */
  private static final BigDecimal EPOCH = BigDecimal.valueOf(1_420_070_400);

  static final long FALSE = of(BOOLEAN, 0, 0);
  static final long TRUE = of(BOOLEAN, 1, 0);

  private static final int TYPE_BITS = 5;
  private static final int SCALE_BITS = 5;
  private static final long UNSCALED_LIMIT = 1_000_000_000_000_000L;
  private static final int MAX_SCALE = 18;

  /** Longer terms have too many digits, or are not worth a copy to find that out. */
  private static final int MAX_TERM_BYTES = 96;

  private static final long[] POWERS = new long[MAX_SCALE + 1];

  static {
    POWERS[0] = 1;
    for (int i = 1; i < POWERS.length; i++) {
      POWERS[i] = 10 * POWERS[i - 1];
    }
  }

  private Scalar() {}

  /** The scale is how many digits of the unscaled number come after the point. */
  static long of(int type, long unscaled, int scale) {
    return unscaled <= -UNSCALED_LIMIT || unscaled >= UNSCALED_LIMIT || scale > MAX_SCALE
        ? NONE
        : (unscaled << SCALE_BITS | scale) << TYPE_BITS | type;
  }

  /** The value of a literal that is no text. */
  static long of(Slice term) {
    return term.length() > MAX_TERM_BYTES
        ? NONE
        : switch (term.kind()) {
          case INTEGER -> parse(term, INTEGER);
          case DECIMAL -> parse(term, DECIMAL);
          case DOUBLE -> parse(term, DOUBLE);
          case FLOAT -> ofFloat(Numeric.of(term.toTerm()));
          case DATE -> {
            int date = DateTimeValue.plainDate(term.array(), term.offset(), term.length());
            yield date < 0 ? ofTime(term.toTerm()) : of(DATE, date, 0);
          }
          case BOOLEAN -> {
            Boolean truth = Comparisons.booleanOf(term.toTerm());
            yield truth == null ? NONE : truth ? TRUE : FALSE;
          }
          case DATE_TIME -> {
            BigDecimal instant = DateTimeValue.usualInstant(term);
            yield instant == null
                ? ofTime(term.toTerm())
                : of(TIMES + DateTimeType.DATE_TIME.ordinal(), instant.subtract(EPOCH));
          }
          case TYPED -> {
            Term typed = term.toTerm();
            Numeric number = Numeric.of(typed);
            yield number == null ? ofTime(typed) : of(INTEGER, number.exact());
          }
          default -> NONE;
        };
  }

  private static long ofFloat(@Nullable Numeric number) {
    if (number == null || !number.isFinite()) {
      return NONE;
    }
    long magnitude = Float.floatToIntBits((float) Math.abs(number.real()));
    return of(FLOAT, number.real() < 0 ? -magnitude : magnitude, 0);
  }

  private static long ofTime(Term term) {
    DateTimeValue time = DateTimeValue.of(term);
    // The order of a date with no zone and one with a zone may be unknown.
    return time == null || (time.type() == DateTimeType.DATE && time.zone().isEmpty())
        ? NONE
        : of(TIMES + time.type().ordinal(), time.instant().subtract(EPOCH));
  }

  private static long of(int type, BigDecimal value) {
    return value.scale() < 0 || value.precision() > MAX_SCALE
        ? NONE
        : of(type, value.unscaledValue().longValue(), value.scale());
  }

  private static long parse(Slice term, int type) {
    byte[] text = term.array();
    int at = term.offset() + 1;
    boolean negative = at < term.end() && text[at] == '-';
    at += negative || (at < term.end() && text[at] == '+') ? 1 : 0;
    long unscaled = 0;
    int digits = 0;
    int point = -1;
    for (; at < term.end() && unscaled < UNSCALED_LIMIT; at++) {
      if (text[at] >= '0' && text[at] <= '9') {
        unscaled = 10 * unscaled + (text[at] - '0');
        digits++;
      } else if (text[at] == '.' && point < 0 && type != INTEGER) {
        point = digits;
      } else {
        break;
      }
    }
    int scale = point < 0 ? 0 : digits - point;
    long number = digits == 0 ? NONE : of(type, negative ? -unscaled : unscaled, scale);
    if (at == term.end() || number == NONE) {
      return number;
    }
    return type == DOUBLE && (text[at] == 'e' || text[at] == 'E')
        ? withExponent(number, text, at + 1, term.end())
        : NONE;
  }

  private static long withExponent(long number, byte[] text, int from, int end) {
    boolean negative = from < end && text[from] == '-';
    int first = negative || (from < end && text[from] == '+') ? from + 1 : from;
    int exponent = 0;
    int at = first;
    for (; at < end && text[at] >= '0' && text[at] <= '9' && exponent <= MAX_SCALE; at++) {
      exponent = 10 * exponent + (text[at] - '0');
    }
    int scale = scale(number) + (negative ? exponent : -exponent);
    return at == first || at < end
        ? NONE
        : of(DOUBLE, shifted(unscaled(number), Math.max(0, -scale)), Math.max(0, scale));
  }

  static int type(long scalar) {
    return (int) scalar & (1 << TYPE_BITS) - 1;
  }

  static int scale(long scalar) {
    return (int) scalar >> TYPE_BITS & (1 << SCALE_BITS) - 1;
  }

  /** Its type and scale together. Scalars of one form are in the order of their values. */
  static int form(long scalar) {
    return (int) scalar & ((1 << (TYPE_BITS + SCALE_BITS)) - 1);
  }

  /** A scalar's value in the form of another scalar, or {@link #NONE}. */
  static long inFormOf(long other, long scalar) {
    return family(other) != family(scalar) || scale(other) < scale(scalar)
        ? NONE
        : of(type(other), shifted(unscaled(scalar), scale(other) - scale(scalar)), scale(other));
  }

  static long unscaled(long scalar) {
    return scalar >> (TYPE_BITS + SCALE_BITS);
  }

  /** The nearest double. */
  static double real(long scalar) {
    long number = unscaled(scalar);
    return type(scalar) == FLOAT
        ? Long.signum(number) * (double) Float.intBitsToFloat((int) Math.abs(number))
        : (double) number / POWERS[scale(scalar)];
  }

  static boolean isExact(long scalar) {
    return type(scalar) == INTEGER || type(scalar) == DECIMAL;
  }

  /** Equal for two scalars if their numbers compare as their values do; 0 for {@link #NONE}. */
  static int family(long scalar) {
    int type = type(scalar);
    return type == DECIMAL || type == DOUBLE ? INTEGER : type;
  }

  /** A number times a power of ten, or {@link Long#MAX_VALUE} if that does not fit. */
  static long shifted(long unscaled, int digits) {
    return digits > MAX_SCALE ? Long.MAX_VALUE : times(unscaled, POWERS[digits]);
  }

  /** A product, or {@link Long#MAX_VALUE} if that does not fit. */
  static long times(long left, long right) {
    long product = left * right;
    return Math.multiplyHigh(left, right) == product >> (Long.SIZE - 1) ? product : Long.MAX_VALUE;
  }

  /** A sum, difference or product of integers and decimals. */
  static long apply(char operator, long left, long right) {
    if (!isExact(left) || !isExact(right)) {
      return NONE;
    }
    int type = Math.max(type(left), type(right));
    if (operator == '*') {
      return of(type, times(unscaled(left), unscaled(right)), scale(left) + scale(right));
    }
    int scale = Math.max(scale(left), scale(right));
    long first = of(type, shifted(unscaled(left), scale - scale(left)), scale);
    long second = of(type, shifted(unscaled(right), scale - scale(right)), scale);
    return first == NONE || second == NONE
        ? NONE
        : of(type, unscaled(first) + (operator == '+' ? 1 : -1) * unscaled(second), scale);
  }

  /** The year, month or day of a date, by its first letter. */
  static long field(long date, char field) {
    long digits = unscaled(date);
    return type(date) != DATE
        ? NONE
        : of(
            INTEGER,
            field == 'Y' ? digits / 10_000 : (field == 'M' ? digits / 100 : digits) % 100,
            0);
  }

  /** What STR makes of it. */
  static long spelling(long scalar) {
    return type(scalar) == IRI
        ? of(SPELLING, unscaled(scalar), 0)
        : type(scalar) == STRING ? scalar : NONE;
  }

  static boolean isText(Term term) {
    return term.kind() == TermKind.IRI || Strings.isString(term);
  }
}
