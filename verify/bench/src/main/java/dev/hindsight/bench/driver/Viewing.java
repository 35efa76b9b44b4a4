package dev.hindsight.bench.driver;

import dev.hindsight.bench.dashboard.Dashboards;

/**
 * The dashboards of one run.
 *
 * @param fields the form fields that follow a panel's query
 * @param writeRate writes of reports a second
 */
public record Viewing(Dashboards dashboards, String fields, double writeRate) {
  public Viewing {
    if (!(writeRate >= 0 && writeRate <= 1_000_000)) {
      throw new IllegalArgumentException("reports are written 0 to 1,000,000 times a second");
    }
    if (writeRate > 0 && !dashboards.hasVersions()) {
      throw new IllegalArgumentException(
          "this server sends no Hindsight-Version, so it can be checked only with --writes 0");
    }
  }
}
