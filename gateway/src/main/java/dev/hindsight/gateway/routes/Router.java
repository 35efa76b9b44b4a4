package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Origins;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.learning.Learner;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Map;
import java.util.function.Consumer;

/** Applies the rules that all requests share, and passes each to its route. */
public final class Router implements Consumer<Exchange> {
  private final Backend backend;
  private final Origins origins;
  private final Metrics metrics;
  private final Readiness readiness;
  private final SparqlRoutes sparql;
  private final GraphRoutes graphs;
  private final AdminRoutes admin;

  public Router(
      Backend backend,
      Learner learner,
      Origins origins,
      Readiness readiness,
      Metrics metrics,
      String graphBase) {
    this.backend = backend;
    this.origins = origins;
    this.metrics = metrics;
    this.readiness = readiness;
    sparql = new SparqlRoutes(learner);
    graphs = new GraphRoutes(graphBase);
    admin = new AdminRoutes(learner);
  }

  @Override
  public void accept(Exchange exchange) {
    Route route = Route.of(exchange.path());
    try {
      origins.checkHost(exchange);
      if (route == Route.SPARQL && GraphRoutes.claims(exchange)) {
        route = Route.DATA;
      }
      if (route != Route.CONSOLE) {
        origins.checkOrigin(exchange);
      }
      if (exchange.method().equals("OPTIONS")) {
        Origins.preflight(exchange);
      } else {
        dispatch(route, exchange);
      }
    } catch (RuntimeException | Error thrown) {
      HindsightException failure = HindsightException.of(thrown);
      if (failure.code() == ErrorCode.UNAUTHENTICATED) {
        // Libraries send a password only when challenged for it; a browser would open a dialog.
        String scheme = exchange.header(Origins.FETCH_SITE) == null ? "Basic" : "Bearer";
        exchange
            .response()
            .header(HttpHeaderNames.WWW_AUTHENTICATE, scheme + " realm=\"Hindsight\"");
      }
      exchange.fail(failure);
    }
    metrics.record(route, exchange);
  }

  private void dispatch(Route route, Exchange exchange) {
    switch (route) {
      case CONSOLE -> ConsoleFiles.serve(exchange);
      case HEALTH -> {
        exchange.allow("GET", "HEAD");
        exchange.response().json(200, Map.of("status", "alive"));
      }
      case READY -> ready(exchange);
      default -> {
        if (route.writes(exchange)) {
          exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
        }
        try (Call call = new Call(backend, exchange)) {
          dispatch(route, call);
        }
      }
    }
  }

  private void dispatch(Route route, Call call) {
    if (route.administers(call.exchange())) {
      WriteKind.ADMINISTRATION.check(call.exchange());
    }
    switch (route) {
      case SPARQL, UPDATE, EXPLAIN -> sparql.handle(route, call);
      case DATA -> graphs.data(call);
      case LOAD -> graphs.load(call);
      case SHAPES -> admin.shapes(call);
      case QUERIES -> AdminRoutes.queries(call);
      case TOKENS -> AdminRoutes.tokens(call);
      case STORES -> readiness.serveStores(call);
      case METRICS -> metrics.serve(call);
      case CONSOLE, HEALTH, READY -> throw new IllegalArgumentException(route + " needs no call");
    }
  }

  /** Anyone may ask, but only a caller who may read every store is told what is wrong. */
  private void ready(Exchange exchange) {
    exchange.allow("GET", "HEAD");
    Readiness.Survey survey = Fiber.await(readiness.survey());
    String problem = survey.problem();
    if (problem != null
        && !(exchange.parameters().chooses("stores", "all", "any") && survey.servesAny())) {
      throw new HindsightException(
          ErrorCode.NOT_READY, readsEverything(exchange) ? problem : "not ready");
    }
    exchange.response().json(200, Map.of("status", "ready"));
  }

  private boolean readsEverything(Exchange exchange) {
    try (Call call = new Call(backend, exchange)) {
      return call.lastKnownRights().read() == Rights.ALL;
    } catch (HindsightException _) {
      return false;
    }
  }
}
