package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.http.Exchange;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The first segment of a path, and the right that each of its methods needs. A method that is not
 * declared here reaches no handler.
 */
enum Route {
  /** A request that turns out to hold an update needs the right of {@link #UPDATE} too. */
  SPARQL(needs(Right.READ, "GET", "POST", "HEAD")),
  UPDATE(needs(Right.WRITE, "POST")),
  DATA(needs(Right.READ, "GET", "HEAD"), needs(Right.WRITE, "PUT", "POST", "DELETE")),
  LOAD(needs(Right.WRITE, "POST")),
  ROLLBACK(needs(Right.WRITE, "POST")),
  CLAIM(needs(Right.ADMIN_ALL, "POST")),
  SOURCES(
      needs(Right.READ, "GET", "HEAD"),
      needs(Right.WRITE, "POST"),
      needs(Right.ADMIN, "PUT", "DELETE")),
  KEYS(needs(Right.READ, "GET"), needs(Right.ADMIN_ALL, "POST")),
  CHANGES(needs(Right.READ, "GET")),
  STANDBY(needs(Right.READ, "GET"), needs(Right.ADMIN_ALL, "POST")),
  EXPLAIN(needs(Right.READ, "GET", "POST", "HEAD")),
  API(needs(Right.READ, "GET", "POST", "HEAD"), needs(Right.WRITE, "PUT", "DELETE")),
  HISTORY(needs(Right.READ, "GET", "HEAD")),
  SHAPES(needs(Right.ADMIN_ALL, "GET", "HEAD", "POST")),
  QUERIES(needs(Right.READ, "GET", "HEAD", "POST", "DELETE")),
  TOKENS(needs(Right.ADMIN, "GET", "HEAD", "POST", "DELETE")),
  CALLER(needs(Right.READ, "GET", "HEAD")),
  STORES(needs(Right.READ, "GET", "HEAD")),
  PREDICATES(needs(Right.READ, "GET", "HEAD")),
  NODES(needs(Right.MONITOR, "GET", "HEAD")),
  COPIES(needs(Right.ADMIN_ALL, "GET", "HEAD")),
  VIEWS(needs(Right.ADMIN_ALL, "GET", "HEAD")),
  METRICS(needs(Right.MONITOR_ALL, "GET", "HEAD")),
  HEALTH(needs(Right.NONE, "GET", "HEAD")),
  READY(needs(Right.NONE, "GET", "HEAD", "OPTIONS")),
  /** Every other path. */
  CONSOLE(needs(Right.NONE, "GET", "HEAD"));

  private record Need(Right right, List<String> methods) {}

  private static final Map<String, Route> BY_PATH =
      Stream.of(values()).collect(Collectors.toMap(route -> "/" + route.label(), route -> route));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Need> needs;

  @SuppressWarnings("ImmutableEnumChecker") // It is filled once.
  private final Map<String, Right> rights = new HashMap<>();

  Route(Need... needs) {
    this.needs = List.of(needs);
    for (Need need : needs) {
      need.methods.forEach(method -> rights.put(method, need.right));
    }
  }

  private static Need needs(Right right, String... methods) {
    return new Need(right, List.of(methods));
  }

  /** Refuses a request for whose method no right is declared. */
  Right rightFor(Exchange exchange) {
    Right right = rights.get(exchange.method());
    if (right != null) {
      return right;
    }
    throw exchange.wrongMethod(needs.stream().flatMap(need -> need.methods.stream()).toList());
  }

  /** Whether its requests pass admission, and take their snapshot only when their turn has come. */
  boolean queues() {
    return usesHomes() || this == CHANGES || this == HISTORY;
  }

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
          case UPDATE, DATA, LOAD, ROLLBACK, CLAIM, SOURCES, KEYS, STANDBY, TOKENS -> true;
          case API -> !exchange.method().equals("POST");
          case SPARQL -> exchange.mediaType().equals(SparqlRoutes.UPDATE_TYPE);
          default -> false;
        };
  }

  /** Whether the request may depend on which store a graph lives in. */
  boolean usesHomes() {
    return switch (this) {
      case SPARQL, UPDATE, DATA, LOAD, ROLLBACK, CLAIM, EXPLAIN, API -> true;
      default -> false;
    };
  }

  /** Whether the request changes sources, tokens, plans or what is running. */
  boolean administers(Exchange exchange) {
    return (this == SOURCES || this == TOKENS || this == SHAPES || this == QUERIES)
        && !onlyReads(exchange);
  }

  private static boolean onlyReads(Exchange exchange) {
    return exchange.method().equals("GET") || exchange.method().equals("HEAD");
  }
}
