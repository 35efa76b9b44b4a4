package dev.hindsight.ledger.state;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.KeyDates;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The latest date of any idempotency key of which nothing is left. An unknown key that is dated no
 * later may have been used. It follows the queue of {@link ExpiredKeys}, in steps.
 */
final class KeyHorizon {
  /** So many places in that queue share one date. */
  private static final int STEP_KEYS = 16_384;

  /** The horizon moves to a date once so many keys have left the queue. */
  private record Step(long due, long date) {}

  private final Deque<Step> steps = new ArrayDeque<>();
  private long forgotten;
  private long date = KeyDates.NONE;

  /** Notes a key that has joined the queue, at a place that is counted from 1. */
  void queued(long keyDate, int place) {
    Step last = steps.peekLast();
    if (last == null || forgotten + place - last.due >= STEP_KEYS) {
      steps.add(new Step(forgotten + place, keyDate));
    } else if (keyDate > last.date) {
      steps.add(new Step(steps.removeLast().due, keyDate));
    }
  }

  /** Notes that the queue's oldest key has left it. */
  void forgotOne() {
    forgotten++;
    if (!steps.isEmpty() && steps.element().due <= forgotten) {
      raise(steps.remove().date);
    }
  }

  void raise(long to) {
    date = Math.max(date, to);
  }

  boolean covers(long keyDate) {
    return keyDate != KeyDates.NONE && keyDate <= date;
  }

  /** Where it would be without the queue, which not every backup has. */
  long withoutQueue() {
    return steps.stream().mapToLong(Step::date).reduce(date, Math::max);
  }

  void encode(Encoder out) {
    out.signed(date).number(steps.size());
    steps.forEach(step -> out.number(step.due - forgotten).number(step.date));
  }

  void decode(Decoder in) {
    date = in.signed();
    steps.addAll(in.list(_ -> new Step(forgotten + in.number(), in.number())));
  }
}
