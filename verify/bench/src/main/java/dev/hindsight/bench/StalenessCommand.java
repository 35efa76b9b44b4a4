package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Staleness;
import dev.hindsight.bench.traffic.ModelTraffic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "staleness",
    mixinStandardHelpOptions = true,
    description =
        "Under traffic, bulk load the hostile workload's file that flips the best plans, then delete it.")
final class StalenessCommand extends ScenarioCommand {
  @Option(
      names = "--phase",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Traffic from the start of each bulk write. Default: 30s.")
  int phaseSeconds = 30;

  @Override
  ModelTraffic.Options trafficOptions() {
    return new ModelTraffic.Options(draws(), 0, true);
  }

  @Override
  Ready prepare(Driver driver) {
    Staleness staleness = new Staleness(driver, workload());
    return (load, targets) -> staleness.run(load, phaseSeconds, targets, progress());
  }
}
