package dev.hindsight.bench.scenario;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * After a calm stretch for comparison, every replica of a mirrored store pauses for 2 s, once and
 * then every 10 s. Later the store turns ten times slower for good. Plans should ignore the pauses
 * and answer the slowness once.
 */
public final class Thrash {
  private static final List<Integer> PAUSES = List.of(10, 30, 40, 50);
  private static final int PAUSE_SECONDS = 2;
  private static final int SLOW_FROM = 65;
  private static final int END = 125;
  private static final int NORMAL_SECONDS = 3;
  private static final int MOVE_SECONDS = 30;
  private static final int WINDOW_SECONDS = 3;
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

  public Result run(Load load, Targets targets, Driver.Listener progress) throws IOException {
    Counters atFirst = Counters.read(driver);
    targets.keep(driver.run(load.lasting(0, END - 2 * PAUSES.getFirst()), progress));
    List<CompletableFuture<Counters>> counters = new ArrayList<>();
    counters.add(CompletableFuture.completedFuture(Counters.read(driver)));
    long[] clock = new long[END + 1];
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
                clock[second] = RealTime.epochMillis();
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
                      double last = Objects.requireNonNullElse(used.put(name, now), now);
                      cores.computeIfAbsent(name, _ -> new double[END])[second - 1] = now - last;
                    });
                // A gateway's metrics may wait for the paused store, and must not lengthen its
                // pause.
                counters.add(
                    CompletableFuture.supplyAsync(this::readCounters, Thread::startVirtualThread));
                progress.second(second, tallies);
              });
    }
    Chart chart = new Chart("Thrash: " + store + " is mirrored in " + mirror, report);
    chart.panel("Cores used by each store's processes", cores);
    PAUSES.forEach(start -> chart.period(start, start + PAUSE_SECONDS, "pause"));
    chart.period(SLOW_FROM, END, "ten times slower");
    attribution(clock).judge(PlanChange.read(driver), targets);
    judgeCounters(atFirst, counters.stream().map(CompletableFuture::join).toList(), targets);
    judgePauses(targets.keep(report), targets);
    judgeSlowness(report, targets);
    return new Result(report, chart);
  }

  /** The clock has the time at which each second ended. */
  private Attribution attribution(long[] clock) {
    long first = clock[PAUSES.getFirst()];
    return new Attribution(
        new Attribution.Period(first - (clock[END] - first), first),
        new Attribution.Period(first, clock[END]),
        PAUSES.stream()
            .map(it -> new Attribution.Period(clock[it], clock[it + PAUSE_SECONDS]))
            .toList(),
        Set.of(store, mirror));
  }

  private static void judgeCounters(Counters atFirst, List<Counters> bySecond, Targets targets) {
    int calmEnd = PAUSES.getFirst();
    Counters rest = bySecond.getLast().since(bySecond.get(calmEnd));
    double lapsed = rest.of("leases_lapsed");
    targets.judge(lapsed == 0, "%.0f leases lapsed from the first pause on".formatted(lapsed));
    // These also show a plan that is adopted again and again, which is on record as one change.
    Counters control = bySecond.get(calmEnd).since(atFirst);
    targets.judge(
        !Rise.isShown(rest.of("plans_adopted"), control.of("plans_adopted"), 0.5),
        "the gateways counted %.0f adoptions in the calm stretch, and %.0f from the first pause on"
            .formatted(control.of("plans_adopted"), rest.of("plans_adopted")));
    targets.judge(
        rest.of("copy_builds") <= control.of("copy_builds"),
        "the gateways built %.0f serving copies in the calm stretch, and %.0f from the first pause on"
            .formatted(control.of("copy_builds"), rest.of("copy_builds")));
    judgeReplansInTrouble(bySecond, targets);
    // A rise that outlasts the pauses would lift the calm rate, and shows only against the first
    // seconds.
    double before = bySecond.get(calmEnd).since(bySecond.getFirst()).of("queries_replanned");
    double after = rest.of("queries_replanned");
    targets.judge(
        !Rise.isShown(after, before, (double) (END - calmEnd) / END),
        "queries replanned: %.0f in the %d s before the first pause, %.0f in the %d s from it on"
            .formatted(before, calmEnd, after, END - calmEnd));
  }

  private static boolean isTroubled(int second) {
    return second >= SLOW_FROM
        || PAUSES.stream()
            .anyMatch(start -> second >= start && second < start + PAUSE_SECONDS + NORMAL_SECONDS);
  }

  /** A run is planned again at once or not at all, so the time between pauses counts as calm. */
  private static void judgeReplansInTrouble(List<Counters> bySecond, Targets targets) {
    Map<Boolean, DoubleSummaryStatistics> counts =
        IntStream.range(0, bySecond.size() - 1)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    Thrash::isTroubled,
                    Collectors.summarizingDouble(
                        second ->
                            bySecond
                                .get(second + 1)
                                .since(bySecond.get(second))
                                .of("queries_replanned"))));
    DoubleSummaryStatistics calm = requireNonNull(counts.get(false));
    DoubleSummaryStatistics suspect = requireNonNull(counts.get(true));
    double usual = calm.getAverage() * (double) suspect.getCount();
    targets.judge(
        suspect.getSum() <= usual + 2 * Math.sqrt(usual + 1),
        "queries replanned: %.0f in %d calm seconds, %.0f in the %d s of pauses and slowness"
            .formatted(calm.getSum(), calm.getCount(), suspect.getSum(), suspect.getCount()));
  }

  private static void judgePauses(Report report, Targets targets) {
    int calmEnd = PAUSES.getFirst();
    int pausesEnd = PAUSES.getLast() + PAUSE_SECONDS;
    for (String group : List.of(STORE, MIRROR, NEITHER)) {
      Tally before = report.during(group, 0, calmEnd);
      Tally paused = new Tally();
      PAUSES.forEach(start -> paused.add(report.during(group, start, start + PAUSE_SECONDS + 1)));
      if (before.requests() > 0) {
        String figure =
            "queries that %s: p99 %.1f ms before, %.1f ms in the pauses, %,d unanswered"
                .formatted(group, before.millis(99), paused.millis(99), paused.unanswered());
        if (group.equals(STORE)) {
          targets.note(figure);
        } else {
          targets.judge(
              paused.unanswered() == 0
                  && paused.millis(99) <= Math.max(Report.P99_LIMIT_MILLIS, before.millis(99)),
              figure);
        }
      }
    }
    long unanswered = report.during(Tallies.QUERIES, calmEnd, END).unanswered();
    targets.judge(
        unanswered == 0,
        "%,d queries were unanswered from the first pause on".formatted(unanswered));
    int settled =
        Result.settling(report, Tallies.QUERIES, pausesEnd, SLOW_FROM, 1, Result::isQuick);
    targets.judge(
        settled <= NORMAL_SECONDS,
        "each second's p99 is within 40 ms from %d s after the last pause".formatted(settled));
  }

  /** A query that meets the slow store mostly waits 20 ms or more, so latency shows who answers. */
  private static void judgeSlowness(Report report, Targets targets) {
    double usual = 2 * report.during(STORE, 0, PAUSES.getFirst()).millis(75);
    int settled =
        Result.settling(
            report, STORE, SLOW_FROM, END, WINDOW_SECONDS, it -> it.millis(75) <= usual);
    Tally last = report.during(STORE, SLOW_FROM + MOVE_SECONDS, END);
    targets.judge(
        settled <= MOVE_SECONDS,
        ("from %d s after the store turns slow to the end, three in four of its queries take under %.1f ms,"
                + " twice the usual; in the last 30 s their p99 is %.1f ms")
            .formatted(settled, usual, last.millis(99)));
  }

  private Counters readCounters() {
    try {
      return Counters.read(driver);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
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
