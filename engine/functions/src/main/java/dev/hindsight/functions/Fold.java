package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One set function over one group. Null stands for an error or an unbound value. Except for
 * GROUP_CONCAT, the result does not depend on the order of the values, so no plan changes it.
 */
interface Fold {
  void add(@Nullable Term value);

  @Nullable Term result();

  /** The memory that grows with the values. */
  default long heldBytes() {
    return 0;
  }

  void write(Encoder out);

  /** Adds the values of a fold of the same kind, from what that wrote. */
  void absorb(Decoder in);

  static long bytesOf(BigDecimal number) {
    int bits = number.unscaledValue().bitLength();
    return bits < Long.SIZE ? 32 : 88 + bits / Byte.SIZE;
  }

  static Fold of(Aggregate aggregate) {
    return switch (aggregate.kind()) {
      case SUM, AVG, PARTIAL_SUM, SUM_OF_PARTS -> new Sum(aggregate.kind());
      case MIN -> new Extreme(true);
      case MAX, SAMPLE -> new Extreme(false);
      case GROUP_CONCAT -> new Concatenation(aggregate.separator());
      case STDEV_SAMP -> new StatisticalFolds.Spread(true, true);
      case STDEV_POP -> new StatisticalFolds.Spread(false, true);
      case VAR_SAMP -> new StatisticalFolds.Spread(true, false);
      case VAR_POP -> new StatisticalFolds.Spread(false, false);
      case MEDIAN -> new StatisticalFolds.Typical(true);
      case MODE -> new StatisticalFolds.Typical(false);
      case COUNT -> new Count();
    };
  }

  /** One that takes a value many times as quickly as once. */
  interface Repeating extends Fold {
    void add(@Nullable Term value, long times);

    @Override
    default void add(@Nullable Term value) {
      add(value, 1);
    }
  }

  /** COUNT. Its state is what {@link CountAccumulator} drains. */
  final class Count implements Fold {
    private long count;

    @Override
    public void add(@Nullable Term value) {
      count += value == null ? 0 : 1;
    }

    @Override
    public Term result() {
      return Term.integer(count);
    }

    @Override
    public void write(Encoder out) {
      out.number(count);
    }

    @Override
    public void absorb(Decoder in) {
      count += in.number();
    }
  }

  /** Adds exactly and rounds once, since rounding at each step would depend on the order. */
  final class Sum implements Repeating {
    /** The datatype of a partial sum of floats or doubles, whose text is its state in Base64. */
    private static final String PART = "urn:hindsight:partial-sum";

    private final Aggregate.Kind kind;
    private Numeric.Type type = Numeric.Type.INTEGER;
    private BigDecimal finite = BigDecimal.ZERO;
    private double infinite;
    private long count;
    private boolean failed;

    Sum(Aggregate.Kind kind) {
      this.kind = kind;
    }

    @Override
    public void add(@Nullable Term value, long times) {
      if (kind == Aggregate.Kind.SUM_OF_PARTS && value != null && PART.equals(value.datatype())) {
        absorb(new Decoder(Base64.getDecoder().decode(value.text())), times);
        return;
      }
      Numeric number = value == null ? null : Numeric.of(value);
      if (number == null) {
        failed = true;
        return;
      }
      count += times;
      type = type.widest(number.type());
      if (number.isFinite()) {
        BigDecimal exact = number.type().isExact() ? number.exact() : new BigDecimal(number.real());
        finite = finite.add(times == 1 ? exact : exact.multiply(BigDecimal.valueOf(times)));
      } else {
        infinite += number.real();
      }
    }

    /** Adds so many values, by their finite total and widest type. */
    void add(Numeric.Type widest, BigDecimal total, long values) {
      type = type.widest(widest);
      finite = finite.add(total);
      count += values;
    }

    @Override
    public @Nullable Term result() {
      if (failed) {
        return null;
      }
      if (kind == Aggregate.Kind.PARTIAL_SUM && !type.isExact()) {
        // Every replica must give the very same text.
        finite = finite.stripTrailingZeros();
        infinite = Double.isNaN(infinite) ? Double.NaN : infinite;
        Encoder state = new Encoder();
        write(state);
        return Term.typed(Base64.getEncoder().encodeToString(state.toBytes()), PART);
      }
      return resultOf(type, finite, infinite, kind == Aggregate.Kind.AVG ? count : 0);
    }

    /** The sum, divided by a count unless that is 0. */
    static @Nullable Term resultOf(
        Numeric.Type type, BigDecimal finite, double infinite, long count) {
      // Trailing zeros would lengthen a quotient, and depend on what was added and taken away.
      BigDecimal least = finite.scale() > 0 ? finite.stripTrailingZeros() : finite;
      Numeric sum =
          Numeric.ofExact(
              type.isExact() ? type : Numeric.Type.DECIMAL,
              least.scale() < 0 ? least.setScale(0) : least);
      if (!type.isExact()) {
        sum = Numeric.ofReal(type, infinite == 0 ? sum.promoted(type) : infinite);
      }
      Numeric result = count > 0 ? sum.apply('/', Numeric.ofInteger(count)) : sum;
      return result == null ? null : result.term();
    }

    @Override
    public void write(Encoder out) {
      out.number(type.ordinal())
          .string(finite.toString())
          .real(infinite)
          .number(count)
          .bool(failed);
    }

    @Override
    public void absorb(Decoder in) {
      absorb(in, 1);
    }

    private void absorb(Decoder in, long times) {
      type = type.widest(in.oneOf(Numeric.Type.values()));
      finite = finite.add(new BigDecimal(in.string()).multiply(BigDecimal.valueOf(times)));
      infinite += in.real();
      count += in.number() * times;
      failed |= in.bool();
    }

    @Override
    public long heldBytes() {
      return bytesOf(finite);
    }
  }

  /** MIN or MAX in the order of ORDER BY, where an error is lowest. Spelling breaks ties. */
  final class Extreme implements Repeating {
    private final Comparator<SortKey> direction;
    private final boolean lowest;
    private @Nullable SortKey best;
    private boolean sawError;

    Extreme(boolean lowest) {
      this.lowest = lowest;
      direction = lowest ? Comparator.reverseOrder() : Comparator.naturalOrder();
    }

    @Override
    public void add(@Nullable Term value, long times) {
      if (value == null) {
        sawError = true;
        return;
      }
      SortKey key = SortKey.of(value);
      int order = best == null ? 1 : direction.compare(key, best);
      if (order > 0 || (order == 0 && best != null && value.compareTo(best.term()) < 0)) {
        best = key;
      }
    }

    @Override
    public @Nullable Term result() {
      return best == null || (sawError && lowest) ? null : best.term();
    }

    @Override
    public void write(Encoder out) {
      out.bool(sawError).bytes(best == null ? new byte[0] : best.term().bytes());
    }

    @Override
    public void absorb(Decoder in) {
      sawError |= in.bool();
      byte[] term = in.bytes();
      if (term.length > 0) {
        add(Term.wrap(term));
      }
    }

    @Override
    public long heldBytes() {
      if (best == null) {
        return 0;
      }
      BigDecimal value = best.value();
      return 32 + best.term().bytes().length + (value == null ? 0 : bytesOf(value));
    }
  }

  /** GROUP_CONCAT, in the order in which rows arrive. */
  final class Concatenation implements Fold {
    private final String separator;
    private final Encoder text = new Encoder(16);
    private long characters;
    private boolean started;
    private boolean failed;

    Concatenation(String separator) {
      this.separator = separator;
    }

    @Override
    public void add(@Nullable Term value) {
      if (value == null || value.kind() == TermKind.BLANK) {
        failed = true;
      } else {
        append(started ? separator : "");
        append(value.text());
        started = true;
      }
    }

    private void append(String part) {
      characters += part.length();
      Strings.checkLength(characters);
      byte[] bytes = part.getBytes(UTF_8);
      text.raw(bytes, 0, bytes.length);
    }

    @Override
    public @Nullable Term result() {
      return failed ? null : Term.string(new String(text.array(), 0, text.size(), UTF_8));
    }

    @Override
    public void write(Encoder out) {
      out.bool(failed).number(text.size()).raw(text.array(), 0, text.size());
    }

    /** Only a group that has had a value is ever written, so its text is one more item. */
    @Override
    public void absorb(Decoder in) {
      failed |= in.bool();
      add(Term.string(in.string()));
    }

    @Override
    public long heldBytes() {
      return text.array().length;
    }
  }
}
