package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Surge;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "surge",
    mixinStandardHelpOptions = true,
    description = "Find the peak, then offer multiples of it, then flood with clients that retry.")
final class SurgeCommand extends StressCommand {

  @Option(names = "--clients", description = "The closed loop that finds the peak. Default: 256.")
  int clients = 256;

  @Option(names = "--times", split = ",", description = "Multiples of the peak. Default: 2,5.")
  List<Double> multiples = List.of(2.0, 5.0);

  @Option(
      names = "--retrying",
      paramLabel = "CLIENTS",
      description = "Clients that ignore Retry-After. Default: nine tenths of the connections.")
  int retrying;

  @Override
  void stress(Driver driver, Targets targets) throws IOException {
    if (multiples.stream().anyMatch(multiple -> !(multiple >= 1))) {
      throw new IllegalArgumentException("--times must be at least 1");
    }
    new Surge(driver, targets, progress())
        .run(
            load(0, clients, 0, Math.max(1, warmupSeconds)),
            multiples,
            load(0, retrying != 0 ? retrying : Math.max(1, connections * 9 / 10), 0, 1));
  }
}
