package dev.hindsight.catalog;

import java.time.Duration;

/**
 * The setting that lets gateways answer queries from a recent snapshot, with no round of their own.
 *
 * <p>It takes the round out of a query's latency, and makes each write that much slower. It is off
 * by default because it trusts clocks: a machine that is frozen together with its clock can answer
 * from a stale snapshot, and accept a revoked token. Turn it on where gateways are far from the
 * ledger and no machine is ever suspended. See journal/reused-snapshots.md.
 *
 * @param value empty if it has never been set. Otherwise the milliseconds, and a number that
 *     differs each time
 */
public record SnapshotReuse(String value) {
  public static final Duration LONGEST = Duration.ofMillis(250);

  private static final String KEY = "snapshots/v1/reuse";

  public static SnapshotReuse of(Catalog catalog) {
    return new SnapshotReuse(catalog.settings().getOrDefault(KEY, ""));
  }

  /** Zero turns it off. The stamp lets a node notice a change that has since been undone. */
  public static Change set(Duration reuse, long stamp) {
    return new Change.Setting(KEY, reuse.toMillis() + " " + stamp);
  }

  public boolean wasEverSet() {
    return !value.isEmpty();
  }

  /** For how long after its round began a snapshot may be given to queries. */
  public long nanos() {
    return wasEverSet() ? 1_000_000 * Long.parseLong(value, 0, value.indexOf(' '), 10) : 0;
  }
}
