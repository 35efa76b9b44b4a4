package dev.hindsight.gateway;

import dev.hindsight.copy.placement.Demands;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Coverage;

/**
 * Fails the replays that a gateway's copy does not cover. It would forward such queries, so they
 * warm nothing that it needs, and those of many gateways would overload the stores. A gateway with
 * no copy runs them all.
 */
record OnlyIfCovered(QueryRunner next, Demands demands) implements QueryRunner {
  @Override
  public void run(Query query, ResultSink sink) {
    Coverage own = query.copy().at(query.catalog()).coverage();
    if (own != Coverage.NONE
        && !demands.of(query.shape(), query.stores(), query.catalog()).isCoveredBy(own)) {
      throw new HindsightException(ErrorCode.NOT_READY, "the replay would ask the stores");
    }
    next.run(query, sink);
  }
}
