package dev.hindsight.learning;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.run.PreparedPlan;
import org.jspecify.annotations.Nullable;

/**
 * All that a query needs to know of its class, worked out beforehand.
 *
 * @param catalog the plans' predictions are as of its statistics
 * @param plan the one to run; it may be the baseline
 * @param reserve a learned plan with no lease. It runs no query until it passes a trial
 * @param era rises when the data has changed so much that earlier runs say little
 */
record Selection(
    Catalog catalog,
    PreparedPlan baseline,
    PreparedPlan plan,
    @Nullable PreparedPlan reserve,
    boolean pinned,
    Forecast forecast,
    String reason,
    int era) {

  static Selection ofBaseline(Catalog catalog, PreparedPlan baseline, String reason, int era) {
    Forecast guess = Forecast.guess(baseline.choices().costMicros());
    return new Selection(catalog, baseline, baseline, null, false, guess, reason, era);
  }

  boolean isLearned() {
    return !plan.id().equals(baseline.id());
  }

  PlanSource source() {
    return isLearned() ? PlanSource.LEARNED : PlanSource.BASELINE;
  }

  Selection running(PreparedPlan other, Forecast expected, String why) {
    return new Selection(catalog, baseline, other, null, false, expected, why, era);
  }

  Selection toBaseline(String why) {
    return ofBaseline(catalog, baseline, why, era);
  }

  Selection asOf(Catalog later) {
    return new Selection(later, baseline, plan, reserve, pinned, forecast, reason, era);
  }

  Selection expecting(Forecast expected) {
    return new Selection(catalog, baseline, plan, reserve, pinned, expected, reason, era);
  }

  Selection reserving(PreparedPlan lastGood) {
    return new Selection(catalog, baseline, plan, lastGood, pinned, forecast, reason, era);
  }

  Selection pin() {
    return new Selection(catalog, baseline, plan, null, true, forecast, reason, era);
  }
}
