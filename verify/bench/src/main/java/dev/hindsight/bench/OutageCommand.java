package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Outage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "outage",
    mixinStandardHelpOptions = true,
    description =
        "Kill every planner of the local cluster that --status lists, and keep up the traffic. 'cluster up' starts them again.")
final class OutageCommand extends ScenarioCommand {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Without planners. Default: 10m.")
  int seconds = 600;

  @Override
  Ready prepare(Driver driver) {
    Outage outage = new Outage(driver);
    return (load, targets) -> outage.run(load.lasting(0, seconds), targets, progress());
  }
}
