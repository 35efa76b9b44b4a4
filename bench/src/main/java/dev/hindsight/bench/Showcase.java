package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.traffic.Traffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A small graph and a query stream that shows learned against baseline latency. */
public final class Showcase {
  private static final int CONNECTIONS = 64;
  private static final int MOST_DRAWS = 10_000;
  private static final double BASELINE_SHARE = 0.25;
  private static final double WRITE_SHARE = 0.02;

  /**
   * One interval of the stream. Latencies are in milliseconds; a refused or failed query counts as
   * infinitely slow in percentiles, and means are over answered queries.
   */
  public record Interval(int second, Latency learned, Latency baseline, long wrong, long failed) {}

  /** The latency of one planner's queries. */
  public record Latency(long queries, double meanMillis, double p50Millis, double p99Millis) {
    private Latency(Tally tally) {
      this(tally.requests(), tally.meanMillis(), tally.millis(50), tally.millis(99));
    }
  }

  private final Workload workload;

  /** Prepares the planner-hostile drug graph with about {@code edges} edges, at least 100,000. */
  public Showcase(long edges, long seed) {
    workload = Workload.of(Workload.Name.HOSTILE, edges, seed);
  }

  /** The stores that the cluster must have. */
  public List<String> stores() {
    return workload.stores();
  }

  /** Bulk loads the graph, reporting the edges sent so far, and returns their number. */
  public long load(URI gateway, LongConsumer progress) throws IOException {
    Graph graph = workload.graph();
    return Loader.send(
        Slice.of(graph, false, 0, 1, graph.units()),
        Loader.gateways(List.of(new Endpoint(gateway, null, null)), false),
        2,
        progress);
  }

  /**
   * Streams checked queries, a part of them with {@code planner=baseline}, and reports each
   * interval on the calling thread.
   */
  public void stream(
      List<URI> gateways,
      double queriesPerSecond,
      Duration duration,
      int intervalSeconds,
      Consumer<Interval> listener)
      throws IOException {
    List<Endpoint> endpoints = new ArrayList<>();
    for (URI gateway : gateways) {
      endpoints.add(new Endpoint(gateway, null, null));
    }
    int seconds = (int) Math.max(1, duration.toSeconds());
    int draws = Math.clamp((long) (queriesPerSecond * seconds), 1, MOST_DRAWS);
    Traffic traffic = new ModelTraffic(workload, new ModelTraffic.Options(draws, 0, false));
    Load load =
        new Load(
            queriesPerSecond, 0, 0, seconds, WRITE_SHARE, BASELINE_SHARE, true, false, Map.of());
    var options = new Driver.Options(CONNECTIONS, 1, false, Duration.ofSeconds(10));
    AtomicReference<Tallies> interval = new AtomicReference<>(new Tallies());
    try (Driver driver = new Driver(endpoints, traffic, new Processes(), options)) {
      Report report =
          driver.run(
              load,
              (second, tallies) -> {
                requireNonNull(interval.get()).add(tallies);
                if (second % intervalSeconds == 0 || second == seconds) {
                  listener.accept(
                      interval(second, requireNonNull(interval.getAndSet(new Tallies()))));
                }
              });
      BenchCommand.requireCorrect(List.of(report));
    }
  }

  private static Interval interval(int second, Tallies tallies) {
    Tally all = tallies.all().values().stream().reduce(new Tally(), Tally::add);
    return new Interval(
        second,
        new Latency(tallies.get(Tallies.QUERIES)),
        new Latency(tallies.get(Tallies.BASELINE)),
        all.count(Tally.Count.WRONG),
        all.unanswered());
  }
}
