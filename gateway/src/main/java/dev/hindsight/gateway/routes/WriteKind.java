package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import java.util.List;

/**
 * The requests that change something, and the parameters of each. A query may ignore what it does
 * not know. A write that did would do something other than what its sender meant.
 */
enum WriteKind {
  UPDATE(
      "update using-graph-uri using-named-graph-uri store format output results default-graph-uri"
          + " named-graph-uri"),
  ADD_FILES("graph store default format name base skip-bad keep-labels delete"),
  LOAD_FILES("graph store default format name base skip-bad keep-labels delete replace"),
  REPLACE_BY_FILES("graph store default format name base skip-bad keep-labels replace"),
  ROLLBACK("store to"),
  CLAIM("store prefix"),
  REPLACE_GRAPH("graph store default format name base skip-bad keep-labels"),
  DELETE_GRAPH("graph store default"),
  ADMINISTRATION("plan seconds keep-made");

  private static final List<String> CONDITIONS =
      List.of(
          "If-Match",
          "If-None-Match",
          "If-Unmodified-Since",
          "Content-Range",
          "X-HTTP-Method-Override");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> parameters;

  WriteKind(String own) {
    parameters = List.of((own + " timeout planner cache copies").split(" "));
  }

  /** Refuses a parameter or a condition that this write would not heed. */
  void check(Exchange exchange) {
    exchange.parameters().allow(parameters);
    for (String name : CONDITIONS) {
      if (exchange.header(name) != null) {
        throw new HindsightException(
            ErrorCode.UNSUPPORTED, "a write cannot have the header " + name);
      }
    }
  }
}
