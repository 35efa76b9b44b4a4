package dev.hindsight.gateway.routes;

import static dev.hindsight.gateway.access.Right.ADMIN;
import static dev.hindsight.gateway.access.Right.ADMIN_ALL;
import static dev.hindsight.gateway.access.Right.MONITOR;
import static dev.hindsight.gateway.access.Right.MONITOR_ALL;
import static dev.hindsight.gateway.access.Right.NONE;
import static dev.hindsight.gateway.access.Right.READ;
import static dev.hindsight.gateway.access.Right.WRITE;
import static dev.hindsight.gateway.routes.Effect.READS;
import static dev.hindsight.gateway.routes.Effect.STEERS;
import static dev.hindsight.gateway.routes.Effect.WRITES_DATA;
import static dev.hindsight.gateway.routes.Effect.WRITES_LOCALLY;
import static dev.hindsight.gateway.routes.Effect.WRITES_SETTING;
import static dev.hindsight.gateway.routes.Entry.AS_LOAD;
import static dev.hindsight.gateway.routes.Entry.AS_QUERY;
import static dev.hindsight.gateway.routes.Entry.AS_UPDATE;
import static dev.hindsight.gateway.routes.Entry.AT_ONCE;
import static dev.hindsight.gateway.routes.Entry.AT_ONCE_LISTED;
import static dev.hindsight.gateway.routes.Entry.BY_HANDLER;
import static dev.hindsight.gateway.routes.Entry.PROBE;
import static dev.hindsight.gateway.routes.ParameterRule.ANY;

import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.http.Exchange;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every request that a gateway answers, and what it is. {@link Router} applies the shared rules by
 * this table, and no other request reaches a handler.
 *
 * <p>In a path, {@code *} stands for one segment and {@code **} for any number. The first path that
 * matches counts, whatever the method.
 */
@SuppressWarnings("ImmutableEnumChecker") // Its lists and rules never change.
public enum Endpoint {
  /** One that turns out to hold an update is judged as {@link #UPDATE} too. */
  SPARQL("GET POST HEAD /sparql", READ, READS, BY_HANDLER, ParameterRule.BY_HANDLER),
  UPDATE("POST /update", WRITE, WRITES_DATA, BY_HANDLER, ParameterRule.BY_HANDLER),
  EXPLAIN("GET POST HEAD /explain", READ, READS, BY_HANDLER, ParameterRule.BY_HANDLER),
  READ_GRAPH("GET HEAD /data/**", READ, READS, BY_HANDLER, ReadKind.GRAPH),
  REPLACE_GRAPH("PUT /data/**", WRITE, WRITES_DATA, BY_HANDLER, WriteKind.REPLACE_GRAPH),
  ADD_TO_GRAPH("POST /data/**", WRITE, WRITES_DATA, BY_HANDLER, WriteKind.ADD_FILES),
  DELETE_GRAPH("DELETE /data/**", WRITE, WRITES_DATA, BY_HANDLER, WriteKind.DELETE_GRAPH),
  LOAD("POST /load", WRITE, WRITES_DATA, BY_HANDLER, ParameterRule.BY_HANDLER),
  ROLLBACK("POST /rollback", WRITE, WRITES_DATA, BY_HANDLER, WriteKind.ROLLBACK),
  CHANGES("GET /changes", READ, READS, BY_HANDLER, ParameterRule.BY_HANDLER),

  CLAIM("POST /claim", ADMIN_ALL, WRITES_DATA, BY_HANDLER, WriteKind.CLAIM),
  CLAIM_BASE("POST /claim/base", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  CLAIM_SCHEMA("POST /claim/schema", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  CLAIM_NO_COPY("POST /claim/no-copy", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  CLAIM_COPY("POST /claim/copy", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  CLAIM_QUERY("POST /claim/query", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.CLAIM_QUERY),
  CLAIM_SOURCE("POST /claim/source", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.CLAIM_SOURCE),
  CLAIM_REFRESH("POST /claim/refresh", ADMIN_ALL, WRITES_DATA, AS_UPDATE, WriteKind.CLAIM_REFRESH),
  CLAIM_VERSION("POST /claim/version", ADMIN_ALL, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  SHOW_SETTINGS("GET /settings", READ, READS, AS_QUERY, ReadKind.LISTING),
  LIST_KEYS("GET /keys", READ, READS, AS_QUERY, ANY),
  REMEMBER_KEYS("POST /keys", ADMIN_ALL, WRITES_DATA, AT_ONCE_LISTED, WriteKind.KEYS),
  REMEMBER_SALTS("POST /keys/salts", ADMIN_ALL, WRITES_LOCALLY, AT_ONCE_LISTED, WriteKind.PLAIN),
  REMEMBER_EXPIRED(
      "POST /keys/expired", ADMIN_ALL, WRITES_LOCALLY, AT_ONCE_LISTED, WriteKind.PLAIN),
  SHOW_STANDBY("GET /standby", READ, READS, AT_ONCE, ANY),
  STEP_STANDBY("POST /standby", ADMIN_ALL, WRITES_LOCALLY, AT_ONCE, WriteKind.PLAIN),

  LIST_SOURCES("GET HEAD /sources", READ, READS, AS_QUERY, ANY),
  SHOW_SOURCE("GET HEAD /sources/*", READ, READS, AS_QUERY, ANY),
  SET_SOURCE("PUT /sources/*", ADMIN, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  REMOVE_SOURCE("DELETE /sources/*", ADMIN, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  REFRESH_SOURCE("POST /sources/*/refresh", WRITE, WRITES_DATA, AS_LOAD, WriteKind.PLAIN),

  LIST_NAMED("GET HEAD /api", READ, READS, AS_QUERY, ReadKind.LISTING),
  CALL_NAMED("GET POST HEAD /api/*", READ, READS, BY_HANDLER, ParameterRule.BY_HANDLER),
  PUT_NAMED("PUT /api/*", WRITE, WRITES_SETTING, AS_UPDATE, WriteKind.NAME_QUERY),
  DELETE_NAMED("DELETE /api/*", WRITE, WRITES_SETTING, AS_UPDATE, WriteKind.PLAIN),
  SHOW_NAMED("GET HEAD /api/*/text", READ, READS, AS_QUERY, ANY),
  EXPLAIN_NAMED("GET HEAD /api/*/explain", READ, READS, AS_QUERY, ParameterRule.BY_HANDLER),
  LIST_HISTORY("GET HEAD /history", READ, READS, AS_QUERY, ReadKind.LISTING),
  SHOW_HISTORY("GET HEAD /history/*", READ, READS, AS_QUERY, ReadKind.LISTING),

  // Shapes, copies and views show what all users ask for.
  LIST_SHAPES("GET HEAD /shapes", ADMIN_ALL, READS, AT_ONCE, ANY),
  SEARCH_FOR_REGRET(
      "POST /shapes/regret", ADMIN_ALL, STEERS, AT_ONCE_LISTED, WriteKind.SEARCH_FOR_REGRET),
  SHOW_SHAPE("GET HEAD /shapes/*", ADMIN_ALL, READS, AT_ONCE, ANY),
  PIN_PLAN("POST /shapes/*/pin", ADMIN_ALL, STEERS, AT_ONCE_LISTED, WriteKind.PIN),
  UNPIN_PLAN("POST /shapes/*/unpin", ADMIN_ALL, STEERS, AT_ONCE_LISTED, WriteKind.UNPIN),
  FORGET_SHAPE("POST /shapes/*/forget", ADMIN_ALL, STEERS, AT_ONCE_LISTED, WriteKind.PLAIN),
  LIST_COPIES("GET HEAD /copies", ADMIN_ALL, READS, AT_ONCE, ANY),
  SHOW_COPY("GET HEAD /copies/*", ADMIN_ALL, READS, AT_ONCE, ANY),
  LIST_VIEWS("GET HEAD /views", ADMIN_ALL, READS, AT_ONCE, ANY),

  LIST_RUNNING("GET HEAD /queries", READ, READS, AT_ONCE, ANY),
  LIST_ALL_RUNNING("GET HEAD /queries/all", READ, READS, AT_ONCE, ANY),
  LIST_SLOW("GET HEAD /queries/slow", READ, READS, AT_ONCE, ANY),
  LIST_CLIENTS("GET HEAD /queries/clients", ADMIN_ALL, READS, AT_ONCE, ANY),
  RENEW("POST /queries/renew", READ, STEERS, AT_ONCE, WriteKind.PLAIN),
  CANCEL("DELETE /queries/*", READ, STEERS, AT_ONCE, WriteKind.PLAIN),

  LIST_TOKENS("GET HEAD /tokens", ADMIN, READS, AT_ONCE, ANY),
  CREATE_TOKEN("POST /tokens", ADMIN, WRITES_LOCALLY, AT_ONCE, WriteKind.PLAIN),
  REVOKE_TOKEN("DELETE /tokens/*", ADMIN, WRITES_LOCALLY, AT_ONCE, WriteKind.REVOKE),
  CALLER("GET HEAD /caller", READ, READS, AT_ONCE, ANY),

  STORES("GET HEAD /stores", READ, READS, AS_QUERY, ReadKind.LISTING),
  PREDICATES("GET HEAD /predicates", READ, READS, AS_QUERY, ReadKind.LISTING),
  NODES("GET HEAD /nodes", MONITOR, READS, PROBE, ANY),
  METRICS("GET HEAD /metrics", MONITOR_ALL, READS, PROBE, ANY),
  HEALTH("GET HEAD /health", NONE, READS, PROBE, ANY),
  READY("GET HEAD OPTIONS /ready", NONE, READS, PROBE, ANY),
  CONSOLE("GET HEAD /**", NONE, READS, PROBE, ANY);

  private static final Map<Route, List<Endpoint>> BY_ROUTE =
      Stream.of(values())
          .collect(
              Collectors.groupingBy(
                  each -> each.route, () -> new EnumMap<>(Route.class), Collectors.toList()));

  private final List<String> methods;
  private final String path;
  private final Route route;
  private final List<String> pattern;
  private final Right right;
  private final Effect effect;
  private final Entry entry;
  private final ParameterRule parameters;

  /** {@code request} has the methods and then the path, with spaces between. */
  Endpoint(String request, Right right, Effect effect, Entry entry, ParameterRule parameters) {
    List<String> words = List.of(request.split(" "));
    methods = words.subList(0, words.size() - 1);
    path = words.getLast();
    route = Route.of(path);
    pattern = Route.segments(path);
    this.right = right;
    this.effect = effect;
    this.entry = entry;
    this.parameters = parameters;
  }

  /** Refuses a request whose path, or whose method at that path, is not in the table. */
  static Endpoint of(Route route, List<String> segments, Exchange exchange) {
    if (route == Route.CONSOLE) {
      return CONSOLE; // A path that leads to no file gets 404, whatever its method.
    }
    List<Endpoint> all = BY_ROUTE.getOrDefault(route, List.of());
    String found = null;
    for (Endpoint each : all) {
      if (found == null ? each.matches(segments) : each.path.equals(found)) {
        found = each.path;
        if (each.methods.contains(exchange.method())) {
          return each;
        }
      }
    }
    throw found == null ? Route.notFound(exchange) : exchange.wrongMethod(methodsAt(found));
  }

  private static List<String> methodsAt(String path) {
    return Stream.of(values())
        .filter(each -> each.path.equals(path))
        .flatMap(each -> each.methods.stream())
        .toList();
  }

  private boolean matches(List<String> segments) {
    if (pattern.contains("**")) {
      return true;
    }
    boolean same = segments.size() == pattern.size();
    for (int at = 0; same && at < pattern.size(); at++) {
      same = pattern.get(at).equals("*") || pattern.get(at).equals(segments.get(at));
    }
    return same;
  }

  public List<String> methods() {
    return methods;
  }

  public String path() {
    return path;
  }

  public Right right() {
    return right;
  }

  public Effect effect() {
    return effect;
  }

  public Entry entry() {
    return entry;
  }

  Route route() {
    return route;
  }

  ParameterRule parameters() {
    return parameters;
  }

  /** As far as the request's head shows. A form may yet turn out to hold an update. */
  Effect effectOf(Exchange exchange) {
    return this == SPARQL
            && exchange.method().equals("POST")
            && exchange.mediaType().equals(SparqlRoutes.UPDATE_TYPE)
        ? WRITES_DATA
        : effect;
  }

  /** Whether its first snapshot may be a recent one, where the cluster allows that. */
  boolean mayReuseSnapshot() {
    return this == SPARQL || this == UPDATE || this == CALL_NAMED;
  }
}
