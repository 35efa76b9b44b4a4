package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Every replica of a mirrored store pauses for 2 s, once and then every 10 s. Later the store turns
 * ten times slower for good. Plans should ignore the pauses and answer the slowness once.
 */
public final class Thrash {
  private static final List<Integer> PAUSES = List.of(10, 30, 40, 50);
  private static final int PAUSE_SECONDS = 2;
  private static final int SLOW_FROM = 65;
  private static final int END = 125;
  private static final String STORE = "need store";
  private static final String MIRROR = "need mirror";
  private static final String NEITHER = "need neither";

  private final Driver driver;
  private final Workload workload;
  private final String store;
  private final String mirror;

  /** {@code mirroring} is STORE=OTHER, as the cluster was started with. */
  public Thrash(Driver driver, Workload workload, String mirroring) {
    String[] names = mirroring.split("=");
    if (names.length != 2 || !workload.stores().containsAll(List.of(names))) {
      throw new IllegalArgumentException(
          "--mirror is STORE=OTHER, both of the workload: " + mirroring);
    }
    this.driver = driver;
    this.workload = workload;
    this.store = names[0];
    this.mirror = names[1];
    if (paused().isEmpty()) {
      throw new IllegalArgumentException(
          "--status must list processes that hold " + store + " and not " + mirror);
    }
  }

  public Result run(Load load, Driver.Listener progress) {
    Map<String, List<ProcessHandle>> watched = new LinkedHashMap<>();
    watched.put(store, paused());
    watched.put(mirror, driver.processes().holding(mirror));
    Map<String, double[]> cores = new LinkedHashMap<>();
    Map<String, Double> used = new HashMap<>();
    Report report;
    try (Pauser pauser = new Pauser(paused())) {
      report =
          driver.run(
              load.lasting(0, END).grouped(groups()),
              (second, tallies) -> {
                if (PAUSES.contains(second)) {
                  pauser.pause();
                } else if (PAUSES.contains(second - PAUSE_SECONDS)) {
                  pauser.resume();
                } else if (second == SLOW_FROM) {
                  pauser.slow();
                }
                watched.forEach(
                    (name, processes) -> {
                      double now =
                          processes.stream().mapToDouble(driver.processes()::cpuSeconds).sum();
                      double before = Objects.requireNonNullElse(used.put(name, now), now);
                      cores.computeIfAbsent(name, _ -> new double[END])[second - 1] = now - before;
                    });
                progress.second(second, tallies);
              });
    }
    Chart chart = new Chart("Thrash: " + store + " is mirrored in " + mirror, report);
    chart.panel("Cores used by each store's processes", cores);
    PAUSES.forEach(start -> chart.period(start, start + PAUSE_SECONDS, "pause"));
    chart.period(SLOW_FROM, END, "ten times slower");
    return new Result(report, chart, findings(report));
  }

  private static List<String> findings(Report report) {
    int calmEnd = PAUSES.getFirst();
    int pausesEnd = PAUSES.getLast() + PAUSE_SECONDS;
    List<String> findings = new ArrayList<>();
    for (String group : List.of(NEITHER, MIRROR, STORE)) {
      Tally calm = report.during(group, 0, calmEnd);
      Tally pauses = report.during(group, calmEnd, pausesEnd);
      if (calm.requests() > 0) {
        findings.add(
            "queries that %s: p99 %.1f ms before, %.1f ms over the pauses, %,d unanswered"
                .formatted(group, calm.millis(99), pauses.millis(99), pauses.unanswered()));
      }
    }
    findings.add(
        "plan changes in 1,000 queries: %.2f before, %.2f over the pauses, %.2f in the last 30 s"
            .formatted(
                changes(report, 0, calmEnd),
                changes(report, calmEnd, pausesEnd + 3),
                changes(report, END - 30, END)));
    double usualTail =
        Math.max(
            Report.P99_LIMIT_MILLIS, 2 * report.during(Tallies.QUERIES, 0, calmEnd).millis(99));
    findings.add(
        "after the last pause, each second's p99 is within %.0f ms: %s"
            .formatted(
                usualTail,
                Result.settling(
                    report,
                    Tallies.QUERIES,
                    pausesEnd,
                    SLOW_FROM,
                    it -> it.millis(99) <= usualTail)));
    double usualMedian = 2 * report.during(STORE, 0, calmEnd).millis(50);
    findings.add(
        "once the store is slow, its queries' median stays within %.1f ms, twice the usual: %s"
            .formatted(
                usualMedian,
                Result.settling(
                    report, STORE, SLOW_FROM, END, it -> it.millis(50) <= usualMedian)));
    return findings;
  }

  private static double changes(Report report, int first, int end) {
    Tally tally = report.during(Tallies.QUERIES, first, end);
    return 1000.0 * tally.count(Count.PLAN_CHANGES) / Math.max(1, tally.answered());
  }

  /** The mirror's processes may list the store too, and must go on running. */
  private List<ProcessHandle> paused() {
    List<ProcessHandle> hosts = driver.processes().holding(mirror);
    return driver.processes().holding(store).stream().filter(it -> !hosts.contains(it)).toList();
  }

  private Map<String, String> groups() {
    long storeBit = 1L << workload.stores().indexOf(store);
    long mirrorBit = 1L << workload.stores().indexOf(mirror);
    Map<String, String> groups = new HashMap<>();
    for (Shape shape : workload.shapes()) {
      long stores = shape.stores();
      groups.put(
          shape.name(),
          (stores & storeBit) != 0 ? STORE : (stores & mirrorBit) != 0 ? MIRROR : NEITHER);
    }
    return groups;
  }
}
