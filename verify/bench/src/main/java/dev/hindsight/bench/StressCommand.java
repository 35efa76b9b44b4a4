package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;

/** What the stress scenarios share: time to warm up, then a verdict on each target. */
abstract class StressCommand extends DrivingCommand {
  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Traffic before anything is measured. Default: 60s.")
  int warmupSeconds = 60;

  abstract void stress(Driver driver, Targets targets) throws IOException;

  @Override
  List<Report> drive(Driver driver) throws IOException {
    if (json != null || svg != null) {
      throw new IllegalArgumentException("this command makes many runs, and writes no report");
    }
    Targets targets = new Targets(out());
    stress(driver, targets);
    return targets.conclude();
  }

  /** Warms the cluster up at a rate, and returns that load. */
  Load warmedUp(Driver driver, double rate) throws IOException {
    Load load = load(rate, 0, 0, Math.max(1, warmupSeconds));
    BenchCommand.requireCorrect(List.of(driver.run(load, progress())));
    return load;
  }
}
