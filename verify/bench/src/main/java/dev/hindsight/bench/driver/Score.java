package dev.hindsight.bench.driver;

import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import java.util.concurrent.CompletableFuture;

/** What one event loop has counted in one run. */
final class Score {
  private static final int MOST_ERROR_EXAMPLES = 2;

  /** Completes once nothing more is to be sent and every request has its outcome. */
  final CompletableFuture<Report> finished = new CompletableFuture<>();

  final Report report = new Report();

  /** What has ended since the last {@link #drain}. */
  Tallies second = new Tallies();

  long measureFrom;
  long end;
  private int unfinished;
  private int errorExamples;

  /** A request, or a source of them, has begun. */
  void begin() {
    unfinished++;
  }

  void finish() {
    if (--unfinished == 0) {
      finished.complete(report);
    }
  }

  void error(String example) {
    if (errorExamples++ < MOST_ERROR_EXAMPLES) {
      report.problem(example);
    }
  }

  Tallies drain() {
    Tallies drained = second;
    second = new Tallies();
    return drained;
  }
}
