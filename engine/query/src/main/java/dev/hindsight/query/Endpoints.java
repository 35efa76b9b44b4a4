package dev.hindsight.query;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import java.util.List;
import java.util.Map;

/** Other SPARQL endpoints, for SERVICE. */
public interface Endpoints {
  /** Refuses every address. */
  Endpoints NONE =
      (endpoint, _, _, _, _) -> {
        throw new HindsightException(
            ErrorCode.ADDRESS_NOT_ALLOWED, "SERVICE may not reach <" + endpoint + ">");
      };

  /** The endpoint says, before any solution, that it has left some out. */
  final class Partial extends HindsightException {
    public Partial(String endpoint) {
      super(
          ErrorCode.SERVICE_FAILED,
          "<" + endpoint + "> failed: it cut its answer short at its own limit");
    }
  }

  /** An answer that is read as it arrives. */
  interface Solutions extends AutoCloseable {
    /** Waits, as a fiber may, for some more solutions by variable name. None means the end. */
    List<Map<String, Term>> next();

    @Override
    void close();
  }

  /**
   * Sends a SELECT query. The account is charged for what is being read of the answer.
   *
   * @param usesCredentials whether it may send the credential of a source with that endpoint
   */
  Solutions select(
      String endpoint,
      String query,
      boolean usesCredentials,
      Deadline deadline,
      MemoryAccount account);
}
