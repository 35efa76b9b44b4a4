package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Starts the gateways of a local cluster, or all its nodes, and sends traffic once they are ready.
 */
public final class Restart {
  private static final int GATEWAY_SECONDS = 20;
  private static final int CLUSTER_SECONDS = 30;
  private static final int FIRST_START_SECONDS = 35;
  private static final int JUDGED_SECONDS = 15;

  /** The driver's connections ask once a second whether their gateway is ready, as balancers do. */
  private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private final Driver driver;
  private final Consumer<String> cluster;
  private final Targets targets;
  private final Driver.Listener progress;
  private final List<Processes.Node> gateways;

  /**
   * Checks that there is a gateway to kill.
   *
   * @param cluster runs {@code cluster up} or {@code cluster down}, given that word
   */
  public Restart(
      Driver driver, Consumer<String> cluster, Targets targets, Driver.Listener progress) {
    this.driver = driver;
    this.cluster = cluster;
    this.targets = targets;
    this.progress = progress;
    gateways =
        driver.processes().nodes().stream()
            .filter(node -> node.role().contains("gateway"))
            .toList();
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("--status must list a running gateway");
    }
  }

  /** For a cluster that has had no query, and whose first load has just ended. */
  public void afterFirstLoad(Load load) {
    long due = RealTime.nanos() + TimeUnit.SECONDS.toNanos(FIRST_START_SECONDS);
    Driver.Prepared run = prepare(load);
    Driver.sleepUntil(due);
    judge(FIRST_START_SECONDS + " s after the first load", run);
  }

  /** For a cluster that has had traffic. */
  public void afterRestarts(Load load) {
    Driver.Prepared run = prepare(load);
    gateways.forEach(node -> node.process().destroyForcibly());
    gateways.forEach(node -> node.process().onExit().join());
    start("the killed gateways", GATEWAY_SECONDS, run);

    run = prepare(load);
    cluster.accept("down");
    start("the stopped cluster", CLUSTER_SECONDS, run);
  }

  private Driver.Prepared prepare(Load load) {
    return driver.prepare(List.of(load.lasting(0, JUDGED_SECONDS))).getFirst();
  }

  private void start(String what, int limitSeconds, Driver.Prepared run) {
    long start = RealTime.nanos();
    cluster.accept("up");
    double seconds = (RealTime.nanos() - start) / 1e9;
    targets.judge(
        seconds <= limitSeconds,
        "%s: ready after %.1f s, of at most %d".formatted(what, seconds, limitSeconds));
    Driver.sleepUntil(RealTime.nanos() + RECONNECT_NANOS);
    judge(what, run);
  }

  private void judge(String what, Driver.Prepared run) {
    Report report = targets.keep(run.run(null, progress));
    Tally queries = report.queries();
    Tally writes = report.totals.get(Tallies.WRITES);
    targets.judge(
        queries.unanswered() + writes.unanswered() == 0,
        "%s: %,d of %,d queries and %,d writes refused or failed; p99 %.0f ms, and in bounds %s"
            .formatted(
                what,
                queries.unanswered(),
                queries.requests(),
                writes.unanswered(),
                queries.millis(99),
                Result.settling(report, Tallies.QUERIES, 0, JUDGED_SECONDS, Result::isQuick)));
    report.problems.forEach(targets::note);
  }
}
