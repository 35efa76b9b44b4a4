package dev.hindsight.gateway.admission;

import dev.hindsight.core.Refusal;

/**
 * The rounds that one update has lost to its rivals. Those on other gateways may show in nothing
 * else, so the {@link WriteGate} cannot always keep it out.
 */
public final class LostRounds {
  private int lost;
  private long quickestNanos = Long.MAX_VALUE;

  /**
   * Counts one. A single slow round says little, since it may have met a pause.
   *
   * @throws Refusal if no round has been as short as the time that is left
   */
  public void add(long roundNanos, long leftNanos) {
    quickestNanos = Math.min(quickestNanos, roundNanos);
    if (++lost > 1
        && AdmissionPolicy.refuses(new Forecast.Repeating(quickestNanos), roundNanos, leftNanos)) {
      throw new Refusal("too many updates of the same data are under way for this one's timeout");
    }
  }
}
