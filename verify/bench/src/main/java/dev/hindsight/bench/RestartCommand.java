package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.scenario.Restart;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restart",
    mixinStandardHelpOptions = true,
    description =
        "Restart the gateways, and then all nodes, of the local cluster that --status lists, and send traffic once they are ready.")
final class RestartCommand extends StressCommand {
  private static final int LOADS_AT_ONCE = 8;
  private static final int UNITS_PER_LOAD = 50;

  @Option(names = "--rate", required = true, description = "Queries a second: half the warm peak.")
  double rate;

  @Mixin LocalClusterOption cluster = new LocalClusterOption();

  @Option(
      names = "--load",
      description =
          "Load the workload into the empty cluster first, and judge its first start too.")
  boolean loads;

  @Override
  void stress(Driver driver, Targets targets) throws IOException {
    cluster.run(requireNonNull(spec), "status");
    Restart restart =
        new Restart(driver, verb -> cluster.run(requireNonNull(spec), verb), targets, progress());
    if (loads) {
      var _ =
          Loader.send(
              workload().firstLoad(0, 1, UNITS_PER_LOAD),
              Loader.gateways(driver.endpoints(), false),
              LOADS_AT_ONCE,
              _ -> {});
      restart.afterFirstLoad(load(rate, 0, 0, 1));
    }
    Load load = warmedUp(driver, rate);
    restart.afterRestarts(load);
  }
}
