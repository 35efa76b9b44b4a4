package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View.Shape;

/**
 * Checks P4 wherever conditions stayed the same for over a minute. Uncached queries with and
 * without {@code planner=baseline} are mixed at random, so both meet the same constants and the
 * same noise.
 */
final class Plans {
  private static final long SETTLING_MICROS = 60_000_000;
  private static final int MIN_SAMPLES = 10;

  private Plans() {}

  static void check(History history, Verdict verdict) {
    if (!history.faultsKnown()) {
      return;
    }
    long calmSince = 0;
    for (Episode episode : history.episodes()) {
      check(history, verdict, calmSince + SETTLING_MICROS, episode.start());
      if (episode.faults().size() == 1) {
        check(history, verdict, episode.start() + SETTLING_MICROS, episode.healed());
      }
      calmSince = episode.recovered();
    }
    long loadEnd = history.attempts().mapToLong(Exchange::start).max().orElse(0);
    check(history, verdict, calmSince + SETTLING_MICROS, loadEnd);
  }

  private static void check(History history, Verdict verdict, long from, long to) {
    for (Shape shape : Shape.values()) {
      long[] chosen = latencies(history, shape, Mode.UNCACHED, from, to);
      long[] baseline = latencies(history, shape, Mode.BASELINE, from, to);
      if (Math.min(chosen.length, baseline.length) >= MIN_SAMPLES) {
        verdict.expect(
            Promise.PLANS,
            medianBound(chosen, -1) <= medianBound(baseline, 1),
            () ->
                "%s from %d s to %d s: median %d µs, against the baseline's %d µs"
                    .formatted(
                        shape,
                        from / 1_000_000,
                        to / 1_000_000,
                        chosen[chosen.length / 2],
                        baseline[baseline.length / 2]));
      }
    }
  }

  /** One end of the median's 99.7% confidence interval, by ranks. */
  private static long medianBound(long[] sorted, int side) {
    return sorted[(int) (sorted.length / 2.0 + side * 1.5 * Math.sqrt(sorted.length))];
  }

  private static long[] latencies(History history, Shape shape, Mode mode, long from, long to) {
    return history.reads().stream()
        .filter(read -> read.view().shape() == shape && read.mode() == mode)
        .map(Read::exchange)
        .filter(query -> query.succeeded() && query.start() >= from && query.start() < to)
        .mapToLong(Exchange::micros)
        .sorted()
        .toArray();
  }
}
