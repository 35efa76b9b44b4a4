package dev.hindsight.functions;

import dev.hindsight.core.Term;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * SUM and AVG of values that come and go. It is exact, so it always gives what a run over the
 * values that are left would: taking away 1e100 brings back the 1 that was added beside it.
 */
public final class RunningSum {
  private static final int DECIMALS = 0;
  private static final int FLOATS = 1;
  private static final int DOUBLES = 2;
  private static final int ERRORS = 3;
  private static final int ABOVE_ALL = 4;
  private static final int BELOW_ALL = 5;
  private static final int KINDS = 6;

  private BigDecimal finite = BigDecimal.ZERO;
  private long count;

  /** How many values there are of each kind. Null while all have been integers. */
  private long @Nullable [] kinds;

  /** Adds a value so many times, or takes it away if that is negative. Null is an error. */
  public void add(@Nullable Term value, long times) {
    Numeric number = value == null ? null : Numeric.of(value);
    if (number == null) {
      kinds()[ERRORS] += times;
      return;
    }
    count += times;
    switch (number.type()) {
      case INTEGER -> {}
      case DECIMAL -> kinds()[DECIMALS] += times;
      case FLOAT -> kinds()[FLOATS] += times;
      case DOUBLE -> kinds()[DOUBLES] += times;
    }
    if (number.isFinite()) {
      BigDecimal exact = number.type().isExact() ? number.exact() : new BigDecimal(number.real());
      finite = finite.add(times == 1 ? exact : exact.multiply(BigDecimal.valueOf(times)));
    } else {
      // NaN counts as both infinities, whose sum it is.
      kinds()[ABOVE_ALL] += number.real() < 0 ? 0 : times;
      kinds()[BELOW_ALL] += number.real() > 0 ? 0 : times;
    }
  }

  public void add(RunningSum other) {
    finite = finite.add(other.finite);
    count += other.count;
    for (int kind = 0; other.kinds != null && kind < KINDS; kind++) {
      kinds()[kind] += other.kinds[kind];
    }
  }

  /** Null for an error. */
  public @Nullable Term result(boolean average) {
    Numeric.Type type =
        has(DOUBLES)
            ? Numeric.Type.DOUBLE
            : has(FLOATS)
                ? Numeric.Type.FLOAT
                : has(DECIMALS) ? Numeric.Type.DECIMAL : Numeric.Type.INTEGER;
    double infinite =
        (has(ABOVE_ALL) ? Double.POSITIVE_INFINITY : 0)
            + (has(BELOW_ALL) ? Double.NEGATIVE_INFINITY : 0);
    return has(ERRORS) ? null : Fold.Sum.resultOf(type, finite, infinite, average ? count : 0);
  }

  /** The result's {@link Magnitude} among numbers, or NaN. */
  public double magnitude(boolean average) {
    double sum = finite.doubleValue();
    return has(ERRORS) || has(ABOVE_ALL) || has(BELOW_ALL) || Math.abs(sum) >= Float.MAX_VALUE
        ? Double.NaN
        : average && count > 0 ? sum / count : sum;
  }

  public long bytesHeld() {
    return 40 + Fold.bytesOf(finite) + (kinds == null ? 0 : 16 + Long.BYTES * KINDS);
  }

  private boolean has(int kind) {
    return kinds != null && kinds[kind] != 0;
  }

  private long[] kinds() {
    if (kinds == null) {
      kinds = new long[KINDS];
    }
    return kinds;
  }
}
