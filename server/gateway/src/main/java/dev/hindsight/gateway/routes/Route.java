package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The first segment of a path. */
enum Route {
  SPARQL,
  UPDATE,
  DATA,
  LOAD,
  ROLLBACK,
  CLAIM,
  KEYS,
  CHANGES,
  STANDBY,
  EXPLAIN,
  SHAPES,
  QUERIES,
  TOKENS,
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

  /** The segments after the first. There may be at most so many. */
  static List<String> segments(Exchange exchange, int most) {
    String path = exchange.path();
    int end = path.indexOf('/', 1);
    List<String> rest =
        end < 0 || end == path.length() - 1
            ? List.of()
            : List.of(path.substring(end + 1).split("/"));
    if (rest.size() > most) {
      throw notFound(exchange);
    }
    return rest;
  }

  static HindsightException notFound(Exchange exchange) {
    return new HindsightException(ErrorCode.NOT_FOUND, "there is nothing at " + exchange.path());
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** As far as the request's head shows. A form may yet turn out to hold an update. */
  boolean writes(Exchange exchange) {
    return !onlyReads(exchange)
        && switch (this) {
          case UPDATE, DATA, LOAD, ROLLBACK, CLAIM, KEYS, STANDBY, TOKENS -> true;
          case SPARQL -> exchange.mediaType().equals(SparqlRoutes.UPDATE_TYPE);
          default -> false;
        };
  }

  /** Whether the request may depend on which store a graph lives in. */
  boolean usesHomes() {
    return switch (this) {
      case SPARQL, UPDATE, DATA, LOAD, ROLLBACK, CLAIM, EXPLAIN -> true;
      default -> false;
    };
  }

  /** Whether the request changes tokens, plans or what is running. */
  boolean administers(Exchange exchange) {
    return (this == TOKENS || this == SHAPES || this == QUERIES) && !onlyReads(exchange);
  }

  private static boolean onlyReads(Exchange exchange) {
    return exchange.method().equals("GET") || exchange.method().equals("HEAD");
  }
}
