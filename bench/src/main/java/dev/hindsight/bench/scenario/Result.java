package dev.hindsight.bench.scenario;

import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tally;
import java.util.List;
import java.util.function.Predicate;

/** What a scenario measured, drew and concluded. */
public record Result(Report report, Chart chart, List<String> findings) {
  /**
   * Says how long after second {@code from} a series became normal and stayed so until {@code end}.
   */
  static String settling(Report report, String series, int from, int end, Predicate<Tally> normal) {
    int settled = end;
    while (settled > from && normal.test(report.during(series, settled - 1, settled))) {
      settled--;
    }
    return settled == end ? "not by the end" : "after " + (settled - from) + " s";
  }
}
