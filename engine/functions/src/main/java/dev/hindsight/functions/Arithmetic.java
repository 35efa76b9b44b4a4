package dev.hindsight.functions;

import dev.hindsight.core.Term;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The numeric functions of the {@link FunctionLibrary}. Null stands for an error. */
final class Arithmetic {
  private Arithmetic() {}

  static @Nullable Term real(Term first, Term second, DoubleBinaryOperator function) {
    Numeric left = Numeric.of(first);
    Numeric right = Numeric.of(second);
    return left == null || right == null
        ? null
        : Numeric.ofDouble(
                function.applyAsDouble(
                    left.promoted(Numeric.Type.DOUBLE), right.promoted(Numeric.Type.DOUBLE)))
            .term();
  }

  /** XPath follows IEEE 754 where Java gives NaN: for 1 to any power, and -1 to an infinite one. */
  static double power(double base, double exponent) {
    return base == 1 || (base == -1 && Double.isInfinite(exponent))
        ? 1
        : StrictMath.pow(base, exponent);
  }

  /** To as many decimals as a second argument says. A half goes up, or to the even side. */
  static @Nullable Term round(Term[] values, boolean toEven) {
    Numeric number = Numeric.of(values[0]);
    Numeric wanted = values.length > 1 ? Numeric.of(values[1]) : Numeric.ofInteger(0);
    if (number == null || wanted == null || wanted.type() != Numeric.Type.INTEGER) {
      return null;
    }
    if (!number.isFinite()) {
      return number.term();
    }
    int decimals =
        (int) Math.clamp(wanted.exact().doubleValue(), -Numeric.MAX_DIGITS, Numeric.MAX_DIGITS);
    // The double that is written 1.005 is a little less than that.
    BigDecimal value = number.type().isExact() ? number.exact() : new BigDecimal(number.real());
    int scale = Math.min(decimals, value.scale());
    BigDecimal rounded =
        toEven ? value.setScale(scale, RoundingMode.HALF_EVEN) : Numeric.roundHalfUp(value, scale);
    double real =
        number.type() == Numeric.Type.FLOAT ? rounded.floatValue() : rounded.doubleValue();
    return number.whole(rounded, Math.copySign(real, number.real()));
  }

  /** The quotient cut to an integer, or what that leaves. */
  static @Nullable Term divide(Term dividend, Term divisor, boolean remainder) {
    Numeric left = Numeric.of(dividend);
    Numeric right = Numeric.of(divisor);
    if (left == null || right == null) {
      return null;
    }
    Numeric.Type type = left.type().widest(right.type());
    if (!type.isExact()) {
      if (remainder) {
        return Numeric.ofReal(type, left.promoted(type) % right.promoted(type)).term();
      }
      Numeric quotient = Numeric.ofReal(type, left.promoted(type) / right.promoted(type));
      return quotient.isFinite()
          ? Numeric.ofExact(Numeric.Type.INTEGER, new BigDecimal(quotient.truncated())).term()
          : null;
    }
    if (!right.isTrue()) {
      return null;
    }
    BigDecimal times = left.exact().divide(right.exact(), 0, RoundingMode.DOWN);
    return remainder
        ? Numeric.ofExact(type, left.exact().subtract(times.multiply(right.exact()))).term()
        : Numeric.ofExact(Numeric.Type.INTEGER, times).term();
  }

  static @Nullable Term extreme(Term left, Term right, boolean lowest) {
    Boolean less = Comparisons.less(left, right, false);
    return less == null ? null : less == lowest ? left : right;
  }
}
