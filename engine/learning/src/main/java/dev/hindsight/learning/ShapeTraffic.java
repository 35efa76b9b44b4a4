package dev.hindsight.learning;

import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.Runs;
import java.util.ArrayDeque;
import java.util.List;

/** A shape's queries over time. */
final class ShapeTraffic {
  private static final long PERIOD_MILLIS = 5_000;
  private static final int MAX_PERIODS = 120;

  record Period(
      long startMillis,
      long queries,
      long learned,
      Moments baselineLogLatency,
      Moments learnedLogLatency) {
    Moments logLatency() {
      return baselineLogLatency.plus(learnedLogLatency);
    }
  }

  private final ArrayDeque<Period> periods = new ArrayDeque<>(1);
  private long queries;
  private double micros;

  void add(long nowMillis, Runs runs, boolean learned) {
    queries += runs.count();
    micros += runs.work();
    long start = nowMillis - nowMillis % PERIOD_MILLIS;
    Period last = periods.peekLast();
    Period before =
        last != null && last.startMillis() == start
            ? periods.removeLast()
            : new Period(start, 0, 0, Moments.NONE, Moments.NONE);
    periods.add(
        new Period(
            start,
            before.queries() + runs.count(),
            before.learned() + (learned ? runs.count() : 0),
            before.baselineLogLatency().plus(learned ? Moments.NONE : runs.logLatency()),
            before.learnedLogLatency().plus(learned ? runs.logLatency() : Moments.NONE)));
    if (periods.size() > MAX_PERIODS) {
      periods.remove();
    }
  }

  long queries() {
    return queries;
  }

  double micros() {
    return micros;
  }

  List<Period> periods() {
    return List.copyOf(periods);
  }
}
