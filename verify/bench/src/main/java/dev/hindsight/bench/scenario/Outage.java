package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Every planner is killed. Learned plans must stay in use, or goodput falls with them. */
public final class Outage {
  private static final double LEAST_KEPT = 0.9;
  private static final int CLIENTS = 256;
  private static final int PEAK_SECONDS = 20;
  private static final int WINDOW_SECONDS = 30;

  private final Driver driver;
  private final List<ProcessHandle> planners;

  public Outage(Driver driver) {
    this.driver = driver;
    List<Processes.Node> nodes =
        driver.processes().nodes().stream()
            .filter(node -> node.role().contains("planner"))
            .toList();
    if (nodes.isEmpty() || nodes.stream().anyMatch(node -> !node.role().equals("planner"))) {
      throw new IllegalArgumentException("--status must list planners in processes of their own");
    }
    planners = nodes.stream().map(Processes.Node::process).toList();
  }

  /** The load's seconds are those without planners. */
  public Result run(Load load, Targets targets, Driver.Listener progress) throws IOException {
    Load peak =
        new Load(
            0,
            CLIENTS,
            2,
            PEAK_SECONDS,
            load.writeShare(),
            0,
            load.cacheOff(),
            load.copiesOff(),
            Map.of());
    Report before = targets.keep(driver.run(peak, progress));
    Counters counters = Counters.read(driver);
    int end = WINDOW_SECONDS + load.seconds();
    Report report =
        targets.keep(
            driver.run(
                load.lasting(0, end),
                (second, tallies) -> {
                  if (second == WINDOW_SECONDS) {
                    planners.forEach(ProcessHandle::destroyForcibly);
                  }
                  progress.second(second, tallies);
                }));
    Counters grown = Counters.read(driver).since(counters);
    Report after = targets.keep(driver.run(peak, progress));
    Tally first = report.during(Tallies.QUERIES, 0, WINDOW_SECONDS);
    Tally last = report.during(Tallies.QUERIES, end - WINDOW_SECONDS, end);
    Tally without = report.during(Tallies.QUERIES, WINDOW_SECONDS, end);
    targets.note(
        "%.0f%% of queries ran learned plans before and %.0f%% at the end; %,.0f leases were renewed and %,.0f lapsed"
            .formatted(
                100 * learned(first),
                100 * learned(last),
                grown.of("leases_renewed"),
                grown.of("leases_lapsed")));
    targets.judge(
        Result.isQuick(without) && Double.isFinite(without.millis(99.9)),
        "p99 was %.1f ms before and %.1f ms without planners, with %,d queries unanswered"
            .formatted(first.millis(99), without.millis(99), without.unanswered()));
    targets.judge(
        after.throughput() >= LEAST_KEPT * before.throughput(),
        "the peak was %,.0f queries/s before and %,.0f at the end, at %.3f and %.3f ms of CPU each"
            .formatted(
                before.throughput(),
                after.throughput(),
                before.serverCpuMillisPerQuery(),
                after.serverCpuMillisPerQuery()));
    Chart chart = new Chart("Outage: every planner is dead", report);
    chart.period(WINDOW_SECONDS, end, "no planner");
    return new Result(report, chart);
  }

  private static double learned(Tally tally) {
    return (double) tally.count(Tally.Count.LEARNED) / Math.max(1, tally.answered());
  }
}
