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
 * Checks P4 wherever conditions stayed the same for over a minute. Queries of all modes are mixed
 * at random, so they meet the same constants and the same noise.
 */
final class Plans {
  private static final long SLICE_MICROS = 15_000_000;
  private static final int MIN_SAMPLES = 10;

  private record Contest(Mode chosen, Mode baseline) {}

  private static final List<Contest> CONTESTS =
      List.of(
          new Contest(Mode.DEFAULT, Mode.BASELINE),
          new Contest(Mode.DEFAULT, Mode.STORES_BASELINE),
          new Contest(Mode.UNCACHED, Mode.BASELINE),
          new Contest(Mode.UNCACHED, Mode.STORES_BASELINE),
          new Contest(Mode.STORES, Mode.STORES_BASELINE));

  private Plans() {}

  static void check(History history, Verdict verdict) {
    List<Read> reads = history.reads().stream().filter(read -> read.view().hidden() == 0).toList();
    for (Episode episode : history.episodes()) {
      if (episode.faults().contains(Episode.NOTHING_LEARNED)) {
        verdict.expect(Promise.EXERCISED, false, episode::describe);
      }
    }
    Calm.of(history).forEach(calm -> checkInSlices(calm.answers(reads), verdict, calm));
  }

  /** A plan that stays too long, or on one gateway, would hide in the median of the whole. */
  private static void checkInSlices(List<Read> reads, Verdict verdict, Calm calm) {
    check(reads, verdict, calm.describe());
    if (calm.to() - calm.from() > SLICE_MICROS) {
      for (long start = calm.from(); start < calm.to(); start += SLICE_MICROS) {
        Calm slice = new Calm(start, Math.min(calm.to(), start + SLICE_MICROS));
        check(slice.answers(reads), verdict, slice.describe());
      }
    }
  }

  private static void check(List<Read> reads, Verdict verdict, String when) {
    compare(reads, verdict, when);
    reads.stream()
        .collect(Collectors.groupingBy(read -> read.exchange().gateway()))
        .forEach((gateway, own) -> compare(own, verdict, when + " on gateway " + gateway));
  }

  private static void compare(List<Read> reads, Verdict verdict, String where) {
    for (Shape shape : Shape.values()) {
      for (Contest contest : CONTESTS) {
        long[] chosen = latencies(reads, shape, contest.chosen);
        long[] baseline = latencies(reads, shape, contest.baseline);
        if (Math.min(chosen.length, baseline.length) >= MIN_SAMPLES) {
          verdict.expect(
              Promise.PLANS,
              medianBound(chosen, -1) <= medianBound(baseline, 1),
              () ->
                  "%s %s: median %d µs as %s, against %d µs as %s"
                      .formatted(
                          shape,
                          where,
                          chosen[chosen.length / 2],
                          contest.chosen,
                          baseline[baseline.length / 2],
                          contest.baseline));
        }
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
