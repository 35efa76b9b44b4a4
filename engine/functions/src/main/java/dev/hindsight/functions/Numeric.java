package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of a numeric literal.
 *
 * @param exact the value of an integer or a decimal
 * @param real the value of a float or a double
 */
record Numeric(Type type, BigDecimal exact, double real) {
  /** Bounds the cost of one operation. A longer literal or result fails the query. */
  static final int MAX_DIGITS = 4096;

  private static final int LONG_DIGITS = 18;
  private static final Pattern REAL =
      Pattern.compile("[+-]?([0-9]++(\\.[0-9]*+)?|\\.[0-9]++)([eE][+-]?[0-9]++)?");

  /** In the order of promotion. */
  enum Type {
    INTEGER,
    DECIMAL,
    FLOAT,
    DOUBLE;

    boolean isExact() {
      return this == INTEGER || this == DECIMAL;
    }

    Type widest(Type other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  static Numeric ofExact(Type type, BigDecimal value) {
    return new Numeric(type, value, 0);
  }

  static Numeric ofReal(Type type, double value) {
    return new Numeric(type, BigDecimal.ZERO, type == Type.FLOAT ? (float) value : value);
  }

  static Numeric ofDouble(double value) {
    return ofReal(Type.DOUBLE, value);
  }

  static Numeric ofInteger(long value) {
    return ofExact(Type.INTEGER, BigDecimal.valueOf(value));
  }

  /** The term's value, or null if it is not a well-formed number. */
  static @Nullable Numeric of(Term term) {
    return switch (term.kind()) {
      case INTEGER -> parseExact(term.bytes(), 1, Type.INTEGER);
      case DECIMAL -> parseExact(term.bytes(), 1, Type.DECIMAL);
      case FLOAT -> parseReal(term.text(), Type.FLOAT);
      case DOUBLE -> parseReal(term.text(), Type.DOUBLE);
      case TYPED -> {
        IntegerRange range = IntegerRange.of(requireNonNull(term.datatype()));
        Numeric number =
            range == null ? null : parseExact(term.bytes(), Strings.start(term), Type.INTEGER);
        yield range != null && number != null && range.contains(number.exact) ? number : null;
      }
      default -> null;
    };
  }

  static boolean hasNumericType(Term term) {
    return switch (term.kind()) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE -> true;
      case TYPED -> IntegerRange.of(requireNonNull(term.datatype())) != null;
      default -> false;
    };
  }

  private static @Nullable Numeric parseExact(byte[] bytes, int start, Type type) {
    boolean signed = start < bytes.length && (bytes[start] == '-' || bytes[start] == '+');
    long unscaled = 0;
    int digits = 0;
    int point = -1;
    for (int at = signed ? start + 1 : start; at < bytes.length; at++) {
      if (bytes[at] >= '0' && bytes[at] <= '9') {
        unscaled = 10 * unscaled + (bytes[at] - '0');
        digits++;
      } else if (bytes[at] == '.' && point < 0 && type == Type.DECIMAL) {
        point = digits;
      } else {
        return null;
      }
    }
    if (digits == 0) {
      return null;
    }
    checkDigits(digits);
    if (digits > LONG_DIGITS) {
      return ofExact(type, new BigDecimal(new String(bytes, start, bytes.length - start, UTF_8)));
    }
    int scale = point < 0 ? 0 : digits - point;
    return ofExact(type, BigDecimal.valueOf(bytes[start] == '-' ? -unscaled : unscaled, scale));
  }

  private static @Nullable Numeric parseReal(String text, Type type) {
    return switch (text) {
      case "INF", "+INF" -> ofReal(type, Double.POSITIVE_INFINITY);
      case "-INF" -> ofReal(type, Double.NEGATIVE_INFINITY);
      case "NaN" -> ofReal(type, Double.NaN);
      default ->
          REAL.matcher(text).matches()
              ? ofReal(type, type == Type.FLOAT ? Float.parseFloat(text) : Double.parseDouble(text))
              : null;
    };
  }

  boolean isTrue() {
    return type.isExact() ? exact.signum() != 0 : real != 0 && !Double.isNaN(real);
  }

  boolean isFinite() {
    return Double.isFinite(real);
  }

  /** The value once promoted to float or double. */
  double promoted(Type target) {
    if (!type.isExact()) {
      return real;
    }
    return target == Type.FLOAT ? exact.floatValue() : exact.doubleValue();
  }

  /** The shortest decimal that stands for this finite value. */
  BigDecimal decimal() {
    return switch (type) {
      case INTEGER, DECIMAL -> exact;
      case FLOAT -> new BigDecimal(Float.toString((float) real));
      case DOUBLE -> BigDecimal.valueOf(real);
    };
  }

  Comparisons.Outcome compare(Numeric other) {
    Type common = type.widest(other.type);
    if (common.isExact()) {
      return Comparisons.Outcome.of(exact.compareTo(other.exact));
    }
    double left = promoted(common);
    double right = other.promoted(common);
    return Double.isNaN(left) || Double.isNaN(right)
        ? Comparisons.Outcome.UNORDERED
        : Comparisons.Outcome.of(left == right ? 0 : Double.compare(left, right));
  }

  /** One of the four operations, or null on overflow or an exact division by zero. */
  @Nullable Numeric apply(char operator, Numeric other) {
    Type common = type.widest(other.type);
    if (!common.isExact()) {
      double left = promoted(common);
      double right = other.promoted(common);
      return ofReal(
          common,
          switch (operator) {
            case '+' -> left + right;
            case '-' -> left - right;
            case '*' -> left * right;
            default -> left / right;
          });
    }
    if (operator == '/' && other.exact.signum() == 0) {
      return null;
    }
    BigDecimal result =
        switch (operator) {
          case '+' -> exact.add(other.exact);
          case '-' -> exact.subtract(other.exact);
          case '*' -> exact.multiply(other.exact);
          default -> exact.divide(other.exact, quotientDigits());
        };
    BigDecimal written = result.scale() > MAX_DIGITS / 2 ? result.stripTrailingZeros() : result;
    checkDigits(Math.max(1, written.precision() - written.scale()) + Math.max(0, written.scale()));
    return ofExact(operator == '/' ? Type.DECIMAL : common, written);
  }

  private static void checkDigits(int digits) {
    if (digits > MAX_DIGITS) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED, "a number has more than " + MAX_DIGITS + " digits");
    }
  }

  private MathContext quotientDigits() {
    return exact.precision() <= MathContext.DECIMAL128.getPrecision()
        ? MathContext.DECIMAL128
        : new MathContext(exact.precision(), RoundingMode.HALF_EVEN);
  }

  Term negate() {
    return new Numeric(type, exact.negate(), -real).term();
  }

  Term abs() {
    return new Numeric(type, exact.abs(), Math.abs(real)).term();
  }

  Term ceiling() {
    return whole(exact.setScale(0, RoundingMode.CEILING), Math.ceil(real));
  }

  Term floor() {
    return whole(exact.setScale(0, RoundingMode.FLOOR), Math.floor(real));
  }

  Term round() {
    return whole(roundHalfUp(exact, 0), roundHalfUp(real));
  }

  /** A half goes towards positive infinity. */
  static BigDecimal roundHalfUp(BigDecimal value, int decimals) {
    return value.setScale(
        decimals, value.signum() < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP);
  }

  static double roundHalfUp(double value) {
    double floor = Math.floor(value);
    return Math.copySign(value - floor >= 0.5 ? floor + 1 : floor, value);
  }

  /** A rounded value of this type, with no more decimals than were kept. */
  Term whole(BigDecimal wholeExact, double wholeReal) {
    return type == Type.DECIMAL
        ? Term.of(TermKind.DECIMAL, wholeExact.toPlainString())
        : (type.isExact() ? ofExact(type, wholeExact) : ofReal(type, wholeReal)).term();
  }

  /** The literal. A float or a double has an exponent only where people would write one. */
  Term term() {
    return switch (type) {
      case INTEGER -> Term.of(TermKind.INTEGER, exact.toPlainString());
      case DECIMAL -> Term.of(TermKind.DECIMAL, withPoint(exact));
      case FLOAT -> Term.of(TermKind.FLOAT, spelled(1e21));
      case DOUBLE -> Term.of(TermKind.DOUBLE, spelled(1e21));
    };
  }

  /** The text that a cast to a string gives. */
  String text() {
    return spelled(1e6);
  }

  private String spelled(double plainBelow) {
    if (type.isExact() || (Math.abs(real) >= 1e-6 && Math.abs(real) < plainBelow)) {
      return decimal().stripTrailingZeros().toPlainString();
    }
    return real == 0 ? scientific().replace(".0E0", "") : scientific();
  }

  BigInteger truncated() {
    return type.isExact() ? exact.toBigInteger() : new BigDecimal(real).toBigInteger();
  }

  private static String withPoint(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    return stripped.scale() > 0 ? stripped.toPlainString() : stripped.toPlainString() + ".0";
  }

  private String scientific() {
    if (!isFinite()) {
      return Double.toString(real).replace("Infinity", "INF");
    }
    if (real == 0) {
      return real + "E0";
    }
    BigDecimal value = decimal();
    int exponent = value.precision() - value.scale() - 1;
    return withPoint(value.scaleByPowerOfTen(-exponent)) + "E" + exponent;
  }
}
