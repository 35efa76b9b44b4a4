package dev.hindsight.views;

import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.query.Query;
import dev.hindsight.query.run.QueryEngine;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;

/**
 * What all views of a gateway have in common.
 *
 * @param predictedMicros what history says that a query takes without views
 * @param memory what all fills and upkeep take together
 * @param unweighedBytes what views have grown by since they were last weighed
 */
record ViewContext(
    QueryEngine engine,
    ViewSettings settings,
    ToDoubleFunction<Query> predictedMicros,
    Balance.Totals totals,
    Doorkeeper doorkeeper,
    PriorityBoost priorityBoost,
    MemoryAccount memory,
    AtomicLong unweighedBytes) {
  boolean isHeavy(Query query) {
    return predictedMicros.applyAsDouble(query) >= settings.heavyMicros();
  }
}
