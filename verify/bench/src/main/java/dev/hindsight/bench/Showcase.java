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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A small graph and a query stream that shows learned against baseline latency. */
public final class Showcase {
  private static final int CONNECTIONS = 64;
  private static final int MOST_DRAWS = 10_000;
  private static final int LEAST_QUERIES = 3;
  private static final double BASELINE_SHARE = 0.25;
  private static final double WRITE_SHARE = 0.02;

  /**
   * One interval of the stream. Latencies are in milliseconds; a refused or failed query counts as
   * infinitely slow in percentiles, and means are over answered queries.
   */
  public record Interval(
      int second, Latency learned, Latency baseline, double copyShare, long wrong, long failed) {}

  /** One shape: on the stores with its baseline plan and its learned one, and then on the copy. */
  public record Gain(String query, Latency baseline, Latency learned, Latency onCopy) {}

  /** The latency of the queries with baseline plans, or of those with learned ones. */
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
   * interval on the calling thread. For the first half they carry {@code copies=off}.
   *
   * @return the busy shape that gained most, if any was asked often enough in all three ways
   */
  public Optional<Gain> stream(
      URI gateway,
      double queriesPerSecond,
      Duration duration,
      int intervalSeconds,
      Consumer<Interval> listener)
      throws IOException {
    int seconds = (int) Math.max(2, duration.toSeconds());
    int draws = Math.clamp((long) (queriesPerSecond * seconds), 1, MOST_DRAWS);
    Traffic traffic = new ModelTraffic(workload, new ModelTraffic.Options(draws, 0, false));
    Load load =
        new Load(
            queriesPerSecond, 0, 0, seconds, WRITE_SHARE, BASELINE_SHARE, true, false, Map.of());
    var options = new Driver.Options(CONNECTIONS, 1, false, Duration.ofSeconds(10));
    List<Endpoint> endpoints = List.of(new Endpoint(gateway, null, null));
    int half = seconds / 2;
    try (Driver driver = new Driver(endpoints, traffic, new Processes(), options)) {
      Report stores =
          driver.run(
              load.withoutCopies().lasting(half / 2, half - half / 2),
              intervals(0, half, intervalSeconds, listener));
      Report copy =
          driver.run(
              load.lasting(half / 2, seconds - half - half / 2),
              intervals(half, seconds, intervalSeconds, listener));
      BenchCommand.requireCorrect(List.of(stores, copy));
      return traffic.examples(1).stream()
          .filter(example -> stores.baselineShapes.get(example.shape()).answered() >= LEAST_QUERIES)
          .map(
              example ->
                  new Gain(
                      example.text(),
                      new Latency(stores.baselineShapes.get(example.shape())),
                      new Latency(stores.shapes.get(example.shape())),
                      new Latency(copy.shapes.get(example.shape()))))
          .filter(gain -> Math.min(gain.learned.queries, gain.onCopy.queries) >= LEAST_QUERIES)
          .max(
              Comparator.comparingDouble(gain -> gain.baseline.p50Millis / gain.learned.p50Millis));
    }
  }

  private static Driver.Listener intervals(
      int startSecond, int endSecond, int intervalSeconds, Consumer<Interval> listener) {
    AtomicReference<Tallies> interval = new AtomicReference<>(new Tallies());
    return (second, tallies) -> {
      requireNonNull(interval.get()).add(tallies);
      if (second % intervalSeconds == 0 || startSecond + second == endSecond) {
        listener.accept(
            interval(startSecond + second, requireNonNull(interval.getAndSet(new Tallies()))));
      }
    };
  }

  private static Interval interval(int second, Tallies tallies) {
    Tally all = tallies.all().values().stream().reduce(new Tally(), Tally::add);
    Tally queries = tallies.get(Tallies.QUERIES);
    return new Interval(
        second,
        new Latency(queries),
        new Latency(tallies.get(Tallies.BASELINE)),
        (double) queries.served(Tally.Served.COPY) / Math.max(1, queries.answered()),
        all.count(Tally.Count.WRONG),
        all.unanswered());
  }
}
