package dev.hindsight.bench.driver;

import java.util.Map;

/**
 * What one run sends.
 *
 * @param rate queries a second in an open loop, or 0 for a closed loop
 * @param clients in a closed loop, the queries kept in flight
 * @param warmupSeconds sent before the measured time; its answers are checked too
 * @param writeShare writes for each query
 * @param baselineShare the share of queries sent with {@code planner=baseline}
 * @param groups for some shapes, a series that also counts their queries
 */
public record Load(
    double rate,
    int clients,
    int warmupSeconds,
    int seconds,
    double writeShare,
    double baselineShare,
    boolean cacheOff,
    boolean copiesOff,
    Map<String, String> groups) {
  /** The share of writes in a load without queries, whose rate and clients are those of writes. */
  public static final double ONLY_WRITES = Double.POSITIVE_INFINITY;

  public Load {
    if (!(rate >= 0 && clients >= 0) || rate > 10_000_000) {
      throw new IllegalArgumentException("the rate or the number of clients must be above 0");
    }
    if (seconds < 1 || warmupSeconds < 0) {
      throw new IllegalArgumentException("a run lasts at least one second");
    }
    if (!(baselineShare >= 0 && baselineShare <= 1)) {
      throw new IllegalArgumentException("a share is from 0 to 1");
    }
    if (writeShare != ONLY_WRITES
        && !(writeShare >= 0
            && (writeShare <= 1 || (rate > 0 && rate * writeShare <= 10_000_000)))) {
      throw new IllegalArgumentException(
          "the writes for each query are from 0 to 1, or more at a fixed rate");
    }
  }

  boolean writesOnly() {
    return writeShare == ONLY_WRITES;
  }

  /** The queries that it sends at its fixed rate. */
  long queries() {
    return writesOnly() ? 0 : (long) (rate * (warmupSeconds + seconds));
  }

  public Load at(double newRate) {
    return new Load(
        newRate,
        clients,
        warmupSeconds,
        seconds,
        writeShare,
        baselineShare,
        cacheOff,
        copiesOff,
        groups);
  }

  public Load lasting(int newWarmupSeconds, int newSeconds) {
    return new Load(
        rate,
        clients,
        newWarmupSeconds,
        newSeconds,
        writeShare,
        baselineShare,
        cacheOff,
        copiesOff,
        groups);
  }

  public Load withBaseline(double share) {
    return new Load(
        rate, clients, warmupSeconds, seconds, writeShare, share, cacheOff, copiesOff, groups);
  }

  public Load withoutCopies() {
    return new Load(
        rate, clients, warmupSeconds, seconds, writeShare, baselineShare, cacheOff, true, groups);
  }

  public Load grouped(Map<String, String> newGroups) {
    return new Load(
        rate,
        clients,
        warmupSeconds,
        seconds,
        writeShare,
        baselineShare,
        cacheOff,
        copiesOff,
        newGroups);
  }

  /** The form fields that follow a query. */
  public String fields(boolean baseline) {
    return fields(cacheOff, copiesOff, baseline);
  }

  public static String fields(boolean cacheOff, boolean copiesOff, boolean baseline) {
    return (cacheOff ? "&cache=off" : "")
        + (copiesOff ? "&copies=off" : "")
        + (baseline ? "&planner=baseline" : "");
  }
}
