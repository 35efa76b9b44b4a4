package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Most traffic goes to three shapes, whose samples then crowd their partitions of the statistics
 * log. The gateways' own counters say what became of the samples.
 */
public final class Contention {
  /** The share of traffic on the three most popular shapes. */
  public static final double HOT_SHARE = 0.8;

  private static final int HOT_SHAPES = 3;
  private static final int FLUSH_SECONDS = 3;
  private static final String HOT = "hot shapes";
  private static final String OTHER = "other shapes";

  private Contention() {}

  public static Result run(Driver driver, Workload workload, Load load, Driver.Listener progress)
      throws IOException {
    Map<String, String> groups = new HashMap<>();
    workload
        .shapes()
        .forEach(shape -> groups.put(shape.name(), groups.size() < HOT_SHAPES ? HOT : OTHER));
    Map<String, Double> before = sampleCounters(driver);
    Report report = driver.run(load.grouped(groups), progress);
    Map<String, Double> grown = sampleCounters(driver);
    before.forEach((name, value) -> grown.merge(name, -value, Double::sum));
    List<String> findings = new ArrayList<>();
    findings.add(
        "%.1f%% of %,d queries went to three shapes"
            .formatted(
                100.0 * report.totals.get(HOT).requests() / report.queries().requests(),
                report.queries().requests()));
    grown.forEach((name, value) -> findings.add("%s grew by %,.0f".formatted(name, value)));
    findings.add(
        "produced less logged less shed: %,.0f"
            .formatted(total(grown, "produced") - total(grown, "logged") - total(grown, "shed")));
    return new Result(
        report, new Chart("Contention: most traffic on three shapes", report), findings);
  }

  private static double total(Map<String, Double> counters, String fate) {
    String prefix = "hindsight_samples_" + fate + "_total";
    return counters.entrySet().stream()
        .filter(counter -> counter.getKey().startsWith(prefix))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Every metric about samples, summed over the gateways once they have had time to flush. */
  private static Map<String, Double> sampleCounters(Driver driver) throws IOException {
    Driver.sleepUntil(System.nanoTime() + TimeUnit.SECONDS.toNanos(FLUSH_SECONDS));
    Map<String, Double> sums = new TreeMap<>();
    for (Endpoint gateway : driver.endpoints()) {
      for (String line : gateway.get("metrics").lines().toList()) {
        int space = line.lastIndexOf(' ');
        if (!line.startsWith("#") && line.contains("sample") && space > 0) {
          sums.merge(
              line.substring(0, space), Double.parseDouble(line.substring(space + 1)), Double::sum);
        }
      }
    }
    return sums;
  }
}
