package dev.hindsight.views;

import java.util.concurrent.TimeUnit;

/**
 * When views are kept. None of these changes an answer.
 *
 * @param heavyNanos a run is heavy if it computes for this long
 * @param heavyMicros and if history expects this much work of it, which no pause or cold code adds
 *     to
 * @param heavyRuns a shape gets views after so many such runs
 * @param firstCreditNanos what a new view may lose before it is dropped
 * @param limitBytes for all views together
 */
public record ViewSettings(
    long heavyNanos, double heavyMicros, int heavyRuns, long firstCreditNanos, long limitBytes) {
  public static final ViewSettings DEFAULT =
      new ViewSettings(
          400_000,
          200,
          3,
          TimeUnit.MILLISECONDS.toNanos(250),
          Runtime.getRuntime().maxMemory() / 4);
}
