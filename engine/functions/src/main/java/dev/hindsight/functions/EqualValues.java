package dev.hindsight.functions;

import dev.hindsight.core.Term;

/**
 * Hashes by which to find the terms that {@code =} may call equal to another.
 *
 * <p>Numbers are compared as floats if one is a float, and else more finely, so no single hash is
 * both safe and sharp. A term is filed under one or two, and sought under one or two. Equal terms
 * share one, and no two terms share more, since the lowest bits tell the hashes of a term apart.
 */
public final class EqualValues {
  public static final int KIND_BITS = 2;

  private static final int BY_VALUE = 1;
  private static final int OF_FLOAT = 2;
  private static final int ROUNDED_TO_FLOAT = 3;

  private EqualValues() {}

  /** Whether {@code =} with this term is true of the term alone. A number has many spellings. */
  public static boolean equalsOnlyItself(Term term) {
    return switch (term.kind()) {
      case IRI, STRING, LANGUAGE -> true;
      default -> false;
    };
  }

  public static int[] filedUnder(Term term) {
    return hashes(term, false);
  }

  public static int[] soughtUnder(Term term) {
    return hashes(term, true);
  }

  private static int[] hashes(Term term, boolean sought) {
    Numeric number = Numeric.of(term);
    if (number == null) {
      return new int[] {hash(valueOf(term), BY_VALUE)};
    }
    // Adding zero makes -0 into 0.
    long asFloat = Float.floatToIntBits((float) number.promoted(Numeric.Type.FLOAT) + 0f);
    if (number.type() == Numeric.Type.FLOAT) {
      return sought
          ? new int[] {hash(asFloat, OF_FLOAT), hash(asFloat, ROUNDED_TO_FLOAT)}
          : new int[] {hash(asFloat, OF_FLOAT)};
    }
    long asDouble = Double.doubleToLongBits(number.promoted(Numeric.Type.DOUBLE) + 0d);
    return new int[] {
      hash(asDouble, BY_VALUE), hash(asFloat, sought ? OF_FLOAT : ROUNDED_TO_FLOAT)
    };
  }

  private static long valueOf(Term term) {
    Boolean truth = Comparisons.booleanOf(term);
    if (truth != null) {
      return truth.hashCode();
    }
    DateTimeValue dateTime = DateTimeValue.of(term);
    if (dateTime != null) {
      return dateTime.instant().stripTrailingZeros().hashCode();
    }
    DurationValue duration = DurationValue.of(term);
    return duration != null ? duration.rank().stripTrailingZeros().hashCode() : term.hash();
  }

  private static int hash(long value, int kind) {
    long mixed = (value ^ (value >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
    return ((int) (mixed >>> Integer.SIZE) << KIND_BITS) | kind;
  }
}
