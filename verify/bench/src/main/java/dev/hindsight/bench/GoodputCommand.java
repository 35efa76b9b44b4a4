package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import dev.hindsight.bench.scenario.Goodput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "goodput",
    mixinStandardHelpOptions = true,
    description =
        "Search for the highest rate with right answers, 99.9%% answered and p99 within 40 ms.")
final class GoodputCommand extends DrivingCommand {
  private static final int WARMUP_CLIENTS = 256;
  private static final int PEAK_SECONDS = 10;
  private static final double FIRST_SHARE_OF_PEAK = 0.65;

  @Option(
      names = "--from",
      paramLabel = "RATE",
      description = "The first rate to try. Default: 65%% of the peak at the end of the warm-up.")
  double from;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Spent in a closed loop first, so that the server is compiled. Default: 90s.")
  int warmupSeconds = 90;

  @Option(
      names = "--step",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Spent at each rate. Default: 15s.")
  int stepSeconds = 15;

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Hold the rate found for this long; a headline figure needs 10m.")
  int holdSeconds;

  @Option(names = "--baseline", description = "Send queries with planner=baseline.")
  boolean baseline;

  @Override
  List<Report> drive(Driver driver) throws IOException {
    double baselineShare = baseline ? 1 : 0;
    List<Report> reports = new ArrayList<>();
    double first = from;
    if (warmupSeconds > 0 || from <= 0) {
      int measured = Math.clamp(warmupSeconds, 1, PEAK_SECONDS);
      Load closed = load(0, WARMUP_CLIENTS, Math.max(0, warmupSeconds - measured), measured);
      Report peak = driver.run(closed.withBaseline(baselineShare), progress());
      reports.add(peak);
      out().printf("%,9.0f/s peak %s%n", peak.throughput(), Summary.line(peak.queries())).flush();
      first = from > 0 ? from : FIRST_SHARE_OF_PEAK * peak.throughput();
    }
    Load step = load(first, 0, 3, stepSeconds).withBaseline(baselineShare);
    double rate =
        Goodput.search(
            first,
            offered -> {
              Report report = driver.run(step.at(offered), (_, _) -> {});
              reports.add(report);
              out()
                  .printf(
                      "%,9.0f/s %-4s %s%n",
                      offered, report.sustained() ? "ok" : "over", Summary.line(report.queries()))
                  .flush();
              return report.sustained();
            });
    if (rate > 0 && holdSeconds > 0) {
      reports.add(driver.run(step.at(rate).lasting(3, holdSeconds), progress()));
    }
    Report shown =
        reports.stream().filter(it -> rate == 0 || it.offeredRate == rate).toList().getLast();
    publish(shown, new Chart("Goodput", shown));
    out()
        .println(
            rate > 0 && shown.sustained()
                ? "Goodput: %,.0f queries/s, held for %.0f s".formatted(rate, shown.seconds)
                : "That rate was not sustained.");
    return reports;
  }
}
