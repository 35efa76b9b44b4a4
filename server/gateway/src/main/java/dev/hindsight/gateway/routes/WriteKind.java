package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import java.util.List;

/**
 * The requests that change something, and the parameters of each. A read may ignore what it does
 * not know: see {@link ReadKind}. A write that did would do something other than what its sender
 * meant.
 */
enum WriteKind implements ParameterRule {
  UPDATE(
      "update using-graph-uri using-named-graph-uri store format output results default-graph-uri"
          + " named-graph-uri"),
  ADD_FILES("graph store default format name base skip-bad keep-labels delete"),
  LOAD_FILES(
      "graph store default format name base skip-bad keep-labels delete replace restore empty"),
  REPLACE_BY_FILES("graph store default format name base skip-bad keep-labels replace restore"),
  ROLLBACK("store to"),
  CLAIM("store prefix take"),
  CLAIM_QUERY("name owner"),
  CLAIM_SOURCE("store"),
  CLAIM_REFRESH("age triples deleted added"),
  REPLACE_GRAPH("graph store default format name base skip-bad keep-labels"),
  DELETE_GRAPH("graph store default"),
  PIN("plan class"),
  UNPIN("class"),
  SEARCH_FOR_REGRET("seconds shape"),
  REVOKE("keep-made"),
  KEYS("store"),
  NAME_QUERY("owner"),
  PLAIN("");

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
    parameters = List.of((own + " timeout planner cache copies").strip().split(" "));
  }

  @Override
  public void check(Exchange exchange) {
    exchange.parameters().allow(parameters);
    for (String name : CONDITIONS) {
      if (exchange.header(name) != null) {
        throw new HindsightException(
            ErrorCode.UNSUPPORTED, "a write cannot have the header " + name);
      }
    }
  }
}
