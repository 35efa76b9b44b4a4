package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;

/**
 * A term's rough place among those that {@code <} compares it with. It spares comparing terms that
 * lie far apart: where it says that one is below another, so do {@code <} and ORDER BY.
 *
 * @param scale equal for terms that can be compared; {@link #NO_SCALE} if it says nothing
 */
public record Magnitude(int scale, double value) {
  public static final int NO_SCALE = 0;
  public static final int NUMBERS = 1;
  public static final Magnitude NONE = new Magnitude(NO_SCALE, Double.NaN);

  private static final int STRINGS = 2;
  private static final int FIRST_MOMENTS = 3;

  /** So many bytes fit a double exactly. */
  private static final int STRING_BYTES = 6;

  /** A missing time zone leaves the order open for 14 hours. */
  private static final double ZONE_SECONDS = 14 * 3600 + 1;

  public static Magnitude of(Term term) {
    if (!term.kind().isLiteral()) {
      return NONE;
    }
    if (term.kind() == TermKind.STRING) {
      long start = 0;
      for (int at = 1; at <= STRING_BYTES; at++) {
        start = start << Byte.SIZE | (at < term.bytes().length ? term.bytes()[at] & 0xFF : 0);
      }
      return new Magnitude(STRINGS, (double) start);
    }
    Numeric number = Numeric.of(term);
    if (number != null) {
      double value = number.promoted(Numeric.Type.DOUBLE);
      return Math.abs(value) < Float.MAX_VALUE ? new Magnitude(NUMBERS, value) : NONE;
    }
    DateTimeValue dateTime = DateTimeValue.of(term);
    return dateTime == null || !dateTime.type().has('Y')
        ? NONE
        : new Magnitude(
            FIRST_MOMENTS + dateTime.type().ordinal(), dateTime.instant().doubleValue());
  }

  /** Values that are no further than this from one may lie on either side of it. */
  public static double slack(int scale, double value) {
    return switch (scale) {
      // A comparison may round both numbers to floats.
      case NUMBERS -> Math.abs(value) * 1e-6 + Float.MIN_NORMAL;
      case STRINGS -> 0;
      default -> ZONE_SECONDS + Math.ulp(value);
    };
  }
}
