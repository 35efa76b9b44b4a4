package dev.hindsight.faults.model;

import dev.hindsight.faults.history.View;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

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

  /** The bounds that panels have are the labels of sources 1 to this. */
  public static final int PANEL_BOUNDS = 9;

  /** The same for grouped panels. */
  public static final int GROUP_BOUNDS = 3;

  public static final int RANKINGS = 2;

  /** A search finds the entries whose numbers differ only in their last two digits. */
  public static final int PER_SEARCH = 100;

  static final int OPENING_BALANCE = 20;

  private Entries() {}

  /** Queries that between them read every entry and balance. */
  public static List<View> everything() {
    List<View> views = new ArrayList<>(List.of(View.SCAN, View.BALANCES));
    IntStream.range(0, TOPICS).forEach(topic -> views.add(new View(View.Shape.PARTS, topic)));
    IntStream.range(0, SOURCES).forEach(source -> views.add(new View(View.Shape.COUNT, source)));
    return views;
  }

  /** Some topics have hundreds of times as many entries as others. */
  public static long topic(long entry) {
    double uniform = new SplittableRandom(entry).nextDouble();
    return (long) (TOPICS * uniform * uniform);
  }

  /** The number of stores that hold its topic triple. */
  static int topicCopies(long entry) {
    return entry % 5 == 0 ? 2 : 1;
  }

  static long source(long entry) {
    return new SplittableRandom(~entry).nextInt(SOURCES);
  }

  static String note(long entry) {
    return ("note " + entry + ".").repeat(16);
  }

  static boolean isBelow(long source, int bound) {
    return label(source).compareTo(label(bound)) < 0;
  }

  static String label(long source) {
    return "source " + source;
  }
}
