package dev.hindsight.learning;

import dev.hindsight.query.Query;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The work that a class's latest queries took, by their constants and their plan. It is a
 * direct-mapped cache that any thread may use.
 */
final class WorkByConstants {
  private static final int SLOT_BITS = 8;

  /** Each has a key in its upper half, and the work as a float in its lower. */
  private final AtomicLongArray slots = new AtomicLongArray(1 << SLOT_BITS);

  void put(Query query, Selection selection, double micros) {
    int key = key(query, selection);
    slots.set(slot(key), (long) key << Integer.SIZE | Float.floatToIntBits((float) micros));
  }

  double getOrDefault(Query query, Selection selection, double otherwise) {
    int key = key(query, selection);
    long entry = slots.get(slot(key));
    return entry != 0 && (int) (entry >> Integer.SIZE) == key
        ? Float.intBitsToFloat((int) entry)
        : otherwise;
  }

  private static int key(Query query, Selection selection) {
    return 31 * (31 * Arrays.hashCode(query.parameters()) + selection.plan().id().hashCode())
        + selection.era();
  }

  private static int slot(int key) {
    return (key * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
