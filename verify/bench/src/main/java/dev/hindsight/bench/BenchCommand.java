package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.dashboard.Dashboards;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Part;
import dev.hindsight.bench.report.Chart;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.shape.QueryText;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.traffic.FolderTraffic;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.traffic.Query;
import dev.hindsight.bench.traffic.Traffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code hindsight bench}: the commands that prepare and inspect, and the parent of the rest. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    description = "Generate workloads, drive them against SPARQL endpoints and check the answers.",
    subcommands = {
      RunCommand.class,
      TimeCommand.class,
      ConvergeCommand.class,
      DashboardsCommand.class,
      WritesCommand.class,
      GoodputCommand.class,
      LadderCommand.class,
      GainCommand.class,
      SurveyCommand.class,
      LearningCommand.class,
      RegretCommand.class,
      ThrashCommand.class,
      StalenessCommand.class,
      ContentionCommand.class,
      OutageCommand.class,
      FailoverCommand.class,
      RestartCommand.class,
      SurgeCommand.class,
      HeavyCommand.class
    })
public final class BenchCommand {
  @Spec @Nullable CommandSpec spec;

  @Command(
      mixinStandardHelpOptions = true,
      description = "Print the workload's stores and mirrors as options for 'cluster up'.")
  void stores(@Mixin WorkloadOptions options) {
    Workload workload = options.create();
    out().print("--stores " + String.join(",", workload.stores()));
    workload.mirrors().forEach(mirror -> out().print(" --mirror " + mirror));
    out().printf("%n").flush();
  }

  @Command(
      mixinStandardHelpOptions = true,
      description = "Generate the graph straight into a cluster's bulk loader.")
  void load(
      @Mixin WorkloadOptions options,
      @Mixin ServerOptions server,
      @Option(
              names = "--part",
              paramLabel = "I/N",
              defaultValue = "1/1",
              description = "Load only part I of N, for one of N machines.")
          String part,
      @Option(
              names = "--parallel",
              description = "Loads at once. Default: one for each 2 cores, and at least 8.")
          @Nullable Integer atOnce,
      @Option(
              names = "--slice",
              paramLabel = "UNITS",
              defaultValue = "50",
              description = "Each load is one store's share of so many million edges. Default: 50.")
          int units)
      throws IOException {
    int parallel =
        atOnce != null ? atOnce : Math.max(8, Runtime.getRuntime().availableProcessors() / 2);
    int[] fraction =
        part.matches("\\d{1,5}/\\d{1,5}")
            ? Stream.of(part.split("/")).mapToInt(Integer::parseInt).toArray()
            : new int[2];
    if (fraction[0] < 1 || fraction[0] > fraction[1] || parallel < 1 || units < 1) {
      throw new IllegalArgumentException(
          "--part is like 2/8, and --parallel and --slice are at least 1");
    }
    var slices = options.create().firstLoad(fraction[0] - 1, fraction[1], units);
    // Each part begins at another gateway, or the first few would get all loads.
    var gateways = new ArrayList<>(server.endpoints());
    Collections.rotate(gateways, -(fraction[0] - 1) * gateways.size() / fraction[1]);
    send(slices, Loader.gateways(gateways, false), parallel);
  }

  @Command(
      mixinStandardHelpOptions = true,
      description = "Write the graph as one N-Triples file for each store.")
  void generate(
      @Mixin WorkloadOptions options,
      @Option(names = "--out", required = true, paramLabel = "DIR") Path folder,
      @Option(
              names = "--bulk",
              description = "Write the hostile workload's later bulk file instead.")
          boolean bulk)
      throws IOException {
    Workload workload = options.create();
    Graph graph = workload.graph();
    send(
        bulk ? workload.bulkFile() : workload.firstLoad(0, 1, graph.units()),
        Loader.folder(folder),
        Runtime.getRuntime().availableProcessors());
  }

  @Command(
      mixinStandardHelpOptions = true,
      description =
          "Print the workload's shapes, or those with the given names, the most popular first.")
  void shapes(
      @Mixin WorkloadOptions options,
      @Parameters(paramLabel = "NAME") @Nullable List<String> names) {
    Workload workload = options.create();
    Map<String, String> texts =
        workload.reports().map(Dashboards::examples).orElseGet(LinkedHashMap::new);
    if (workload.isHeavy()) {
      new HeavyTraffic(workload, 0).examples(1).forEach(it -> texts.put(it.shape(), it.text()));
    } else if (texts.isEmpty()) {
      SplittableRandom random = new SplittableRandom(options.seed);
      for (Shape shape : workload.shapes()) {
        long[] row = workload.constants().draw(shape, 0.5, random);
        texts.put(shape.name(), QueryText.of(workload.graph(), shape, row));
      }
    }
    if (names != null && !texts.keySet().containsAll(names)) {
      throw new IllegalArgumentException(
          "shapes have names such as %s; not all of these do: %s"
              .formatted(texts.keySet().iterator().next(), names));
    }
    texts.forEach(
        (name, text) -> {
          if (names == null || names.contains(name)) {
            out().printf("# %s%n%s%n", name, text);
          }
        });
    out().flush();
  }

  @Command(
      mixinStandardHelpOptions = true,
      description = "Write the file that --prepared reads. Needs no server.")
  void prepare(
      @Mixin WorkloadOptions options,
      @Option(
              names = "--draws",
              description =
                  "Default: one for each 50 edges, from 200,000 to 10 million; 10,000 for heavy.")
          @Nullable Integer draws,
      @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    Workload workload = options.create();
    if (workload.isHeavy()) {
      int wanted = draws != null ? draws : HeavyTraffic.USUAL_DRAWS;
      workload.outcomes().using(file, () -> new HeavyTraffic(workload, wanted));
      return;
    }
    int wanted = draws != null ? draws : ModelTraffic.usualDraws(workload);
    ModelTraffic.prepared(workload, new ModelTraffic.Options(wanted, 0, false), file);
  }

  @Command(
      mixinStandardHelpOptions = true,
      description = "Measure the workload's own properties. Needs no server.")
  void profile(@Mixin WorkloadOptions options) throws IOException {
    new Profile(options.create(), out()).print();
    out().flush();
  }

  @Command(
      mixinStandardHelpOptions = true,
      description =
          "Send each shape's queries one at a time, with and without learning, and check the answers.")
  void verify(
      @Mixin WorkloadOptions options,
      @Mixin ServerOptions server,
      @Mixin CopiesOption copies,
      @Option(
              names = "--shapes",
              paramLabel = "DIR",
              description =
                  "Check this folder's expected answers instead of a generated workload's.")
          @Nullable Path folder,
      @Option(
              names = "--each",
              defaultValue = "3",
              description = "Queries for each generated shape. Default: 3.")
          int each)
      throws IOException {
    Traffic traffic = folder != null ? new FolderTraffic(folder) : withoutSample(options.create());
    List<Query> queries = traffic.examples(each);
    if (queries.isEmpty()) {
      throw new IllegalArgumentException("there is no query with an expected answer to check");
    }
    Report report = new Report();
    var one = new Driver.Options(1, 1, false, Duration.ofMinutes(1));
    try (Driver driver = new Driver(server.endpoints(), traffic, new Processes(), one)) {
      driver.check(queries, Load.fields(true, copies.off, false), Tallies.QUERIES, report);
      driver.check(queries, Load.fields(true, copies.off, true), Tallies.BASELINE, report);
    }
    report
        .totals
        .all()
        .forEach((name, tally) -> out().printf("%-9s %s%n", name, Summary.line(tally)));
    report.problems.forEach(out()::println);
    out().flush();
    long bad = report.queries().count(Tally.Count.WRONG) + report.queries().unanswered();
    if (bad > 0) {
      throw new IOException(bad + " answers were wrong or missing");
    }
  }

  @Command(
      mixinStandardHelpOptions = true,
      description = "Add up the JSON reports of drivers that ran at the same time.")
  void merge(
      @Parameters(paramLabel = "REPORT", arity = "1..*") List<Path> files,
      @Option(names = "--json", paramLabel = "FILE") @Nullable Path json,
      @Option(names = "--svg", paramLabel = "FILE") @Nullable Path svg)
      throws IOException {
    Report sum = new Report();
    for (Path file : files) {
      sum.add(Report.read(file));
    }
    publish(sum, new Chart("Run", sum), json, svg, out());
    requireCorrect(List.of(sum));
  }

  /** Prints the report, and writes the files that were asked for. */
  static void publish(
      Report report, Chart chart, @Nullable Path json, @Nullable Path svg, PrintWriter out)
      throws IOException {
    Summary.print(report, out);
    if (json != null) {
      report.write(json);
    }
    if (svg != null) {
      chart.write(svg);
      out.printf("The timeline is in %s%n", svg).flush();
    }
  }

  static void requireCorrect(List<Report> reports) throws IOException {
    for (Report report : reports) {
      if (!report.correct()) {
        throw new IOException(
            report.wrong() > 0
                ? report.wrong()
                    + " answers were wrong, stale or lacked an acknowledged write"
                    + report.problems.stream()
                        .filter(it -> it.startsWith(Report.WRONG))
                        .map(it -> "; " + it)
                        .findFirst()
                        .orElse("")
                : "the acknowledged writes could not be checked");
      }
    }
  }

  private void send(List<? extends Part> slices, Loader.Destination to, int threads)
      throws IOException {
    long start = RealTime.nanos();
    PrintWriter err = requireNonNull(spec).commandLine().getErr();
    long[] shown = {0};
    long triples =
        Loader.send(
            slices,
            to,
            threads,
            sent -> {
              long seconds = TimeUnit.NANOSECONDS.toSeconds(RealTime.nanos() - start);
              if (seconds >= shown[0] + 2) {
                shown[0] = seconds;
                err.printf("%4d s %,d triples sent%n", seconds, sent).flush();
              }
            });
    double seconds = (RealTime.nanos() - start) / 1e9;
    out()
        .printf("%,d triples in %.1f s: %,.0f a second%n", triples, seconds, triples / seconds)
        .flush();
  }

  private static Traffic withoutSample(Workload workload) {
    return workload.isHeavy()
        ? new HeavyTraffic(workload, 0)
        : new ModelTraffic(workload, new ModelTraffic.Options(0, 0, false));
  }

  private PrintWriter out() {
    return requireNonNull(spec).commandLine().getOut();
  }
}
