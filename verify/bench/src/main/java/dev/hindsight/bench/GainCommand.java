package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.scenario.Gain;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "gain",
    mixinStandardHelpOptions = true,
    description =
        "Measure peak throughput with learning over that with planner=baseline, and with serving copies over that with copies=off, alternating.")
final class GainCommand extends DrivingCommand {
  @Option(names = "--clients", description = "Queries in flight. Default: 256.")
  int clients = 256;

  @Option(
      names = "--learn",
      paramLabel = "TIME",
      converter = Seconds.class,
      description =
          "Time to learn first, with an eighth of the clients, both without copies and with them. Default: 60s.")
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
    Targets targets = new Targets(out());
    Load learning = load(0, Math.max(1, clients / 8), 0, Math.max(1, learnSeconds));
    if (learnSeconds > 0) {
      // The stores' processes warm up only on queries that reach them.
      for (Load load : Stream.of(learning.withoutCopies(), learning).distinct().toList()) {
        BenchCommand.requireCorrect(List.of(driver.run(load, progress())));
      }
    }
    boolean hostile = shapesFolder == null && workloadOptions.name.equals("hostile");
    Report last = new Gain(driver, targets).run(load(0, clients, 2, seconds), rounds, hostile);
    publish(last, new Chart("The last run with learning", last));
    return targets.conclude();
  }
}
