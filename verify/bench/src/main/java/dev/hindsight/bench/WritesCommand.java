package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.traffic.Traffic;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "writes",
    mixinStandardHelpOptions = true,
    description =
        "Send small writes alone, at a fixed rate or in a closed loop to find the peak, and audit them.")
final class WritesCommand extends TimedCommand {
  @Option(
      names = "--rate",
      description = "Writes a second, in an open loop. Without it the loop is closed.")
  double rate;

  @Option(names = "--clients", description = "Writes in flight in a closed loop. Default: 1024.")
  int clients = 1024;

  @Override
  Traffic traffic() throws IOException {
    if (shapesFolder != null) {
      throw new IllegalArgumentException("only a generated workload has writes");
    }
    draws = 1;
    return super.traffic();
  }

  @Override
  List<Report> drive(Driver driver) throws IOException {
    writeShare = Load.ONLY_WRITES;
    Report report = driver.run(load(rate, clients, warmupSeconds, seconds), start(), progress());
    publish(report, new Chart("Writes", report));
    if (report.totals.get(Tallies.WRITES).answered() == 0) {
      throw new IOException("no write was acknowledged");
    }
    return List.of(report);
  }
}
