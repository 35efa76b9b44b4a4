package dev.hindsight.faults.model;

import java.util.stream.LongStream;

/**
 * What an outside endpoint publishes, for a store that follows it. Each edition is a range of items
 * that overlaps the last, and has one more, so that its size tells it from all others.
 */
public final class Editions {
  public static final String STORE = "followed";
  public static final String PREDICATE = "urn:followed:item";

  /** The answer is one row of three numbers. */
  public static final String QUERY =
      "SELECT (COUNT(*) AS ?count) (SUM(?n) AS ?sum) (SUM(?n * ?n) AS ?squares) { ?item <%s> ?n }"
          .formatted(PREDICATE);

  private static final int LEAST_ITEMS = 500;
  private static final int SHIFT = 40;

  /** How the endpoint gives an edition. It always counts all of it. */
  public enum Delivery {
    WHOLE,
    /** No answer has over some number of rows, and none says so. */
    CAPPED,
    /** Its connection ends in the middle of each answer. */
    BROKEN,
    /** The second half is in no answer, as after a silent timeout. */
    HALF;

    public boolean canBeRead() {
      return this == WHOLE || this == CAPPED;
    }
  }

  private Editions() {}

  public static Delivery delivery(long edition) {
    return switch ((int) (edition % 6)) {
      case 1, 4 -> Delivery.CAPPED;
      case 3 -> edition % 12 == 3 ? Delivery.BROKEN : Delivery.HALF;
      default -> Delivery.WHOLE;
    };
  }

  /** Edition 0 is the empty store. */
  public static LongStream items(long edition) {
    return LongStream.range(
        SHIFT * edition, SHIFT * edition + (edition == 0 ? 0 : LEAST_ITEMS + edition));
  }

  /** The edition that an answer's row shows whole, or -1. */
  public static long shownBy(String row) {
    long edition =
        row.matches("\\d{1,9},.*")
            ? Math.max(0, Long.parseLong(row.split(",", -1)[0]) - LEAST_ITEMS)
            : 0;
    return row.equals(rowOf(edition)) ? edition : -1;
  }

  public static String rowOf(long edition) {
    return items(edition).count()
        + ","
        + items(edition).sum()
        + ","
        + items(edition).map(n -> n * n).sum();
  }
}
