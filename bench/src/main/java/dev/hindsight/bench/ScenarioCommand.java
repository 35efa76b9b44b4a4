package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.scenario.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** What the scenarios share: time to learn, then the scenario at a fixed rate, then its figures. */
abstract class ScenarioCommand extends DrivingCommand {
  @Option(names = "--rate", required = true, description = "Queries a second.")
  double rate;

  @Option(
      names = "--learn",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Time to learn first. Default: 60s.")
  int learnSeconds = 60;

  /** A scenario whose arguments have been checked. */
  interface Ready {
    Result run(Load load) throws IOException;
  }

  abstract Ready prepare(Driver driver);

  @Override
  List<Report> drive(Driver driver) throws IOException {
    if (shapesFolder != null) {
      throw new IllegalArgumentException("a scenario needs a generated workload, not --shapes");
    }
    Ready scenario = prepare(driver);
    Load load = load(rate, 0, 0, Math.max(1, learnSeconds));
    Report learning = driver.run(load, progress());
    BenchCommand.requireCorrect(List.of(learning));
    Result result = scenario.run(load);
    if (svg == null) {
      svg = Path.of(requireNonNull(spec).name() + ".svg");
    }
    publish(result.report(), result.chart());
    result.findings().forEach(out()::println);
    return List.of(result.report());
  }
}
