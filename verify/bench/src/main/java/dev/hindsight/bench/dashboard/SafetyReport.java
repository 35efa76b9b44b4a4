package dev.hindsight.bench.dashboard;

/**
 * One revision of an adverse-event report. A fact that it does not give is {@link #ABSENT}.
 *
 * @param drugs a few different numbers, packed as {@link #unpack} reads them
 * @param day since 1970
 * @param weight in tenths of a kilogram
 * @param cost of the stay in hospital, in cents
 */
record SafetyReport(
    int id,
    long drugs,
    long reactions,
    int day,
    byte age,
    byte sex,
    byte outcome,
    byte country,
    short weight,
    byte stayDays,
    int cost) {
  static final int ABSENT = -1;

  /** Greater for a later report. */
  long recency() {
    return (long) day << 32 | id;
  }

  static long with(long packed, int member) {
    return contains(packed, member) ? packed : packed << 16 | (member + 1);
  }

  static boolean contains(long packed, int member) {
    for (long rest = packed; rest != 0; rest >>>= 16) {
      if ((rest & 0xFFFF) == member + 1) {
        return true;
      }
    }
    return false;
  }

  /** Writes the members, of which there are four at most, and returns their number. */
  static int unpack(long packed, int[] members) {
    int count = 0;
    for (long rest = packed; rest != 0; rest >>>= 16) {
      members[count++] = (int) (rest & 0xFFFF) - 1;
    }
    return count;
  }
}
