package dev.hindsight.sparql;

import dev.hindsight.functions.KnownCall;
import java.util.List;
import java.util.Map;

/** A query whose calls are yet to be checked. That waits, since its constants may be markers. */
record Translation(ParsedQuery query, List<KnownCall> calls, Map<Integer, String> slotNames) {
  ParsedQuery checked() {
    calls.forEach(KnownCall::check);
    return query;
  }
}
