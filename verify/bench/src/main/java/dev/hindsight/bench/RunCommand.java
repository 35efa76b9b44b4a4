package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    mixinStandardHelpOptions = true,
    description = "Send checked traffic at a fixed rate, or in a closed loop to find the peak.")
final class RunCommand extends TimedCommand {
  @Option(
      names = "--rate",
      description = "Queries a second, in an open loop. Without it the loop is closed.")
  double rate;

  @Option(names = "--clients", description = "Queries in flight in a closed loop. Default: 256.")
  int clients = 256;

  @Option(
      names = "--baseline",
      paramLabel = "SHARE",
      arity = "0..1",
      fallbackValue = "1",
      description = "Send all queries, or this share, with planner=baseline.")
  double baselineShare;

  @Override
  long mostQueries() {
    return queriesAt(rate);
  }

  @Override
  List<Report> drive(Driver driver) throws IOException {
    Load load = load(rate, clients, warmupSeconds, seconds).withBaseline(baselineShare);
    Report report = driver.run(load, start(), progress());
    publish(report, new Chart("Run", report));
    if (shapesFolder == null && workload().isHeavy()) {
      Summary.printWeight(report, timeoutSeconds, out());
    }
    if (report.queries().answered() == 0) {
      throw new IOException("no query was answered");
    }
    return List.of(report);
  }
}
