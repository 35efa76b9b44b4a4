package dev.hindsight.views;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a view costs and saves, in computing time. An answer saves what filling its partitions took.
 * A fill is not counted as a cost at once, since the query had to run anyway: it buys the view that
 * much time to prove itself, and is charged if nobody reads it again. For any thread.
 */
final class Balance {
  /** Savings beyond this do not carry a view through a later time of losses. */
  private static final long MOST_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The sums of some views. */
  static final class Totals {
    final LongAdder answers = new LongAdder();
    final LongAdder fills = new LongAdder();
    final LongAdder resets = new LongAdder();
    final LongAdder savedNanos = new LongAdder();
    final LongAdder fillNanos = new LongAdder();
    final LongAdder upkeepNanos = new LongAdder();
    final LongAdder readNanos = new LongAdder();
  }

  private final Totals own = new Totals();
  private final List<Totals> books;
  private final AtomicLong creditNanos;

  Balance(Totals all, long firstCreditNanos) {
    books = List.of(own, all);
    creditNanos = new AtomicLong(firstCreditNanos);
  }

  Totals totals() {
    return own;
  }

  boolean pays() {
    return creditNanos.get() >= 0;
  }

  /** A fill that was made {@code ahead} of any query neither buys time nor is charged. */
  void filled(long nanos, boolean ahead) {
    for (Totals totals : books) {
      totals.fills.increment();
      totals.fillNanos.add(nanos);
    }
    credit(ahead ? 0 : nanos);
  }

  /** Takes back what a fill bought, and half as much again for what it took beyond a plain run. */
  void wasted(long fillNanos) {
    credit(-fillNanos * 3 / 2);
  }

  void failed() {
    creditNanos.set(-MOST_CREDIT_NANOS);
  }

  void answered(long savedNanos, long readNanos) {
    for (Totals totals : books) {
      totals.answers.increment();
      totals.savedNanos.add(savedNanos);
      totals.readNanos.add(readNanos);
    }
    credit(savedNanos - readNanos);
  }

  void keptUp(long nanos) {
    books.forEach(totals -> totals.upkeepNanos.add(nanos));
    credit(-nanos);
  }

  void reset() {
    books.forEach(totals -> totals.resets.increment());
  }

  private void credit(long nanos) {
    creditNanos.updateAndGet(credit -> Math.min(MOST_CREDIT_NANOS, credit + nanos));
  }
}
