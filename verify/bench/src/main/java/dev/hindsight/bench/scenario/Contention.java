package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Most traffic goes to three shapes, whose samples then crowd their partitions of the statistics
 * log. The gateways' own counters say what became of the samples.
 */
public final class Contention {
  /** The share of traffic on the three most popular shapes. */
  public static final double HOT_SHARE = 0.8;

  private static final int HOT_SHAPES = 3;
  private static final int MOST_FLUSH_SECONDS = 15;
  private static final double MOST_COST = 0.03;
  private static final String HOT = "hot shapes";
  private static final String OTHER = "other shapes";

  private Contention() {}

  public static Result run(
      Driver driver, Workload workload, Load load, Targets targets, Driver.Listener progress)
      throws IOException {
    Map<String, String> groups = new HashMap<>();
    workload
        .shapes()
        .forEach(shape -> groups.put(shape.name(), groups.size() < HOT_SHAPES ? HOT : OTHER));
    Counters before = flushed(driver);
    Report report = targets.keep(driver.run(load.grouped(groups), progress));
    Counters grown = flushed(driver).since(before);
    targets.note(
        "%.1f%% of %,d queries went to three shapes"
            .formatted(
                100.0 * report.totals.get(HOT).requests() / report.queries().requests(),
                report.queries().requests()));
    double gateways = grown.of("learning_cpu_seconds");
    double planners = report.cpuSeconds.getOrDefault("planner", Double.NaN);
    double all = report.serverCpuMillisPerQuery() * report.queries().answered() / 1000;
    targets.judge(
        gateways + planners < MOST_COST * all,
        Double.isNaN(planners)
            ? "the cost of recording needs --status, and planners in processes of their own"
            : "recording took %.2f%% of the CPU time: %.2f%% in the gateways' learning threads and %.2f%% in planners"
                .formatted(
                    100 * (gateways + planners) / all, 100 * gateways / all, 100 * planners / all));
    targets.judge(
        grown.of("samples_shed_whole") == 0,
        "%,.0f trials, failures and samples of rare shapes were shed"
            .formatted(grown.of("samples_shed_whole")));
    targets.judge(
        unaccounted(grown) == 0,
        "%,.0f samples were produced, %,.0f logged and %,.0f shed"
            .formatted(
                grown.of("samples_produced"),
                grown.of("samples_logged"),
                grown.of("samples_shed")));
    return new Result(report, new Chart("Contention: most traffic on three shapes", report));
  }

  private static double unaccounted(Counters counters) {
    return counters.of("samples_produced")
        - counters.of("samples_logged")
        - counters.of("samples_shed");
  }

  /** The counters once the gateways have sent what they hold, or have had time to. */
  private static Counters flushed(Driver driver) throws IOException {
    for (int second = 1; ; second++) {
      Driver.sleepUntil(RealTime.nanos() + TimeUnit.SECONDS.toNanos(1));
      Counters counters = Counters.read(driver);
      if (unaccounted(counters) == 0 || second == MOST_FLUSH_SECONDS) {
        return counters;
      }
    }
  }
}
