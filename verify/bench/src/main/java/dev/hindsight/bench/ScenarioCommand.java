package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.scenario.Result;
import dev.hindsight.bench.scenario.Targets;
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
    Result run(Load load, Targets targets) throws IOException;
  }

  abstract Ready prepare(Driver driver) throws IOException;

  @Override
  List<Report> drive(Driver driver) throws IOException {
    if (shapesFolder != null) {
      throw new IllegalArgumentException("a scenario needs a generated workload, not --shapes");
    }
    Ready scenario = prepare(driver);
    Load load = load(rate, 0, 0, Math.max(1, learnSeconds));
    BenchCommand.requireCorrect(List.of(driver.run(beforehand(load), progress())));
    Targets targets = new Targets(out());
    Result result = scenario.run(load, targets);
    if (svg == null) {
      svg = Path.of(requireNonNull(spec).name() + ".svg");
    }
    publish(result.report(), result.chart());
    return targets.conclude();
  }

  /** What is sent before the scenario. */
  Load beforehand(Load load) {
    return load;
  }
}
