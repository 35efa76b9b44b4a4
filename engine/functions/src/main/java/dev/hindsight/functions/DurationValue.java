package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The value of a duration. Months and seconds are apart, since a month has no fixed length. */
record DurationValue(Type type, BigDecimal months, BigDecimal seconds) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "-?P(?!\\z)(?:(\\d+)Y)?(?:(\\d+)M)?(?:(\\d+)D)?"
              + "(?:T(?!\\z)(?:(\\d+)H)?(?:(\\d+)M)?(?:(\\d+(?:\\.\\d+)?)S)?)?");
  private static final BigDecimal MINUTE = BigDecimal.valueOf(60);
  private static final BigDecimal HOUR = BigDecimal.valueOf(3600);
  private static final int QUOTIENT_DECIMALS = 18;

  /** XML Schema orders two durations only if they end in the same order from all of these. */
  private static final List<CivilTime> STARTS =
      List.of(start(1696, 9), start(1697, 2), start(1903, 3), start(1903, 7));

  /** The datatypes, by what they may hold. */
  enum Type {
    ANY("duration"),
    MONTHS("yearMonthDuration"),
    SECONDS("dayTimeDuration");

    private static final Type[] ALL = values();

    private final String datatype;

    Type(String name) {
      datatype = TermKind.XSD + name;
    }

    static @Nullable Type named(@Nullable String datatype) {
      for (Type type : ALL) {
        if (type.datatype.equals(datatype)) {
          return type;
        }
      }
      return null;
    }
  }

  static DurationValue ofSeconds(BigDecimal seconds) {
    return new DurationValue(Type.SECONDS, BigDecimal.ZERO, seconds);
  }

  /** The term's value, or null if it is not a well-formed duration. */
  static @Nullable DurationValue of(Term term) {
    Type type = term.kind() == TermKind.TYPED ? Type.named(term.datatype()) : null;
    if (type == null) {
      return null;
    }
    String text = term.text();
    Matcher parts = SYNTAX.matcher(text);
    if (text.length() > DateTimeValue.MAX_LENGTH
        || !parts.matches()
        || (type == Type.MONTHS && (parts.group(3) != null || text.contains("T")))
        || (type == Type.SECONDS && (parts.group(1) != null || parts.group(2) != null))) {
      return null;
    }
    DurationValue span =
        new DurationValue(
            type,
            part(parts, 1, CivilTime.MONTHS_PER_YEAR).add(part(parts, 2, BigDecimal.ONE)),
            part(parts, 3, CivilTime.SECONDS_PER_DAY)
                .add(part(parts, 4, HOUR))
                .add(part(parts, 5, MINUTE))
                .add(part(parts, 6, BigDecimal.ONE)));
    return text.startsWith("-") ? span.negate() : span;
  }

  private static BigDecimal part(Matcher parts, int group, BigDecimal unit) {
    String digits = parts.group(group);
    return digits == null ? BigDecimal.ZERO : new BigDecimal(digits).multiply(unit);
  }

  private static CivilTime start(int year, int month) {
    return CivilTime.of(BigDecimal.valueOf(year), month, 1, 0, 0, BigDecimal.ZERO);
  }

  /** P1M and P30D are incomparable: either may be the longer. */
  Comparisons.Outcome compare(DurationValue other) {
    if (months.compareTo(other.months) == 0) {
      return Comparisons.Outcome.of(seconds.compareTo(other.seconds));
    }
    int votes = 0;
    for (CivilTime start : STARTS) {
      votes += endFrom(start).compareTo(other.endFrom(start));
    }
    return Math.abs(votes) == STARTS.size()
        ? Comparisons.Outcome.of(votes)
        : Comparisons.Outcome.INCOMPARABLE;
  }

  /** Orders all durations, and agrees with {@link #compare} wherever that tells. */
  BigDecimal rank() {
    return STARTS.stream().map(this::endFrom).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private BigDecimal endFrom(CivilTime start) {
    return start.plusMonths(months).sinceEpoch().add(seconds);
  }

  DurationValue negate() {
    return new DurationValue(type, months.negate(), seconds.negate());
  }

  DurationValue plus(DurationValue other) {
    return new DurationValue(
        type == other.type ? type : Type.ANY, months.add(other.months), seconds.add(other.seconds));
  }

  /** Times a fraction. Months are rounded to the nearest. */
  DurationValue scaled(BigDecimal numerator, BigDecimal denominator) {
    BigDecimal exactMonths = months.multiply(numerator).divide(denominator, MathContext.DECIMAL128);
    return new DurationValue(
        type,
        Numeric.roundHalfUp(exactMonths, 0),
        seconds.multiply(numerator).divide(denominator, QUOTIENT_DECIMALS, RoundingMode.HALF_EVEN));
  }

  /** How often the other fits, or null if that depends on the length of a month. */
  @Nullable Numeric ratio(DurationValue other) {
    boolean inSeconds = months.signum() == 0 && other.months.signum() == 0;
    if (!inSeconds && (seconds.signum() != 0 || other.seconds.signum() != 0)) {
      return null;
    }
    return Numeric.ofExact(Numeric.Type.DECIMAL, inSeconds ? seconds : months)
        .apply(
            '/', Numeric.ofExact(Numeric.Type.DECIMAL, inSeconds ? other.seconds : other.months));
  }

  /** Without what the target cannot hold. */
  DurationValue as(Type target) {
    return new DurationValue(
        target,
        target == Type.SECONDS ? BigDecimal.ZERO : months,
        target == Type.MONTHS ? BigDecimal.ZERO : seconds);
  }

  /** One of {@code YMDhms} in the canonical form, with the duration's sign. */
  BigDecimal field(char field) {
    return switch (field) {
      case 'Y' -> whole(months, CivilTime.MONTHS_PER_YEAR);
      case 'M' -> months.remainder(CivilTime.MONTHS_PER_YEAR);
      case 'D' -> whole(seconds, CivilTime.SECONDS_PER_DAY);
      case 'h' -> whole(seconds.remainder(CivilTime.SECONDS_PER_DAY), HOUR);
      case 'm' -> whole(seconds.remainder(HOUR), MINUTE);
      default -> seconds.remainder(MINUTE);
    };
  }

  private static BigDecimal whole(BigDecimal value, BigDecimal unit) {
    return value.divide(unit, 0, RoundingMode.DOWN);
  }

  /** The canonical literal, or null if its parts differ in sign or it is too long to read again. */
  @Nullable Term term() {
    String time = written("hms");
    String parts = written("YMD") + (time.isEmpty() ? "" : "T" + time);
    String text =
        (months.signum() < 0 || seconds.signum() < 0 ? "-P" : "P")
            + (!parts.isEmpty() ? parts : type == Type.MONTHS ? "0M" : "T0S");
    return months.signum() * seconds.signum() < 0 || text.length() > DateTimeValue.MAX_LENGTH
        ? null
        : Term.typed(text, type.datatype);
  }

  private String written(String fields) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < fields.length(); i++) {
      BigDecimal value = field(fields.charAt(i));
      if (value.signum() != 0) {
        text.append(value.abs().stripTrailingZeros().toPlainString())
            .append(Character.toUpperCase(fields.charAt(i)));
      }
    }
    return text.toString();
  }
}
