package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A bulk load grows one predicate tenfold and flips the best order of a quarter of the shapes;
 * later a bulk delete takes it out again. Answers are checked against the state that each query may
 * see.
 */
public final class Staleness {
  private static final int LOAD_AT = 10;
  private static final int LAST_SECONDS = 10;
  private static final int RECOVERY_SECONDS = 5;
  private static final double SLOWEST_MILLIS = 1000;
  private static final double MOST_REGRET = 1.5;
  private static final String FLIPPED = "flipped";

  /** One bulk write, timed in seconds of the run. */
  private record Change(String name, double sent, double acknowledged, long triples) {}

  private final Driver driver;
  private final Workload workload;
  private final List<Slice> file;

  public Staleness(Driver driver, Workload workload) {
    this.driver = driver;
    this.workload = workload;
    this.file = workload.bulkFile();
  }

  /** Runs for so many seconds from the start of the load, and again from that of the delete. */
  public Result run(Load load, int phaseSeconds, Targets targets, Driver.Listener progress)
      throws IOException {
    Map<String, String> groups =
        workload.shapes().stream()
            .filter(it -> it.form().equals("flip"))
            .collect(Collectors.toMap(Shape::name, _ -> FLIPPED));
    Load phase = load.lasting(0, LOAD_AT + phaseSeconds).grouped(groups);
    List<Report> reports = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (boolean delete : new boolean[] {false, true}) {
      CompletableFuture<Long> start = new CompletableFuture<>();
      CompletableFuture<Change> change =
          start.thenApplyAsync(
              origin -> change(origin, delete), task -> Thread.ofPlatform().daemon().start(task));
      reports.add(
          targets.keep(
              driver.run(
                  phase,
                  (second, tallies) -> {
                    start.complete(RealTime.nanos() - TimeUnit.SECONDS.toNanos(second));
                    progress.second(second, tallies);
                  })));
      try {
        changes.add(change.join());
      } catch (CompletionException failed) {
        throw new IOException("a bulk write failed: " + failed.getMessage(), failed);
      }
      judge(reports.getLast(), changes.getLast(), phase.seconds(), targets);
      Regret.search(driver)
          .judge(MOST_REGRET, phaseSeconds + " s after the " + changes.getLast().name, targets);
    }
    Result result = Result.of("Staleness: a bulk load, then a bulk delete", reports);
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      int offset = i * phase.seconds();
      result.chart().period(offset + change.sent, offset + change.acknowledged, change.name);
    }
    return result;
  }

  private Change change(long origin, boolean delete) {
    Driver.sleepUntil(origin + TimeUnit.SECONDS.toNanos(LOAD_AT));
    double sent = (RealTime.nanos() - origin) / 1e9;
    driver.bulk().advance();
    try {
      long triples = Loader.send(file, Loader.gateways(driver.endpoints(), delete), 1, _ -> {});
      driver.bulk().advance();
      return new Change(
          delete ? "delete" : "load", sent, (RealTime.nanos() - origin) / 1e9, triples);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  private static void judge(Report report, Change change, int end, Targets targets) {
    int landed = (int) change.acknowledged;
    if (landed >= end) {
      targets.judge(
          false, "the " + change.name + " took longer than its phase; give a longer --phase");
      return;
    }
    targets.note(
        "the %s of %,d triples took %.1f s; flipped shapes had a mean of %.2f ms before, %.2f ms in the next 5 s and %.2f ms at the end"
            .formatted(
                change.name,
                change.triples,
                change.acknowledged - change.sent,
                report.during(FLIPPED, 0, LOAD_AT).meanMillis(),
                report.during(FLIPPED, landed, landed + RECOVERY_SECONDS).meanMillis(),
                report.during(FLIPPED, end - LAST_SECONDS, end).meanMillis()));
    Tally since = report.during(Tallies.QUERIES, LOAD_AT, end);
    targets.judge(
        since.millis(100) <= SLOWEST_MILLIS,
        "the slowest query took %.0f ms, and %,d were unanswered"
            .formatted(since.millis(100), since.unanswered()));
    int settled = Result.settling(report, Tallies.QUERIES, landed, end, 1, Result::isQuick);
    targets.judge(
        settled <= RECOVERY_SECONDS && landed + settled < end,
        "each second's p99 is within 40 ms from %d s after the %s; from 5 s on, p99 is %.1f ms"
            .formatted(
                settled,
                change.name,
                report.during(Tallies.QUERIES, landed + RECOVERY_SECONDS, end).millis(99)));
  }
}
