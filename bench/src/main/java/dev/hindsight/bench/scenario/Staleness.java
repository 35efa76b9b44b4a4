package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.report.Chart;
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

  /** Runs with so many seconds from the load to the delete, and from the delete to the end. */
  public Result run(Load load, int phaseSeconds, Driver.Listener progress) throws IOException {
    Map<String, String> groups =
        workload.shapes().stream()
            .filter(it -> it.form().equals("flip"))
            .collect(Collectors.toMap(Shape::name, _ -> FLIPPED));
    CompletableFuture<Long> start = new CompletableFuture<>();
    CompletableFuture<List<Change>> changes =
        start.thenApplyAsync(
            origin ->
                List.of(
                    change(origin, LOAD_AT, false), change(origin, LOAD_AT + phaseSeconds, true)),
            task -> Thread.ofPlatform().daemon().start(task));
    int end = LOAD_AT + 2 * phaseSeconds;
    Report report =
        driver.run(
            load.lasting(0, end).grouped(groups),
            (second, tallies) -> {
              start.complete(System.nanoTime() - TimeUnit.SECONDS.toNanos(second));
              progress.second(second, tallies);
            });
    Chart chart = new Chart("Staleness: a bulk load, then a bulk delete", report);
    List<String> findings = new ArrayList<>();
    Tally before = report.during(FLIPPED, 0, LOAD_AT);
    findings.add("before: flipped shapes have a mean of %.2f ms".formatted(before.meanMillis()));
    try {
      int until = LOAD_AT;
      for (Change change : changes.join()) {
        until += phaseSeconds;
        chart.period(change.sent, change.acknowledged, change.name);
        findings.add(describe(report, change, until));
      }
    } catch (CompletionException failed) {
      throw new IOException("a bulk write failed: " + failed.getMessage(), failed);
    }
    return new Result(report, chart, findings);
  }

  private Change change(long origin, int second, boolean delete) {
    Driver.sleepUntil(origin + TimeUnit.SECONDS.toNanos(second));
    double sent = (System.nanoTime() - origin) / 1e9;
    driver.bulk().advance();
    try {
      long triples = Loader.send(file, Loader.gateways(driver.endpoints(), delete), 1, _ -> {});
      driver.bulk().advance();
      return new Change(
          delete ? "delete" : "load", sent, (System.nanoTime() - origin) / 1e9, triples);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  private static String describe(Report report, Change change, int until) {
    int landed = (int) change.acknowledged;
    if (landed >= until) {
      return change.name + ": it took longer than its phase, so give a longer --phase";
    }
    return ("%s of %,d triples in %.1f s: the slowest query took %.0f ms; each second's p99 is within"
            + " 40 ms: %s; flipped shapes have a mean of %.2f ms in the first 5 s and %.2f ms in the last %d")
        .formatted(
            change.name,
            change.triples,
            change.acknowledged - change.sent,
            report.during(Tallies.QUERIES, (int) change.sent, until).millis(100),
            Result.settling(
                report,
                Tallies.QUERIES,
                landed,
                until,
                it -> it.millis(99) <= Report.P99_LIMIT_MILLIS),
            report.during(FLIPPED, landed, landed + 5).meanMillis(),
            report.during(FLIPPED, until - LAST_SECONDS, until).meanMillis(),
            LAST_SECONDS);
  }
}
