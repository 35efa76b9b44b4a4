package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The first segment of a path, by which metrics and the audit log name a request. Each has its
 * {@link Endpoint}s.
 */
enum Route {
  SPARQL,
  UPDATE,
  DATA,
  LOAD,
  ROLLBACK,
  CLAIM,
  SOURCES,
  KEYS,
  CHANGES,
  STANDBY,
  SETTINGS,
  EXPLAIN,
  API,
  HISTORY,
  SHAPES,
  QUERIES,
  TOKENS,
  CALLER,
  STORES,
  PREDICATES,
  NODES,
  COPIES,
  VIEWS,
  METRICS,
  HEALTH,
  READY,
  /** Every other path. */
  CONSOLE;

  private static final Map<String, Route> BY_PATH =
      Stream.of(values()).collect(Collectors.toMap(route -> "/" + route.label(), route -> route));

  static Route of(String path) {
    int end = path.indexOf('/', 1);
    return BY_PATH.getOrDefault(end < 0 ? path : path.substring(0, end), CONSOLE);
  }

  /** The segments after the first. */
  static List<String> segments(String path) {
    int end = path.indexOf('/', 1);
    return end < 0 || end == path.length() - 1
        ? List.of()
        : List.of(path.substring(end + 1).split("/"));
  }

  static HindsightException notFound(Exchange exchange) {
    return new HindsightException(ErrorCode.NOT_FOUND, "there is nothing at " + exchange.path());
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the request may depend on which store a graph lives in. */
  boolean usesHomes() {
    return switch (this) {
      case SPARQL, UPDATE, DATA, LOAD, ROLLBACK, CLAIM, EXPLAIN, API -> true;
      default -> false;
    };
  }
}
