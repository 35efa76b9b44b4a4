package dev.hindsight.gateway.write;

import dev.hindsight.core.HindsightException;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the refusal of an upload that may be a repeat of an applied one. Only the whole body
 * tells whether it is. For any thread.
 */
final class HeldRefusal {
  private final IdempotencyKey key;
  private volatile @Nullable HindsightException first;

  HeldRefusal(IdempotencyKey key) {
    this.key = key;
  }

  /** Throws the refusal at once unless the upload may be a repeat. It may block. */
  synchronized void hold(HindsightException refusal) {
    if (!IdempotencyKey.mayLast(refusal)) {
      throw refusal;
    }
    if (first == null) {
      if (!key.isGiven() || !key.isTaken()) {
        throw refusal;
      }
      first = refusal;
    }
  }

  /** Holds the refusal of a step, and says whether there was none. */
  boolean passes(Runnable step) {
    try {
      step.run();
      return true;
    } catch (HindsightException refusal) {
      hold(refusal);
      return false;
    }
  }

  @Nullable HindsightException get() {
    return first;
  }
}
