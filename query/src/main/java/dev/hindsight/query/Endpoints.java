package dev.hindsight.query;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.engine.Deadline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Other SPARQL endpoints, for SERVICE. */
public interface Endpoints {
  /** Refuses every address. */
  Endpoints NONE =
      (endpoint, _, _) ->
          CompletableFuture.failedFuture(
              new HindsightException(
                  ErrorCode.ADDRESS_NOT_ALLOWED, "SERVICE may not reach <" + endpoint + ">"));

  /** All solutions of a SELECT query, by variable name. The future may complete on any thread. */
  CompletableFuture<List<Map<String, Term>>> select(
      String endpoint, String query, Deadline deadline);
}
