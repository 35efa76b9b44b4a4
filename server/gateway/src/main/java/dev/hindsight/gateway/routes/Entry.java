package dev.hindsight.gateway.routes;

import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.write.UploadedFiles;

/**
 * How a request gets its turn and its deadline, and whether it is listed as running. One that is
 * listed can be cancelled and renewed, and ends with its token.
 */
public enum Entry {
  /** It has no call, or must be answered while the ledger is down. */
  PROBE,
  /**
   * It has a deadline, and no more. It is brief, and is how an overload, a stolen token or a lost
   * site is dealt with, so it is never refused for load.
   */
  AT_ONCE,
  /** The same, but it may last, so it is listed. Only administrators of every store have such. */
  AT_ONCE_LISTED,
  /** It passes admission as a query does. */
  AS_QUERY,
  /** It passes admission as an update does. */
  AS_UPDATE,
  /** It passes admission as a load does, and has as long. */
  AS_LOAD,
  /**
   * Its handler takes it through admission, once the body has shown what it is. The router lets
   * none succeed without.
   */
  BY_HANDLER;

  void enter(Call call, Endpoint endpoint) {
    switch (this) {
      case PROBE, BY_HANDLER -> {}
      case AT_ONCE -> call.startClock(Call.USUAL_TIMEOUT_MILLIS);
      case AT_ONCE_LISTED -> {
        call.startClock(
            endpoint == Endpoint.SEARCH_FOR_REGRET
                ? UploadedFiles.USUAL_TIMEOUT_MILLIS
                : Call.USUAL_TIMEOUT_MILLIS);
        call.list(description(call));
      }
      case AS_QUERY ->
          call.enter(Admission.Kind.LIGHT, description(call), Call.USUAL_TIMEOUT_MILLIS);
      case AS_UPDATE ->
          call.enter(Admission.Kind.WRITE, description(call), Call.USUAL_TIMEOUT_MILLIS);
      case AS_LOAD ->
          call.enter(Admission.Kind.LOAD, description(call), UploadedFiles.USUAL_TIMEOUT_MILLIS);
    }
  }

  /** How a request that has no text of its own is listed. */
  static String description(Call call) {
    return call.exchange().method() + " " + call.exchange().target();
  }
}
