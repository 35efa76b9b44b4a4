package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.scenario.BestOrders;
import dev.hindsight.bench.scenario.Targets;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "regret",
    mixinStandardHelpOptions = true,
    description =
        "On a newly loaded cluster, compare the index entries that queries read with those of the best order for each: at once, after 30 s and 2 minutes of traffic, and after the workload's bulk file.")
final class RegretCommand extends DrivingCommand {
  @Option(names = "--rate", required = true, description = "Queries a second.")
  double rate;

  @Option(names = "--queries", description = "Queries measured each time. Default: 2000.")
  int queries = 2_000;

  @Override
  List<Report> drive(Driver driver) throws IOException {
    if (shapesFolder != null || queries < 1) {
      throw new IllegalArgumentException(
          "regret needs a generated workload, and --queries of 1 or more");
    }
    Targets targets = new Targets(out());
    new BestOrders(driver, workload(), queries, targets).run(load(rate, 0, 0, 1), progress());
    return targets.conclude();
  }
}
