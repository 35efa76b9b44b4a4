package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.traffic.FolderTraffic;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.traffic.Traffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that send traffic share: their options, the driver and the reports. */
abstract class DrivingCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;
  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin ServerOptions server = new ServerOptions();
  @Mixin CopiesOption copies = new CopiesOption();

  @Option(
      names = "--shapes",
      paramLabel = "DIR",
      description =
          "Send the shapes of this folder instead of a generated workload's, without writes.")
  @Nullable Path shapesFolder;

  @Option(
      names = "--writes",
      paramLabel = "SHARE",
      description =
          "Writes for each query; above 1 only at a fixed rate. They add triples to the database. Default: 0.05.")
  double writeShare = 0.05;

  @Option(
      names = "--cache",
      description = "Let the server use its caches. By default queries carry cache=off.")
  boolean cache;

  @Option(names = "--connections", description = "Default: 3400.")
  int connections = 3400;

  @Option(
      names = "--threads",
      description = "The driver's event loops. Default: one for each 4 cores.")
  int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  @Option(names = "--get", description = "Send queries with GET instead of as posted forms.")
  boolean get;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "After this a request has failed. Default: 10s.")
  int timeoutSeconds = 10;

  @Option(
      names = "--resend-after",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Send a query again on another connection if its own is lost or this silent.")
  int resendSeconds;

  @Option(
      names = "--equal-shares",
      description =
          "Give all gateways the same share. By default a request goes to the one with the fewest in hand.")
  boolean equalShares;

  // Off, since the scientists' own clients send no such header. With it, gateways that have few
  // connections each refuse an overload. See journal/thousand-machines.md.
  @Option(
      names = "--as-proxy",
      description =
          "Say in X-Request-Start when each request was due, as a balancer does. The cluster must trust this machine as a proxy.")
  boolean asProxy;

  @Option(
      names = "--draws",
      description =
          "Recurring queries to draw and answer beforehand. Default: one for each 50 edges, from 200,000 to 10 million; 10,000 for heavy.")
  @Nullable Integer draws;

  @Option(
      names = "--prepared",
      paramLabel = "FILE",
      description =
          "Keep the model's answers here, so that the next run of this build starts quickly.")
  @Nullable Path prepared;

  @Option(names = "--json", paramLabel = "FILE", description = "Write the full report here.")
  @Nullable Path json;

  @Option(names = "--svg", paramLabel = "FILE", description = "Draw the timeline here.")
  @Nullable Path svg;

  @Option(names = "--quiet", description = "Do not print a line each second.")
  boolean quiet;

  private @Nullable Workload workload;

  /** Runs the experiment, and returns the reports that must be free of wrong answers. */
  abstract List<Report> drive(Driver driver) throws IOException;

  int draws() {
    if (draws != null) {
      return draws;
    }
    return workload().isHeavy()
        ? Math.clamp(mostQueries(), 1, HeavyTraffic.USUAL_DRAWS)
        : Math.clamp(
            mostQueries(), ModelTraffic.LEAST_USUAL_DRAWS, ModelTraffic.usualDraws(workload()));
  }

  /** A bound on the queries that will be sent. More need not be drawn. */
  long mostQueries() {
    return Long.MAX_VALUE;
  }

  /** How the generated traffic is drawn. */
  ModelTraffic.Options trafficOptions() {
    return new ModelTraffic.Options(draws(), 0, false);
  }

  @Override
  public Integer call() throws IOException {
    if (draws != null && draws < 1) {
      throw new IllegalArgumentException("--draws must be at least 1");
    }
    for (Path file : new Path[] {json, svg, prepared}) {
      if (file != null && !Files.isDirectory(file.resolveSibling("."))) {
        throw new IOException("there is no folder for " + file);
      }
    }
    List<Endpoint> endpoints = server.endpoints();
    Traffic traffic = traffic();
    var options =
        new Driver.Options(
            connections,
            threads,
            get,
            Duration.ofSeconds(timeoutSeconds),
            Duration.ofSeconds(resendSeconds),
            equalShares,
            asProxy);
    try (Driver driver = new Driver(endpoints, traffic, server.processes(), options)) {
      BenchCommand.requireCorrect(drive(driver));
    } finally {
      out().flush();
    }
    return 0;
  }

  Traffic traffic() throws IOException {
    if (shapesFolder != null) {
      return new FolderTraffic(shapesFolder);
    }
    if (workload().isHeavy()) {
      Supplier<HeavyTraffic> maker = () -> new HeavyTraffic(workload(), draws());
      HeavyTraffic traffic =
          prepared == null ? maker.get() : workload().outcomes().using(prepared, maker);
      tellDrawn(traffic.different());
      return traffic;
    }
    ModelTraffic traffic =
        prepared == null
            ? new ModelTraffic(workload(), trafficOptions())
            : ModelTraffic.prepared(workload(), trafficOptions(), prepared);
    tellDrawn(traffic.different());
    return traffic;
  }

  private void tellDrawn(long different) {
    if (draws() > 1 && !quiet) {
      PrintWriter err = requireNonNull(spec).commandLine().getErr();
      err.printf("%,d queries drawn, %,d of them different%n", draws(), different).flush();
    }
  }

  Workload workload() {
    if (workload == null) {
      workload = workloadOptions.create();
    }
    return workload;
  }

  PrintWriter out() {
    return requireNonNull(spec).commandLine().getOut();
  }

  Load load(double rate, int clients, int warmupSeconds, int seconds) {
    return new Load(
        rate, clients, warmupSeconds, seconds, writeShare, 0, !cache, copies.off, Map.of());
  }

  /** Prints a line each second, unless that is switched off. */
  Driver.Listener progress() {
    PrintWriter err = requireNonNull(spec).commandLine().getErr();
    return (second, tallies) -> {
      if (!quiet) {
        List<String> shown = Summary.mainSeries(tallies);
        for (String series : shown) {
          Tally tally = tallies.get(series);
          String name = shown.size() > 1 ? "%-8s".formatted(series) : "";
          err.printf("%4d s %s%s  %s%n", second, name, Summary.line(tally), Summary.served(tally));
        }
        err.flush();
      }
    };
  }

  /** Prints the report, and writes the files that were asked for. */
  void publish(Report report, Chart chart) throws IOException {
    BenchCommand.publish(report, chart, json, svg, out());
  }
}
