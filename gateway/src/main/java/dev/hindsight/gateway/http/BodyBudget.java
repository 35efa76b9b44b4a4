package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes of all the bodies of one kind that are held in memory at once. */
final class BodyBudget {
  /** Texts this short are bounded by the number of connections, and never refused. */
  static final int FREE_BYTES = 16 << 10;

  private final AtomicLong left;

  BodyBudget(long bytes) {
    left = new AtomicLong(Math.max(bytes, Exchange.MAX_TEXT_BYTES));
  }

  void take(long bytes) {
    if (left.addAndGet(-bytes) < 0) {
      give(bytes);
      throw new HindsightException(ErrorCode.OVERLOADED, "too many large requests are under way");
    }
  }

  void give(long bytes) {
    left.addAndGet(bytes);
  }
}
