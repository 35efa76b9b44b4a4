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

/** Peak throughput with learning over that without, in alternating runs. */
public final class Gain {
  private static final double HOSTILE_GAIN = 3;
  private static final double LEAST_GAIN = 0.97;

  /** Requests are to stores, for each query, and include those of trials. */
  private record Run(Report report, double requests) {}

  private record Round(Run baseline, Run learned) {}

  private final Driver driver;
  private final Targets targets;

  public Gain(Driver driver, Targets targets) {
    this.driver = driver;
    this.targets = targets;
  }

  /** Returns the last run with learning. */
  public Report run(Load peak, int count, boolean hostile) throws IOException {
    List<Round> rounds = new ArrayList<>();
    while (rounds.size() < count) {
      rounds.add(new Round(measure(peak.withBaseline(1), "baseline"), measure(peak, "learned")));
    }
    double[] gains = ratios(rounds, run -> run.report.throughput());
    targets.judge(
        median(gains) >= (hostile ? HOSTILE_GAIN : LEAST_GAIN),
        "Learning gain: %.2f (the median; rounds from %.2f to %.2f)"
            .formatted(median(gains), gains[0], gains[count - 1]));
    double cpu = median(ratios(rounds, run -> run.report.serverCpuMillisPerQuery()));
    if (cpu > 0) {
      targets.note("a query takes %.2f of the baseline's CPU time".formatted(cpu));
    }
    double requests = median(ratios(rounds, Run::requests));
    String figure = "a query takes %.2f of the baseline's requests to stores".formatted(requests);
    if (hostile) {
      targets.judge(requests <= 0.5, figure);
    } else {
      targets.note(figure);
    }
    return rounds.getLast().learned.report;
  }

  private Run measure(Load load, String planner) throws IOException {
    Counters before = Counters.read(driver);
    Report report = targets.keep(driver.run(load, (_, _) -> {}));
    double requests =
        Counters.read(driver).since(before).of("work_requests")
            / Math.max(1, report.during(Tallies.QUERIES, 0, report.timeline.size()).answered());
    double cpu = report.serverCpuMillisPerQuery();
    targets.note(
        "%-8s %,8.0f/s %s, %.1f requests%s each"
            .formatted(
                planner,
                report.throughput(),
                Summary.line(report.queries()),
                requests,
                cpu > 0 ? " and %.3f ms CPU".formatted(cpu) : ""));
    return new Run(report, requests);
  }

  /** Learned over baseline, in rising order. */
  private static double[] ratios(List<Round> rounds, ToDoubleFunction<Run> figure) {
    return rounds.stream()
        .mapToDouble(
            round -> figure.applyAsDouble(round.learned) / figure.applyAsDouble(round.baseline))
        .sorted()
        .toArray();
  }

  private static double median(double[] sorted) {
    return sorted[(sorted.length - 1) / 2];
  }
}
