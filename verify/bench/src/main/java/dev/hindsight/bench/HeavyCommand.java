package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Heavy;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "heavy",
    mixinStandardHelpOptions = true,
    description =
        "Compare latency with and without clients that send 30-second queries, then see those stop.")
final class HeavyCommand extends StressCommand {
  @Option(names = "--rate", required = true, description = "Light queries a second.")
  double rate;

  @Option(names = "--clients", description = "Clients that send heavy queries. Default: 20.")
  int clients = 20;

  @Override
  void stress(Driver driver, Targets targets) throws IOException {
    if (shapesFolder != null || clients < 1) {
      throw new IllegalArgumentException("this needs a generated workload, and a heavy client");
    }
    new Heavy(driver, workload().stores().getFirst(), clients)
        .run(warmedUp(driver, rate), targets, progress());
  }
}
