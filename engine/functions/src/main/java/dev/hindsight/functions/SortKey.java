package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A term's place in the order of ORDER BY. It is a total order that agrees with {@code <} wherever
 * that operator is true.
 *
 * @param value what orders the families that have values; null in those ordered by text
 */
record SortKey(Family family, @Nullable BigDecimal value, Term term, int textStart)
    implements Comparable<SortKey> {
  enum Family {
    BLANK,
    IRI,
    NOT_A_NUMBER,
    MINUS_INFINITY,
    NUMBER,
    INFINITY,
    BOOLEAN,
    /** Whatever has a year, by the instant at which it starts. */
    DATED,
    TIME,
    /** Days and months that come every year. */
    RECURRING,
    DURATION,
    STRING,
    OTHER
  }

  static SortKey of(Term term) {
    Numeric number = Numeric.of(term);
    if (number != null) {
      return number(number, term);
    }
    Boolean truth = Comparisons.booleanOf(term);
    if (truth != null) {
      return new SortKey(Family.BOOLEAN, truth ? BigDecimal.ONE : BigDecimal.ZERO, term, 0);
    }
    DateTimeValue dateTime = DateTimeValue.of(term);
    if (dateTime != null) {
      Family undated = dateTime.type() == DateTimeType.TIME ? Family.TIME : Family.RECURRING;
      return new SortKey(
          dateTime.type().has('Y') ? Family.DATED : undated, dateTime.instant(), term, 0);
    }
    DurationValue duration = DurationValue.of(term);
    if (duration != null) {
      return new SortKey(Family.DURATION, duration.rank(), term, 0);
    }
    Family family =
        switch (term.kind()) {
          case BLANK -> Family.BLANK;
          case IRI -> Family.IRI;
          case STRING, LANGUAGE -> Family.STRING;
          default -> Family.OTHER;
        };
    return new SortKey(family, null, term, Strings.start(term));
  }

  private static SortKey number(Numeric number, Term term) {
    if (number.isFinite()) {
      BigDecimal value =
          number.type().isExact() ? number.exact() : BigDecimal.valueOf(number.real());
      return new SortKey(Family.NUMBER, value, term, 0);
    }
    Family infinity = number.real() > 0 ? Family.INFINITY : Family.MINUS_INFINITY;
    Family family = Double.isNaN(number.real()) ? Family.NOT_A_NUMBER : infinity;
    return new SortKey(family, BigDecimal.ZERO, term, 0);
  }

  /** Writes bytes that sort as this key does. No key's bytes are the start of another's. */
  void write(Encoder out) {
    out.number(family.ordinal() + 1L);
    if (value != null) {
      out.number(value.signum() + 1L);
      int start = out.size();
      BigDecimal digits = value.abs().stripTrailingZeros();
      int exponent = digits.precision() - digits.scale();
      out.raw(
          ByteBuffer.allocate(Integer.BYTES).putInt(exponent ^ Integer.MIN_VALUE).array(),
          0,
          Integer.BYTES);
      byte[] text = digits.unscaledValue().toString().getBytes(US_ASCII);
      out.raw(text, 0, text.length).number(0);
      if (value.signum() < 0) {
        invert(out, start);
      }
      return;
    }
    OrderedBytes.write(out, term.bytes(), textStart);
    out.raw(term.bytes(), 0, textStart);
  }

  /** Reverses the order of what has been written from some place on. */
  static void invert(Encoder out, int start) {
    for (int at = start; at < out.size(); at++) {
      out.array()[at] = (byte) ~out.array()[at];
    }
  }

  @Override
  public int compareTo(SortKey other) {
    if (family != other.family) {
      return family.compareTo(other.family);
    }
    if (value != null && other.value != null) {
      return value.compareTo(other.value);
    }
    byte[] left = term.bytes();
    byte[] right = other.term.bytes();
    int byText =
        Arrays.compareUnsigned(left, textStart, left.length, right, other.textStart, right.length);
    return byText != 0 ? byText : term.compareTo(other.term);
  }
}
