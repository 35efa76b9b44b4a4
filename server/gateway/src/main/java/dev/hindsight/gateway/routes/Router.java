package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.AccessChangeFeed;
import dev.hindsight.gateway.access.Origins;
import dev.hindsight.gateway.access.Policies;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.audit.AuditLog;
import dev.hindsight.gateway.audit.RequestEvents;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.StartupRepair;
import dev.hindsight.gateway.changes.ChangeStream;
import dev.hindsight.gateway.forward.Forwarder;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.gateway.warmup.QuerySampler;
import dev.hindsight.gateway.write.FormerWriters;
import dev.hindsight.gateway.write.StandbyGate;
import dev.hindsight.learning.Learner;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the rules that all requests share, and passes each to its route. */
public final class Router implements Consumer<Exchange> {
  private final Backend backend;
  private final Policies policies;
  private final Metrics metrics;
  private final Readiness readiness;
  private final Probes probes;

  /** Null for replays, which no client has sent. */
  private final @Nullable RequestEvents audit;

  private final StartupRepair repair;
  private final CopyRoutes copies;
  private final RunningRoutes running;
  private final SparqlRoutes sparql;
  private final ApiRoutes api;
  private final HistoryRoutes history;
  private final GraphRoutes graphs;
  private final AdminRoutes admin;
  private final ChangeStream changes;
  private final SourceRoutes sources;
  private final LongAdder dataRequests = new LongAdder();

  public Router(
      Backend backend,
      Learner learner,
      ClusterShapes shapes,
      Forwarder forwarder,
      CopyRoutes copies,
      RunningRoutes running,
      ChangeStream changes,
      SourceRoutes sources,
      Policies policies,
      Readiness readiness,
      Probes probes,
      Metrics metrics,
      AuditLog audit,
      StartupRepair repair,
      AccessChangeFeed news,
      WaitingReads waits,
      HistoryRoutes history,
      QuerySampler sampler,
      String graphBase) {
    this.backend = backend;
    this.policies = policies;
    this.metrics = metrics;
    this.readiness = readiness;
    this.probes = probes;
    this.audit = new RequestEvents(audit, backend.callers());
    this.repair = repair;

    this.copies = copies;
    this.running = running;
    this.changes = changes;
    sparql = new SparqlRoutes(learner, forwarder, copies, waits, history.history(), sampler);
    api = new ApiRoutes(sparql);
    this.history = history;
    graphs = new GraphRoutes(graphBase, readiness, waits);
    this.sources = sources;
    admin = new AdminRoutes(learner, shapes, news, ConcealedNames.ofPredicates());
  }

  private Router(Router real, Backend backend, SparqlRoutes sparql) {
    this.backend = backend;
    this.sparql = sparql;
    metrics = real.metrics.unseen();
    policies = real.policies;
    readiness = real.readiness;
    probes = real.probes;
    audit = null;
    repair = real.repair;
    copies = real.copies;
    running = real.running;
    changes = real.changes;
    graphs = real.graphs;
    admin = real.admin;
    api = real.api;
    history = real.history;
    sources = real.sources;
  }

  /**
   * A router that runs queries with other parts, counts them apart and audits none. Send it nothing
   * else, and no query with a name or a condition.
   */
  public Router forQueriesAlone(
      Backend other, Learner learner, Forwarder forwarder, QuerySampler sampler) {
    return new Router(
        this,
        other,
        new SparqlRoutes(learner, forwarder, copies, sparql.waits(), sparql.history(), sampler));
  }

  @Override
  public void accept(Exchange exchange) {
    Route route = Route.of(exchange.path());
    try {
      Policies.Rules rules = policies.forHeadOf(exchange);
      rules.proxies().findClient(exchange);
      Origins origins = rules.origins();
      origins.checkHost(exchange);
      if (route == Route.SPARQL && GraphRoutes.claims(exchange)) {
        route = Route.DATA;
      }
      if (route != Route.CONSOLE) {
        origins.checkOrigin(exchange);
      }
      // HAProxy's checks are OPTIONS requests too, but come from no page.
      if (exchange.method().equals("OPTIONS")
          && (route != Route.READY || exchange.header(HttpHeaderNames.ORIGIN) != null)) {
        Origins.preflight(exchange);
      } else {
        dispatch(route, exchange);
      }
    } catch (RuntimeException | Error thrown) {
      HindsightException failure = HindsightException.of(thrown);
      backend.callers().challenge(exchange, failure);
      exchange.fail(failure);
    }
    metrics.record(route, exchange);
    if (audit != null) {
      audit.ended(changeBy(route, exchange), exchange);
    }
  }

  private void dispatch(Route route, Exchange exchange) {
    // A path that leads nowhere gets 404, whatever its method.
    Right right = route == Route.CONSOLE ? Right.NONE : route.rightFor(exchange);
    switch (route) {
      case CONSOLE -> {
        exchange.recipient().is(exchange.client());
        exchange.recipient().checkRoom();
        ConsoleFiles.serve(exchange);
      }
      case HEALTH -> exchange.response().json(200, Map.of("status", "alive"));
      case READY -> probes.ready(exchange);
      case METRICS -> metrics.serve(backend, exchange);
      default -> {
        dataRequests.increment();
        if (route.writes(exchange)) {
          exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
        }
        boolean mayReuse = route == Route.SPARQL || route == Route.UPDATE || route == Route.API;
        try (Call call = new Call(backend, exchange, mayReuse)) {
          exchange.response().beforeSuccess(() -> succeed(route, call));
          try {
            authorize(route, right, call);
            dispatch(route, call);
          } catch (HindsightException failure) {
            HindsightException told = call.explained(failure);
            call.failed(told);
            throw told;
          }
        }
      }
    }
  }

  private void authorize(Route route, Right right, Call call) {
    if (right == Right.MONITOR || right == Right.MONITOR_ALL) {
      right.check(Probes.rightsDuring(Fiber.await(readiness.survey()), call));
      return;
    }
    FormerWriters.require(call, right);
    if (!route.queues()) {
      right.check(call.rights());
    }
  }

  private void dispatch(Route route, Call call) {
    if (route.administers(call.exchange())) {
      WriteKind.administering(route, call.exchange()).check(call.exchange());
    }
    if (route == Route.STORES || route == Route.PREDICATES) {
      ReadKind.LISTING.check(call.parameters());
    }
    if (route.usesHomes()) {
      repair.await(call);
    }
    switch (route) {
      case SPARQL, UPDATE, EXPLAIN -> sparql.handle(route, call);
      case API -> api.serve(call);
      case HISTORY -> history.serve(call);
      case DATA -> graphs.data(call);
      case LOAD -> graphs.load(call);
      case ROLLBACK -> graphs.rollback(call);
      case CLAIM -> graphs.claim(call);
      case SOURCES -> sources.serve(call);
      case KEYS -> KeyRoutes.serve(call);
      case CHANGES -> {
        Route.segments(call.exchange(), 0);
        changes.serve(call);
      }
      case STANDBY -> {
        Route.segments(call.exchange(), 0);
        StandbyGate.serve(call, readiness::unwritable);
      }
      case SHAPES -> admin.shapes(call);
      case QUERIES -> running.serve(call);
      case TOKENS -> admin.tokens(call);
      case STORES -> readiness.serveStores(call, graphs.bases(call), copies.confinement());
      case CALLER -> describeCaller(call);
      case PREDICATES -> admin.predicates(call);
      case NODES -> probes.nodes(call);
      case COPIES -> copies.serve(call);
      case VIEWS -> running.serveViews(call);
      case CONSOLE, HEALTH, READY, METRICS ->
          throw new IllegalArgumentException(route + " needs no call");
    }
  }

  /** What the audit log calls the change that a request asks for, if it asks for any. */
  private static @Nullable String changeBy(Route route, Exchange exchange) {
    return exchange.outcome() != null || route.administers(exchange)
        ? (route == Route.SPARQL ? Route.UPDATE : route).label()
        : null;
  }

  private void succeed(Route route, Call call) {
    String event = changeBy(route, call.exchange());
    if (audit != null && event != null) {
      call.holdSuccess();
      audit.succeeded(event, call.exchange());
    }
  }

  /** How many requests have come for data, which leaves out probes. */
  public long dataRequests() {
    return dataRequests.sum();
  }

  /** Callers with the same id share their idempotency keys. */
  private static void describeCaller(Call call) {
    Route.segments(call.exchange(), 0);
    String id = call.backend().callers().keyHolders(call.caller()).getFirst();
    call.exchange().response().json(200, Map.of("id", id, "readsAll", call.rights().readsAll()));
  }
}
