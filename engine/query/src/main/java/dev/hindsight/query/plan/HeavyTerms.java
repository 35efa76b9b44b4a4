package dev.hindsight.query.plan;

import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.Term;

/** The {@link ShapeClass} weights of one end's heaviest terms, found in one read of memory. */
final class HeavyTerms {
  private static final long WEIGHT_BITS = 7;

  /** A term's hash with its weight in the lowest bits, or 0. It is never full. */
  private final long[] slots;

  HeavyTerms(Degrees degrees) {
    slots = new long[2 * Integer.highestOneBit(degrees.heaviest().size() * 3 / 2 | 1)];
    degrees
        .heaviest()
        .forEach(
            (hash, degree) -> {
              int weight = ShapeClass.weight(degree);
              if (weight > 0) {
                slots[slotOf(hash)] = (hash & ~WEIGHT_BITS) | weight;
              }
            });
  }

  int weightOf(Term term) {
    return (int) (slots[slotOf(term.hash())] & WEIGHT_BITS);
  }

  private int slotOf(long hash) {
    int slot = (int) (hash >>> Integer.SIZE) & (slots.length - 1);
    while (slots[slot] != 0 && ((slots[slot] ^ hash) & ~WEIGHT_BITS) != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
