package dev.hindsight.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/**
 * Finds what was learned for a query with another LIMIT or OFFSET, or with lists of other lengths.
 * Each of those is a shape of its own. Any thread may ask.
 */
final class Relatives {
  private static final int MOST_ITEMS = 64;

  /** A class is here for no longer than its shape is remembered. */
  private final Cache<Long, KnownClass> latestLearned =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  /** Notes that a class has been given a learned plan. */
  void learned(KnownClass knownClass) {
    if (mayHaveAny(knownClass)) {
      latestLearned.put(keyOf(knownClass), knownClass);
    }
  }

  /** The class with constants as heavy that was last given a learned plan in the shape's family. */
  @Nullable KnownClass of(KnownClass knownClass) {
    return mayHaveAny(knownClass) && latestLearned.estimatedSize() > 0
        ? latestLearned.getIfPresent(keyOf(knownClass))
        : null;
  }

  /** No guard would check the plan of a passing shape. */
  private static boolean mayHaveAny(KnownClass knownClass) {
    return !knownClass.shape.isPassing()
        && knownClass.shape.outline.items() <= MOST_ITEMS
        && !knownClass.shape.outline.shape().isWide();
  }

  private static long keyOf(KnownClass knownClass) {
    return knownClass.shape.family().nameOf(knownClass.shapeClass()) << 1 | (knownClass.key & 1);
  }
}
