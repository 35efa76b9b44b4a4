package dev.hindsight.faults.model;

import dev.hindsight.faults.history.View;
import java.util.List;

/**
 * Records that each lie whole in one of the first two stores, so that a star on them comes to
 * travel whole. Writes then add to some of the first store's records in the second.
 */
public final class Cases {
  public static final int COUNT = Tags.ITEMS;
  private static final int BATCH = 8;

  private Cases() {}

  public static View viewOf(int number) {
    return new View(View.Shape.CASES, number / BATCH);
  }

  static String query(long batch) {
    return "SELECT (COUNT(*) AS ?n) {?case <~inBatch> <~batch/" + batch + ">; <~stamp> ?stamp}";
  }

  static int home(int number) {
    return number % 2;
  }

  static List<String> triples(int number) {
    return List.of(
        "<~case/%d> <~inBatch> <~batch/%d>".formatted(number, number / BATCH),
        "<~case/" + number + "> <~stamp> \"own\"");
  }

  /** One more stamp for the first case of a number's batch, whose home is the first store. */
  static String stamp(int number, long write) {
    return "<~case/%d> <~stamp> <~write/%d>".formatted(number / BATCH * BATCH, write);
  }
}
