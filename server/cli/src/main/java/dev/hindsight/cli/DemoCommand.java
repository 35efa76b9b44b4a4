package dev.hindsight.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.bench.Showcase;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.client.TextTable;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hindsight demo}. */
@Command(
    name = "demo",
    description = "Start a local cluster, load a drug graph, and watch queries get faster.")
final class DemoCommand implements Callable<Integer> {
  private static final int PROCESSES = 3;
  private static final int BAR_WIDTH = 24;
  private static final int MOST_REPORTS = 200_000;

  @Option(names = "--duration", paramLabel = "60s", description = "How long to stream queries.")
  Duration duration = Duration.ofSeconds(60);

  @Option(names = "--keep", description = "Leave the cluster up afterwards.")
  boolean keep;

  @Option(names = "--port", paramLabel = "PORT", description = "The gateway's. Default: 7070.")
  int port = GatewayOptions.DEFAULT_PORT;

  @Option(names = "--edges", paramLabel = "N", description = "The graph's size. Default: 300000.")
  long edges = 300_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Queries a second. Default: 20 a core, up to 100.")
  double rate = Math.min(100, 20 * Runtime.getRuntime().availableProcessors());

  private volatile boolean finished;

  @Override
  public Integer call() throws IOException {
    Usage.require(duration.toSeconds() >= 1, "--duration must be at least 1s");
    Usage.require(rate >= 1, "--rate must be at least 1");
    Showcase showcase = new Showcase(edges, 1);
    LocalCluster cluster =
        LocalCluster.create(
            Files.createTempDirectory("hindsight-demo-"),
            Topology.of(showcase.stores(), 1, PROCESSES, 1),
            Settings.DEFAULT,
            PROCESSES,
            port,
            0);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster)));
    URI gateway = cluster.config().gateways().getFirst();
    System.out.printf(
        "Starting %d stores, each with %d replicas...%n", showcase.stores().size(), PROCESSES);
    cluster.up(_ -> {});
    load(showcase, gateway);
    stream(showcase, gateway);
    DemoDashboard.show(gateway);
    DemoHeavyShape.show(gateway, showcase.stores(), (int) Math.min(MOST_REPORTS, edges / 3));
    finished = true;
    if (keep) {
      System.out.printf(
          """

          The cluster is still up. Its console is at %1$s/
            hindsight query --url %1$s 'SELECT * { ?s ?p ?o } LIMIT 5'
            hindsight cluster down --dir %2$s
          """,
          gateway, cluster.folder());
    }
    return 0;
  }

  private static void load(Showcase showcase, URI gateway) throws IOException {
    long start = Time.nanos();
    long loaded;
    try (Progress progress = new Progress()) {
      loaded =
          showcase.load(gateway, sent -> progress.show(() -> "Loading: %,d edges".formatted(sent)));
    }
    System.out.printf("Loaded %,d edges in %.1f s.%n", loaded, (Time.nanos() - start) / 1e9);
  }

  private void stream(Showcase showcase, URI gateway) throws IOException {
    System.out.printf(
        """
        Streaming %.0f queries a second, some with planner=baseline. Console: %s/
        For the first half they carry copies=off, so that each asks the stores.
        The first seconds are slow on both sides, while the JVMs warm up.

                 baseline, ms      learned, ms   on the
         time    mean     p99     mean     p99     copy   learned mean / baseline mean
        """,
        rate, gateway);
    List<Showcase.Interval> intervals = new ArrayList<>();
    Optional<Showcase.Gain> gain =
        showcase.stream(
            gateway,
            rate,
            duration,
            Math.clamp(duration.toSeconds() / 12, 1, 10),
            interval -> {
              intervals.add(interval);
              System.out.println(row(interval));
            });
    int half = Math.max(1, intervals.size() / 2);
    List<Showcase.Interval> stores = intervals.subList(half / 2, half);
    List<Showcase.Interval> late = intervals.subList(half + half / 2, intervals.size());
    if (gain.isPresent()) {
      explain(gain.get(), gateway);
    }
    long wrong = intervals.stream().mapToLong(Showcase.Interval::wrong).sum();
    System.out.printf(
        "%nOn the stores, the mean was %.2f ms with baseline plans and %.2f ms with learning.%n"
            + "On the serving copy, it was %.2f ms and %.2f ms.%n"
            + "%,d queries, %,d wrong answers, %,d refused or failed.%n",
        mean(stores, Showcase.Interval::baseline),
        mean(stores, Showcase.Interval::learned),
        mean(late, Showcase.Interval::baseline),
        mean(late, Showcase.Interval::learned),
        intervals.stream().mapToLong(at -> at.baseline().queries() + at.learned().queries()).sum(),
        wrong,
        intervals.stream().mapToLong(Showcase.Interval::failed).sum());
    if (wrong > 0) {
      throw new HindsightException(ErrorCode.INTERNAL, wrong + " answers were wrong");
    }
  }

  /** One shape's medians, with the gateway's own reasons. */
  private static void explain(Showcase.Gain gain, URI gateway) throws IOException {
    TextTable table = new TextTable("median", "requests", "why");
    try (GatewayClient client = new GatewayClient(gateway.toString(), null, null)) {
      addWay(table, gain.baseline(), analyze(client, gain, "baseline", "off"));
      addWay(table, gain.learned(), analyze(client, gain, "learned", "off"));
      addWay(table, gain.onCopy(), analyze(client, gain, "learned", "on"));
    }
    System.out.printf(
        "%nOne shape, as 'hindsight explain' tells it:%n%s%s",
        gain.query().indent(2), table.toString().indent(2));
  }

  private static JsonNode analyze(
      GatewayClient client, Showcase.Gain gain, String planner, String copies) throws IOException {
    return client.json(
        client.request(
            "/explain",
            "query",
            gain.query(),
            "planner",
            planner,
            "copies",
            copies,
            "analyze",
            true));
  }

  private static void addWay(TextTable table, Showcase.Latency latency, JsonNode report) {
    JsonNode served = report.path("served");
    table.add(
        "%.2f ms".formatted(latency.p50Millis()),
        report.path("actual").path("requests").asText(),
        served.path("by").asText().equals("copy")
            ? served.path("why").asText()
            : report.path("source").asText() + " plan: " + report.path("why").asText());
  }

  private static String row(Showcase.Interval interval) {
    Showcase.Latency baseline = interval.baseline();
    Showcase.Latency learned = interval.learned();
    double ratio = learned.meanMillis() / baseline.meanMillis();
    return "%4ds %7.2f %7.1f  %7.2f %7.1f   %5.0f%%   %4.2f %s"
        .formatted(
            interval.second(),
            baseline.meanMillis(),
            baseline.p99Millis(),
            learned.meanMillis(),
            learned.p99Millis(),
            100 * interval.copyShare(),
            ratio,
            "#".repeat(Math.clamp(Math.round(ratio * BAR_WIDTH), 0, 3 * BAR_WIDTH / 2)));
  }

  private static double mean(
      List<Showcase.Interval> intervals, Function<Showcase.Interval, Showcase.Latency> side) {
    List<Showcase.Latency> latencies =
        intervals.stream().map(side).filter(latency -> latency.queries() > 0).toList();
    return latencies.stream().mapToDouble(at -> at.meanMillis() * at.queries()).sum()
        / latencies.stream().mapToLong(Showcase.Latency::queries).sum();
  }

  private void cleanUp(LocalCluster cluster) {
    if (!keep || !finished) {
      try {
        cluster.destroy();
      } catch (IOException failure) {
        Usage.report(failure);
      }
    }
  }
}
