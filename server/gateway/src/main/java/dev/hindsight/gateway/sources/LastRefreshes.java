package dev.hindsight.gateway.sources;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.rdf.QuadDifference;
import java.time.Duration;
import java.util.Map;

/** Carries the age of a followed store's data from one cluster to another that has that data. */
public record LastRefreshes(StatusBoard board) {
  /**
   * A source, with its last refresh.
   *
   * @param mark changes with each refresh, and is the same on all gateways that have heard of it
   */
  public record Described(Map<String, Object> fields, long mark) {}

  /** It leaves out a refresh whose data the snapshot lacks. */
  public Described describe(Source source, Catalog snapshot) {
    Map<String, Object> fields = Json.object("store", source.store(), "source", source.order());
    SourceStatus status = board.of(source);
    SourceStatus.Fresh fresh = status.fresh();
    if (fresh == null || fresh.version() > snapshot.version()) {
      return new Described(fields, 0);
    }
    fields.putAll(
        Json.object(
            "ageSeconds",
                Duration.ofNanos(ScaledTime.nanos() - fresh.beganNanos()).toMillis() / 1e3,
            "triples", fresh.counts().wanted(),
            "deleted", fresh.counts().deleted(),
            "added", fresh.counts().added()));
    return new Described(fields, status.sequence());
  }

  /** Takes over another cluster's refresh, unless a later one is known. It blocks. */
  public void inherit(Source source, Duration age, QuadDifference.Counts counts) {
    long nowNanos = ScaledTime.nanos();
    SourceStatus.Fresh given =
        new SourceStatus.Fresh(nowNanos - age.toNanos(), SourceStatus.Fresh.INHERITED, counts);
    board.change(
        source,
        known -> known.isOlderThan(age, nowNanos) ? known.succeeded(given, "", nowNanos) : known);
  }
}
