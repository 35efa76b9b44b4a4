package dev.hindsight.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The outcomes and latencies of some requests. One that got no answer is infinitely slow. */
public final class Tally {
  /** What is counted beside latency. */
  public enum Count {
    /** Answered 429. */
    REFUSED,
    /** Any other error, a lost connection or a timeout. */
    FAILED,
    WRONG,
    /** Compared in full with an answer known beforehand. */
    VERIFIED,
    /** Run on a learned plan. */
    LEARNED,
    /** Run on another plan than the same query last time. */
    PLAN_CHANGES,
    BYTES
  }

  /** What answered a query, as the {@code Hindsight-Served} header says. */
  public enum Served {
    CACHE,
    COPY,
    FORWARDED,
    MIXED,
    STORES,
    VIEW;

    private static final Served[] ALL = values();

    final String label = name().toLowerCase(Locale.ROOT);

    /** What a header names, or null if there is none or it names something else. */
    public static @Nullable Served of(@Nullable String header) {
      for (Served source : ALL) {
        if (source.label.equals(header)) {
          return source;
        }
      }
      return null;
    }
  }

  private final Histogram micros = new Histogram(2);
  private final long[] counts = new long[Count.values().length];
  private final long[] served = new long[Served.ALL.length];

  public void answered(long latencyMicros) {
    micros.recordValue(latencyMicros);
  }

  public long answered() {
    return micros.getTotalCount();
  }

  public void count(Count what, long amount) {
    counts[what.ordinal()] += amount;
  }

  public long count(Count what) {
    return counts[what.ordinal()];
  }

  public void servedBy(Served source) {
    served[source.ordinal()]++;
  }

  public long served(Served source) {
    return served[source.ordinal()];
  }

  public long unanswered() {
    return count(Count.REFUSED) + count(Count.FAILED);
  }

  public long requests() {
    return answered() + unanswered();
  }

  /** The latency at a percentile of all requests, or 0 if there were none. */
  public double millis(double percentile) {
    double rank = Math.ceil(requests() * percentile / 100 - 1e-9);
    if (rank > answered()) {
      return Double.POSITIVE_INFINITY;
    }
    return rank == 0 ? 0 : micros.getValueAtPercentile(100 * (rank - 0.5) / answered()) / 1000.0;
  }

  /** The longest latency of the requests that were answered. */
  public double mostMillis() {
    return micros.getMaxValue() / 1000.0;
  }

  /** The mean latency of the requests that were answered. */
  public double meanMillis() {
    return micros.getMean() / 1000;
  }

  public Tally add(Tally other) {
    micros.add(other.micros);
    Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
    Arrays.setAll(served, i -> served[i] + other.served[i]);
    return this;
  }

  @JsonValue
  Map<String, Object> toJson() {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("answered", answered());
    for (Count what : Count.values()) {
      json.put(what.name().toLowerCase(Locale.ROOT), count(what));
    }
    Map<String, Long> sources = new LinkedHashMap<>();
    for (Served source : Served.ALL) {
      if (served(source) > 0) {
        sources.put(source.label, served(source));
      }
    }
    json.put("served", sources);
    json.put("p50_ms", millis(50));
    json.put("p99_ms", millis(99));
    json.put("p999_ms", millis(99.9));
    json.put("max_ms", millis(100));
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    json.put(
        "histogram", Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
    return json;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Tally fromJson(JsonNode json) throws DataFormatException {
    Tally tally = new Tally();
    byte[] encoded = Base64.getDecoder().decode(json.required("histogram").asText());
    tally.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
    for (Count what : Count.values()) {
      tally.count(what, json.required(what.name().toLowerCase(Locale.ROOT)).asLong());
    }
    Arrays.setAll(tally.served, i -> json.path("served").path(Served.ALL[i].label).asLong());
    return tally;
  }
}
