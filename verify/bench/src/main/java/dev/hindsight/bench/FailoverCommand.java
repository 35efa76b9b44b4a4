package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Failover;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "failover",
    mixinStandardHelpOptions = true,
    description =
        "Pause, then kill, a planner, each ledger member and a replica of the local cluster that --status lists.")
final class FailoverCommand extends StressCommand {
  @Option(names = "--rate", required = true, description = "Queries a second: 70%% of goodput.")
  double rate;

  @Mixin LocalClusterOption local = new LocalClusterOption();

  @Option(
      names = "--settle",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Traffic that warms up a restarted node. Default: 20s.")
  int settleSeconds = 20;

  @Override
  void stress(Driver driver, Targets targets) throws IOException {
    cluster("status");
    Failover failover = new Failover(driver, () -> cluster("up"), Math.max(1, settleSeconds));
    failover.run(warmedUp(driver, rate), targets, progress());
  }

  private void cluster(String verb) {
    local.run(requireNonNull(spec), verb);
  }
}
