package dev.hindsight.query.plan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the optimizer believes about the rows at one point of a plan.
 *
 * @param origins for each slot, how it came to be bound; null if it is not. They are in pages,
 *     since each step of a plan keeps its own, and shares the pages that it does not change
 */
record RowEstimate(double rows, Slots certain, Slots possible, @Nullable Origin[][] origins) {
  private static final int PAGE = 128;
  private static final double MAX_ROWS = 1e15;

  /**
   * The values of one variable.
   *
   * @param distinct how many there are in the flow
   * @param domain from how many they were drawn
   * @param signature what bound them
   * @param unbound the share of rows that are known to lack it, unless it has become certain since
   */
  record Origin(double distinct, double domain, long signature, double unbound) {
    Origin(double distinct, double domain, long signature) {
      this(distinct, domain, signature, 0);
    }
  }

  static RowEstimate unit(int slots) {
    @Nullable Origin[][] pages = new Origin[Math.ceilDiv(slots, PAGE)][];
    Arrays.fill(pages, new Origin[Math.min(slots, PAGE)]);
    return new RowEstimate(1, Slots.NONE, Slots.NONE, pages);
  }

  /** The one empty row, with room for the same slots. */
  RowEstimate unit() {
    return unit(origins.length == 0 ? 0 : origins.length * origins[0].length);
  }

  @Nullable Origin knownOrigin(int slot) {
    return origins[slot / PAGE][slot % PAGE];
  }

  Origin origin(int slot) {
    Origin origin = knownOrigin(slot);
    return origin == null ? new Origin(rows, 1, 0) : origin;
  }

  /** How many different values the variables have together. */
  double distinct(Slots slots) {
    double product = 1;
    for (int slot : slots.toArray()) {
      product *= Math.max(1, origin(slot).distinct);
    }
    return Math.min(rows, product);
  }

  RowEstimate after(Variables variables, double fanOut) {
    return new RowEstimate(
        Math.min(MAX_ROWS, rows * fanOut),
        certain.plus(variables.certain()),
        possible.plus(variables.possible()),
        origins);
  }

  RowEstimate withRows(double other) {
    return new RowEstimate(other, certain, possible, origins);
  }

  RowEstimate withOrigin(int slot, Origin origin) {
    @Nullable Origin[][] copy = origins.clone();
    copy[slot / PAGE] = copy[slot / PAGE].clone();
    copy[slot / PAGE][slot % PAGE] = origin;
    return new RowEstimate(rows, certain, possible, copy);
  }

  RowEstimate without(Slots slots) {
    return slots.isEmpty()
        ? this
        : new RowEstimate(rows, certain.minus(slots), possible.minus(slots), origins);
  }
}
