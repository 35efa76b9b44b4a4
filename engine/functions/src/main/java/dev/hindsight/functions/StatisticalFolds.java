package dev.hindsight.functions;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Jena's statistical aggregates. They count exactly and round once, so the order of the values does
 * not matter. A value that is not a finite number makes the result an error.
 */
abstract sealed class StatisticalFolds implements Fold {
  private Numeric.Type type = Numeric.Type.DECIMAL;
  private boolean failed;
  long count;

  abstract void include(BigDecimal value);

  abstract @Nullable Term summary(Numeric.Type widest);

  @Override
  public void add(@Nullable Term value) {
    Numeric number = value == null ? null : Numeric.of(value);
    if (number == null || !number.isFinite()) {
      failed = true;
      return;
    }
    count++;
    type = type.widest(number.type());
    include(number.decimal());
  }

  @Override
  public @Nullable Term result() {
    return failed || count == 0 ? null : summary(type);
  }

  @Override
  public void write(Encoder out) {
    out.number(type.ordinal()).bool(failed).number(count);
  }

  @Override
  public void absorb(Decoder in) {
    type = type.widest(in.oneOf(Numeric.Type.values()));
    failed |= in.bool();
    count += in.number();
  }

  /** The variance, or its root, of a sample or of a whole population. */
  static final class Spread extends StatisticalFolds {
    private final boolean sample;
    private final boolean root;
    private BigDecimal sum = BigDecimal.ZERO;
    private BigDecimal squares = BigDecimal.ZERO;

    Spread(boolean sample, boolean root) {
      this.sample = sample;
      this.root = root;
    }

    @Override
    void include(BigDecimal value) {
      sum = sum.add(value);
      squares = squares.add(value.multiply(value));
    }

    @Override
    @Nullable Term summary(Numeric.Type widest) {
      BigDecimal size = BigDecimal.valueOf(count);
      BigDecimal divisor = size.multiply(BigDecimal.valueOf(sample ? count - 1 : count));
      if (divisor.signum() == 0) {
        return null;
      }
      BigDecimal variance =
          squares
              .multiply(size)
              .subtract(sum.multiply(sum))
              .divide(divisor, MathContext.DECIMAL128);
      return Numeric.ofDouble(
              (root ? variance.sqrt(MathContext.DECIMAL128) : variance).doubleValue())
          .term();
    }

    @Override
    public void write(Encoder out) {
      super.write(out);
      out.string(sum.toString()).string(squares.toString());
    }

    @Override
    public void absorb(Decoder in) {
      super.absorb(in);
      sum = sum.add(new BigDecimal(in.string()));
      squares = squares.add(new BigDecimal(in.string()));
    }

    @Override
    public long heldBytes() {
      return Fold.bytesOf(sum) + Fold.bytesOf(squares);
    }
  }

  /** The median, or the lowest of the most frequent values. */
  static final class Typical extends StatisticalFolds {
    private static final int BYTES_PER_VALUE = 64;

    private final boolean median;
    private final TreeMap<BigDecimal, Long> counts = new TreeMap<>();
    private long heldBytes;

    Typical(boolean median) {
      this.median = median;
    }

    @Override
    void include(BigDecimal value) {
      include(value, 1);
    }

    private void include(BigDecimal value, long times) {
      if (counts.merge(value, times, Long::sum) == times) {
        heldBytes += BYTES_PER_VALUE + Fold.bytesOf(value);
      }
    }

    @Override
    Term summary(Numeric.Type widest) {
      BigDecimal value =
          median ? nth((count - 1) / 2).add(nth(count / 2)).divide(BigDecimal.TWO) : mostFrequent();
      return (widest.isExact()
              ? Numeric.ofExact(widest, value)
              : Numeric.ofReal(widest, value.doubleValue()))
          .term();
    }

    private BigDecimal nth(long place) {
      long passed = 0;
      for (Map.Entry<BigDecimal, Long> entry : counts.entrySet()) {
        passed += entry.getValue();
        if (passed > place) {
          return entry.getKey();
        }
      }
      throw new IndexOutOfBoundsException(place);
    }

    private BigDecimal mostFrequent() {
      return counts.entrySet().stream()
          .reduce((best, next) -> next.getValue() > best.getValue() ? next : best)
          .orElseThrow()
          .getKey();
    }

    @Override
    public void write(Encoder out) {
      super.write(out);
      counts.forEach((value, times) -> out.string(value.toString()).number(times));
    }

    @Override
    public void absorb(Decoder in) {
      super.absorb(in);
      while (in.hasMore()) {
        include(new BigDecimal(in.string()), in.number());
      }
    }

    @Override
    public long heldBytes() {
      return heldBytes;
    }
  }
}
