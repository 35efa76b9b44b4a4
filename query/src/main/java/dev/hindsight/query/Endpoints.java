package dev.hindsight.query;

import java.util.concurrent.CompletableFuture;
import dev.hindsight.engine.Deadline;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.List;
import java.util.Map;
import dev.hindsight.core.Term;
/** Other SPARQL endpoints, for SERVICE. */
public interface Endpoints {
  /** Refuses every address. */
  Endpoints NONE = (endpoint, _, _) -> CompletableFuture.failedFuture(new HindsightException(ErrorCode.ADDRESS_NOT_ALLOWED, "SERVICE may not reach <" + endpoint + ">"));

  /** All solutions of a SELECT query, by variable name. The future may complete on any thread. */
  CompletableFuture<List<Map<String, Term>>> select(String endpoint, String query, Deadline deadline);
}
