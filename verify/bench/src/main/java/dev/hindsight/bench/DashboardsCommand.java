package dev.hindsight.bench;

import dev.hindsight.bench.dashboard.Dashboards;
import dev.hindsight.bench.dashboard.Reports;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Viewing;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.traffic.Traffic;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "dashboards",
    mixinStandardHelpOptions = true,
    description =
        "Refresh dashboards while their reports change, alone or beside the stand-in's traffic. The database must be loaded with --workload dashboards.")
final class DashboardsCommand extends TimedCommand {
  private static final List<String> PARAMETERS =
      List.of("cache=off", "copies=off", "planner=baseline");

  @Option(names = "--viewers", description = "Each asks for 14 panels every 5 s. Default: 900.")
  int viewers = 900;

  @Option(names = "--rate", description = "Stand-in queries a second beside them. Default: 0.")
  double rate;

  @Option(
      names = "--report-writes",
      paramLabel = "RATE",
      description = "Writes of reports a second. Default: --writes for each panel.")
  @Nullable Double reportWrites;

  @Option(
      names = "--panels-with",
      paramLabel = "PARAMETER",
      split = ",",
      description = "cache=off, copies=off or planner=baseline. By default panels carry none.")
  List<String> parameters = List.of();

  @Override
  long mostQueries() {
    return queriesAt(rate);
  }

  @Override
  Traffic traffic() throws IOException {
    if (viewers < 1 || !PARAMETERS.containsAll(parameters)) {
      throw new IllegalArgumentException(
          "--viewers is at least 1, and --panels-with takes " + String.join(", ", PARAMETERS));
    }
    if (!List.of("standin", "dashboards").contains(workloadOptions.name) || shapesFolder != null) {
      throw new IllegalArgumentException("dashboards need --workload dashboards");
    }
    return rate > 0 ? super.traffic() : Traffic.NONE;
  }

  @Override
  List<Report> drive(Driver driver) throws IOException {
    double panelRate = (double) viewers * Dashboards.PANELS / Dashboards.REFRESH.toSeconds();
    Viewing viewing =
        new Viewing(
            new Dashboards(
                new Reports(workload().graph()), Endpoint.inTurn(driver.endpoints()), viewers),
            parameters.stream().map(it -> "&" + it).collect(Collectors.joining()),
            reportWrites != null ? reportWrites : writeShare * panelRate);
    Report report =
        driver.prepare(load(rate, 0, warmupSeconds, seconds), viewing).run(start(), progress());
    publish(report, new Chart("Dashboards", report));
    if (report.totals.get(Tallies.PANELS).answered() == 0) {
      throw new IOException("no panel was answered");
    }
    return List.of(report);
  }
}
