package dev.hindsight.bench;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A small graph and a query stream that shows learned against baseline latency. */
@SuppressWarnings({"DoNotCallSuggester", "ObjectToString", "UnusedVariable"})
public final class Showcase {
  /**
   * One interval of the stream. Latencies are in milliseconds; a refused or failed query counts as
   * infinitely slow in percentiles, and means are over answered queries.
   */
  public record Interval(int second, Latency learned, Latency baseline, long wrong, long failed) {}

  /** The latency of one planner's queries. */
  public record Latency(long queries, double meanMillis, double p50Millis, double p99Millis) {}

  /** Prepares a graph of about {@code edges} edges (at least 100,000). */
  public Showcase(long edges, long seed) {}

  /** The stores that the cluster must have. */
  public List<String> stores() {
    throw new IllegalStateException(this + " is not built yet");
  }

  /** Bulk loads the graph, reporting the edges sent so far, and returns their number. */
  public long load(URI gateway, LongConsumer progress) throws IOException {
    throw new IllegalStateException(this + " is not built yet");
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
    throw new IllegalStateException(this + " is not built yet");
  }
}
