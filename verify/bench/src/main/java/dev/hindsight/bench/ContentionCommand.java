package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Contention;
import dev.hindsight.bench.traffic.ModelTraffic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "contention",
    mixinStandardHelpOptions = true,
    description =
        "Send 80%% of the traffic to three shapes, and show what became of the run samples.")
final class ContentionCommand extends ScenarioCommand {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Default: 60s.")
  int seconds = 60;

  @Override
  ModelTraffic.Options trafficOptions() {
    return new ModelTraffic.Options(draws(), Contention.HOT_SHARE, false);
  }

  @Override
  Ready prepare(Driver driver) {
    return (load, targets) ->
        Contention.run(driver, workload(), load.lasting(0, seconds), targets, progress());
  }
}
