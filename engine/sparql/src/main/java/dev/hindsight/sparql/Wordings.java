package dev.hindsight.sparql;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a text's {@link Wording} by a guess that needs no lexer. A wording checks the text itself
 * and never changes, so readers take no lock and write nothing that other cores would have to
 * fetch.
 */
final class Wordings {
  private static final int SET_BITS = 10;
  private static final int WAYS = 8;
  private static final int MAX_WEIGHT_BYTES = 16 << 20;

  /** Texts that never match, as with a new comment in each, must not push out those that do. */
  private static final int MISSES_PER_EVICTION = 32;

  private final int[] hints = new int[WAYS << SET_BITS];
  private final @Nullable Wording[] wordings = new Wording[hints.length];
  private volatile int weightBytes;
  private int nextEvicted;

  /**
   * A hash of the variables and of what stands before them, which is mostly a predicate. Constants
   * seldom change it.
   */
  static int hint(String text) {
    int hash = 0;
    int last = text.length() - 1;
    for (int at = text.indexOf('?', 2); at >= 0 && at < last; at = text.indexOf('?', at + 1)) {
      int around =
          text.charAt(at - 2) << 16
              ^ text.charAt(at + 1) << 8
              ^ text.charAt(Math.min(at + 2, last));
      hash = Integer.rotateLeft(hash + around, 5) * 0x9E3779B9;
    }
    return hash;
  }

  @Nullable ParsedQuery parse(int hint, String text, String base) {
    int set = setOf(hint);
    for (int slot = set; slot < set + WAYS; slot++) {
      Wording wording = hints[slot] == hint ? wordings[slot] : null;
      ParsedQuery parsed = wording == null ? null : wording.parse(text, base);
      if (parsed != null) {
        return parsed;
      }
    }
    return null;
  }

  /** Keeps a wording if there is room, and now and then if there is none. */
  void offer(int hint, Supplier<@Nullable Wording> maker) {
    int slot = setOf(hint);
    int end = slot + WAYS;
    while (slot < end && wordings[slot] != null) {
      slot++;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean full = slot == end || weightBytes > MAX_WEIGHT_BYTES;
    Wording wording = full && random.nextInt(MISSES_PER_EVICTION) != 0 ? null : maker.get();
    if (wording != null) {
      keep(slot < end ? slot : end - 1 - random.nextInt(WAYS), hint, wording);
    }
  }

  private synchronized void keep(int slot, int hint, Wording wording) {
    while (weightBytes > MAX_WEIGHT_BYTES) {
      nextEvicted = (nextEvicted + 1) % wordings.length;
      replace(nextEvicted, null);
    }
    hints[slot] = hint;
    replace(slot, wording);
  }

  private synchronized void replace(int slot, @Nullable Wording wording) {
    weightBytes += weightOf(wording) - weightOf(wordings[slot]);
    wordings[slot] = wording;
  }

  private static int weightOf(@Nullable Wording wording) {
    return wording == null ? 0 : wording.weightBytes();
  }

  private static int setOf(int hint) {
    return (hint >>> (Integer.SIZE - SET_BITS)) * WAYS;
  }
}
