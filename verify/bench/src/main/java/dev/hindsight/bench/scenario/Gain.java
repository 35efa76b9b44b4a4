package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import dev.hindsight.bench.report.Tallies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Peak throughput with learning over that without, and with serving copies over that without, in
 * alternating runs.
 */
public final class Gain {
  private static final double HOSTILE_GAIN = 3;
  private static final double LEAST_GAIN = 0.97;

  /** Requests are to stores, for each query, and include those of trials. */
  private record Run(Report report, double requests) {}

  private record Pair(Run without, Run with) {}

  private final Driver driver;
  private final Targets targets;

  public Gain(Driver driver, Targets targets) {
    this.driver = driver;
    this.targets = targets;
  }

  /** Returns the last run with learning. */
  public Report run(Load peak, int count, boolean hostile) throws IOException {
    List<Pair> learning = new ArrayList<>();
    List<Pair> placement = new ArrayList<>();
    while (learning.size() < count) {
      Run baseline = measure(peak.withBaseline(1), "baseline");
      Run learned = measure(peak, "learned");
      learning.add(new Pair(baseline, learned));
      if (!peak.copiesOff()) {
        placement.add(new Pair(measure(peak.withoutCopies(), "no copy"), learned));
      }
    }
    double[] gains = ratios(learning, run -> run.report.throughput());
    targets.judge(median(gains) >= (hostile ? HOSTILE_GAIN : LEAST_GAIN), line("Learning", gains));
    noteCpu(learning, "the baseline's CPU time");
    // Where copies serve the queries, no plan has requests to save.
    if (learning.stream().allMatch(pair -> pair.without.requests >= 1)) {
      double requests = median(ratios(learning, Run::requests));
      String figure = "a query takes %.2f of the baseline's requests to stores".formatted(requests);
      if (hostile) {
        targets.judge(requests <= 0.5, figure);
      } else {
        targets.note(figure);
      }
    }
    if (!placement.isEmpty()) {
      gains = ratios(placement, run -> run.report.throughput());
      targets.judge(median(gains) >= LEAST_GAIN, line("Placement", gains));
      noteCpu(placement, "the CPU time with copies=off");
    }
    return learning.getLast().with.report;
  }

  private static String line(String kind, double[] gains) {
    return "%s gain: %.2f (the median; rounds from %.2f to %.2f)"
        .formatted(kind, median(gains), gains[0], gains[gains.length - 1]);
  }

  private void noteCpu(List<Pair> pairs, String whole) {
    double cpu = median(ratios(pairs, run -> run.report.serverCpuMillisPerQuery()));
    if (cpu > 0) {
      targets.note("a query takes %.2f of %s".formatted(cpu, whole));
    }
  }

  private Run measure(Load load, String name) throws IOException {
    Counters before = Counters.read(driver);
    Report report = targets.keep(driver.run(load, (_, _) -> {}));
    double requests =
        Counters.read(driver).since(before).of("work_requests")
            / Math.max(1, report.during(Tallies.QUERIES, 0, report.timeline.size()).answered());
    double cpu = report.serverCpuMillisPerQuery();
    targets.note(
        "%-8s %,8.0f/s %s, %.1f requests%s each  %s"
            .formatted(
                name,
                report.throughput(),
                Summary.line(report.queries()),
                requests,
                cpu > 0 ? " and %.3f ms CPU".formatted(cpu) : "",
                Summary.served(report.queries())));
    return new Run(report, requests);
  }

  /** With over without, in rising order. */
  private static double[] ratios(List<Pair> pairs, ToDoubleFunction<Run> figure) {
    return pairs.stream()
        .mapToDouble(pair -> figure.applyAsDouble(pair.with) / figure.applyAsDouble(pair.without))
        .sorted()
        .toArray();
  }

  private static double median(double[] sorted) {
    return sorted[(sorted.length - 1) / 2];
  }
}
