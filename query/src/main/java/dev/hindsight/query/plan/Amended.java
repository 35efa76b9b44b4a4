package dev.hindsight.query.plan;

import java.util.function.ToDoubleFunction;

/** Beliefs with other hubs, and perhaps {@linkplain Estimates#hopeful hopes}. */
record Amended(Estimates beliefs, boolean hopes, ToDoubleFunction<Lookup> hubs)
    implements Estimates {
  // Nothing is hoped of a step that only adds a value, or of one that scans.
  private static final double VALUE_FAN_OUT = 1.5;
  private static final double SCAN_FAN_OUT = 300;
  private static final double HOPED_FAN_OUT = 0.3;

  @Override
  public double fanOut(Step step, double fromCatalog) {
    double believed = beliefs.fanOut(step, fromCatalog);
    return hopes && believed > VALUE_FAN_OUT && fromCatalog < SCAN_FAN_OUT
        ? HOPED_FAN_OUT
        : believed;
  }

  @Override
  public double leastMatches(Lookup lookup) {
    return hubs.applyAsDouble(lookup);
  }

  @Override
  public boolean filtersKeys() {
    return beliefs.filtersKeys();
  }
}
