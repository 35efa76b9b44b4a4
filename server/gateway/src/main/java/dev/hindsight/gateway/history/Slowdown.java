package dev.hindsight.gateway.history;

import dev.hindsight.gateway.http.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * That a name's calls are slower than they were, and since when. Medians decide whether they are,
 * so a few stalls do not count.
 *
 * @param since the first period of the slower calls
 * @param before the calls of the day before it
 * @param after all calls from it on
 */
record Slowdown(Period since, Period before, Period after) {
  /** Fewer calls on either side of a change show nothing. */
  private static final int LEAST_CALLS = 5;

  private static final double SLOWER = 1.5;

  /** Most of a light call's latency is its snapshot, so its CPU time is looked at too. */
  private static final double MORE_WORK = 2;

  /** More rows bear out a rise in CPU time that could be noise by itself. */
  private static final double MORE_WORK_FOR_MORE_ROWS = 1.25;

  /** With no load or text to blame, a rise must last, or it may be the machine's doing. */
  private static final long LASTING_MILLIS = 5 * Period.MINUTE;

  /** A change that explains nearly as much as the best moment does is taken to be the cause. */
  private static final double BONUS_FOR_CAUSE = 1.25;

  /** The moment that best parts faster calls from slower ones, if the latest are still slow. */
  static Optional<Slowdown> in(List<Period> periods) {
    int size = periods.size();
    Period[] from = new Period[size];
    Period latest = new Period(0);
    for (int at = size - 1; at >= 0; at--) {
      from[at] =
          Period.sum(
              at == size - 1 ? List.of(periods.get(at)) : List.of(periods.get(at), from[at + 1]));
      latest = latest.timed() < LEAST_CALLS ? from[at] : latest;
    }
    Slowdown best = null;
    for (int at = 1; at < size; at++) {
      Slowdown candidate = new Slowdown(periods.get(at), dayBefore(periods, at), from[at]);
      if (candidate.holds(latest, periods.getLast().start)
          && (best == null || candidate.score() > best.score())) {
        best = candidate;
      }
    }
    return Optional.ofNullable(best);
  }

  /** It reaches further back if that day had too few calls. */
  private static Period dayBefore(List<Period> periods, int end) {
    int first = end;
    for (long calls = 0;
        first > 0
            && (calls < LEAST_CALLS
                || periods.get(end).start - periods.get(first - 1).start <= Period.DAY); ) {
      calls += periods.get(--first).timed();
    }
    return Period.sum(periods.subList(first, end));
  }

  private boolean holds(Period latest, long lastMillis) {
    return Math.min(before.timed(), after.timed()) >= LEAST_CALLS
        && isSlower(after)
        && isSlower(latest)
        && (isBlamedOnInput() || lastMillis - since.start >= LASTING_MILLIS);
  }

  private boolean isBlamedOnInput() {
    return since.causes.stream().anyMatch(cause -> cause.kind() != Cause.Kind.PLAN);
  }

  private boolean isSlower(Period later) {
    double work = later.cpu.quantile(0.5) / before.cpu.quantile(0.5);
    return later.latency.quantile(0.5) >= SLOWER * before.latency.quantile(0.5)
        || work >= MORE_WORK
        || (work >= MORE_WORK_FOR_MORE_ROWS
            && later.mean(later.rows) >= MORE_WORK * Math.max(1, before.mean(before.rows)));
  }

  /** The usual statistic for a shift of a mean, on logarithms. */
  private double score() {
    double shift = typical(after) - typical(before);
    double bonus =
        isBlamedOnInput()
            ? BONUS_FOR_CAUSE * BONUS_FOR_CAUSE
            : since.causes.isEmpty() ? 1 : BONUS_FOR_CAUSE;
    return bonus
        * shift
        * Math.sqrt((double) before.timed() * after.timed() / (before.timed() + after.timed()));
  }

  private static double typical(Period period) {
    return (period.latency.sumOfLogarithms() + period.cpu.sumOfLogarithms()) / period.timed();
  }

  Map<String, Object> describe() {
    Map<String, Object> change =
        Json.object(
            "since",
            Instant.ofEpochMilli(since.start).toString(),
            "causes",
            since.causes.stream().map(cause -> cause.describe(since.start)).toList(),
            "latencyFactor",
            factor(after.latency, before.latency),
            "cpuFactor",
            factor(after.cpu, before.cpu),
            "before",
            before.describe(),
            "after",
            after.describe());
    if (after.hidesCpu) {
      change.remove("cpuFactor");
    }
    return change;
  }

  private static double factor(Durations later, Durations earlier) {
    return Math.round(10 * later.quantile(0.5) / earlier.quantile(0.5)) / 10.0;
  }
}
