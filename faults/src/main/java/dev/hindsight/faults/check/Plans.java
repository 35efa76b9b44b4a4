package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View.Shape;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Checks P4 wherever conditions stayed the same for over a minute. Uncached queries with and
 * without {@code planner=baseline} are mixed at random, so both meet the same constants and the
 * same noise.
 */
final class Plans {
  private static final long SETTLING_MICROS = 60_000_000;
  private static final long SLICE_MICROS = 15_000_000;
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

  /** A plan that stays too long, or on one gateway, would hide in the median of the whole. */
  private static void check(History history, Verdict verdict, long from, long to) {
    List<Read> reads = begun(history.reads(), from, to);
    check(reads, verdict, from, to);
    for (long start = from; start < to && to - from > SLICE_MICROS; start += SLICE_MICROS) {
      long end = Math.min(to, start + SLICE_MICROS);
      check(begun(reads, start, end), verdict, start, end);
    }
  }

  private static List<Read> begun(List<Read> reads, long from, long to) {
    return reads.stream()
        .filter(read -> read.exchange().succeeded())
        .filter(read -> read.exchange().start() >= from && read.exchange().start() < to)
        .toList();
  }

  private static void check(List<Read> reads, Verdict verdict, long from, long to) {
    String when = "from %d s to %d s".formatted(from / 1_000_000, to / 1_000_000);
    compare(reads, verdict, when);
    reads.stream()
        .collect(Collectors.groupingBy(read -> read.exchange().gateway()))
        .forEach((gateway, own) -> compare(own, verdict, when + " on gateway " + gateway));
  }

  private static void compare(List<Read> reads, Verdict verdict, String where) {
    for (Shape shape : Shape.values()) {
      long[] chosen = latencies(reads, shape, Mode.UNCACHED);
      long[] baseline = latencies(reads, shape, Mode.BASELINE);
      if (Math.min(chosen.length, baseline.length) >= MIN_SAMPLES) {
        verdict.expect(
            Promise.PLANS,
            medianBound(chosen, -1) <= medianBound(baseline, 1),
            () ->
                "%s %s: median %d µs, against the baseline's %d µs"
                    .formatted(
                        shape, where, chosen[chosen.length / 2], baseline[baseline.length / 2]));
      }
    }
  }

  /** One end of the median's 99.7% confidence interval, by ranks. */
  private static long medianBound(long[] sorted, int side) {
    return sorted[(int) (sorted.length / 2.0 + side * 1.5 * Math.sqrt(sorted.length))];
  }

  private static long[] latencies(List<Read> reads, Shape shape, Mode mode) {
    return reads.stream()
        .filter(read -> read.view().shape() == shape && read.mode() == mode)
        .map(Read::exchange)
        .mapToLong(Exchange::micros)
        .sorted()
        .toArray();
  }
}
