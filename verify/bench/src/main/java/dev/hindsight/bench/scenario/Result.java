package dev.hindsight.bench.scenario;

import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tally;
import java.util.List;
import java.util.function.Predicate;

/** What a scenario measured and drew. */
public record Result(Report report, Chart chart) {
  /** Runs at one rate that followed each other, on one timeline. */
  static Result of(String title, List<Report> runs) {
    Report all = new Report();
    runs.forEach(all::add);
    all.timeline = runs.stream().flatMap(run -> run.timeline.stream()).toList();
    all.seconds = runs.stream().mapToDouble(run -> run.seconds).sum();
    all.offeredRate = runs.getFirst().offeredRate;
    return new Result(all, new Chart(title, all));
  }

  /** The same as the next, by the second and in words. */
  static String settling(Report report, String series, int from, int end, Predicate<Tally> normal) {
    int seconds = settling(report, series, from, end, 1, normal);
    return from + seconds == end ? "not by the end" : "after " + seconds + " s";
  }

  /**
   * How many seconds after {@code from} a series became normal, in every window up to {@code end}.
   */
  static int settling(
      Report report, String series, int from, int end, int window, Predicate<Tally> normal) {
    int settled = end;
    while (settled > from
        && normal.test(report.during(series, Math.max(from, settled - window), settled))) {
      settled -= window;
    }
    return Math.max(0, settled - from);
  }

  static boolean isQuick(Tally tally) {
    return tally.millis(99) <= Report.P99_LIMIT_MILLIS;
  }
}
