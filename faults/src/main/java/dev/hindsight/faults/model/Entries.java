package dev.hindsight.faults.model;

import java.util.SplittableRandom;

/**
 * The content of entries. An entry is a subject with a topic, a source and a note, all of which
 * follow from its number. Cells are numbered accounts, then counters, then groups.
 */
public final class Entries {
  public static final int TOPICS = 300;
  public static final int SOURCES = 100;
  public static final int ACCOUNTS = 24;
  public static final int COUNTERS = 4;
  public static final int FIRST_GROUP = ACCOUNTS + COUNTERS;
  static final int OPENING_BALANCE = 20;

  private Entries() {}

  /** Some topics have hundreds of times as many entries as others. */
  public static long topic(long entry) {
    double uniform = new SplittableRandom(entry).nextDouble();
    return (long) (TOPICS * uniform * uniform);
  }

  static long source(long entry) {
    return new SplittableRandom(~entry).nextInt(SOURCES);
  }

  static String note(long entry) {
    return ("note " + entry + ".").repeat(16);
  }

  static String label(long source) {
    return "source " + source;
  }
}
