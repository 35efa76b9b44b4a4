package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "gain",
    mixinStandardHelpOptions = true,
    description =
        "Measure peak throughput with learning over that with planner=baseline, alternating.")
final class GainCommand extends DrivingCommand {
  @Option(names = "--clients", description = "Queries in flight. Default: 256.")
  int clients = 256;

  @Option(
      names = "--learn",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Time to learn first, with an eighth of the clients. Default: 60s.")
  int learnSeconds = 60;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Of each run. Default: 15s.")
  int seconds = 15;

  @Option(names = "--rounds", description = "Default: 3.")
  int rounds = 3;

  @Override
  List<Report> drive(Driver driver) throws IOException {
    if (rounds < 1) {
      throw new IllegalArgumentException("--rounds must be at least 1");
    }
    List<Report> reports = new ArrayList<>();
    if (learnSeconds > 0) {
      reports.add(driver.run(load(0, Math.max(1, clients / 8), 0, learnSeconds), progress()));
    }
    Load peak = load(0, clients, 2, seconds);
    double[] gains = new double[rounds];
    for (int round = 0; round < rounds; round++) {
      Report baseline = measure(driver, peak.withBaseline(1), "baseline");
      Report learned = measure(driver, peak, "learned");
      reports.addAll(List.of(baseline, learned));
      gains[round] = learned.throughput() / baseline.throughput();
    }
    publish(reports.getLast(), new Chart("The last run with learning", reports.getLast()));
    Arrays.sort(gains);
    out()
        .printf(
            "Learning gain: %.2f (the median; rounds from %.2f to %.2f)%n",
            gains[(rounds - 1) / 2], gains[0], gains[rounds - 1]);
    return reports;
  }

  private Report measure(Driver driver, Load load, String planner) {
    Report report = driver.run(load, (_, _) -> {});
    double cpu = report.serverCpuMillisPerQuery();
    out()
        .printf(
            "%-8s %,8.0f/s %s%s%n",
            planner,
            report.throughput(),
            Summary.line(report.queries()),
            cpu > 0 ? ", %.3f ms CPU each".formatted(cpu) : "")
        .flush();
    return report;
  }
}
