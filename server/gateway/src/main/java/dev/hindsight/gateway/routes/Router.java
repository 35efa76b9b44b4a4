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
import dev.hindsight.gateway.sources.LastRefreshes;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.gateway.warmup.QuerySampler;
import dev.hindsight.gateway.write.FormerWriters;
import dev.hindsight.gateway.write.RestoredState;
import dev.hindsight.gateway.write.StandbyGate;
import dev.hindsight.learning.Learner;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules that all requests share, by their {@link Endpoint}, and calls their handlers.
 */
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
  private final ClaimRoutes claims;
  private final SettingsRoutes settings;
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
    LastRefreshes refreshes = new LastRefreshes(sources.board());
    claims = new ClaimRoutes(refreshes, sources.self());
    settings = new SettingsRoutes(graphs, copies, refreshes, readiness);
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
    claims = real.claims;
    settings = real.settings;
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
    Endpoint endpoint = null;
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
        List<String> segments = Route.segments(exchange.path());
        endpoint = Endpoint.of(route, segments, exchange);
        serve(endpoint, segments.isEmpty() ? "" : segments.getFirst(), exchange);
      }
    } catch (RuntimeException | Error thrown) {
      HindsightException failure = HindsightException.of(thrown);
      backend.callers().challenge(exchange, failure);
      exchange.fail(failure);
    }
    metrics.record(route, exchange);
    if (audit != null) {
      audit.ended(endpoint == null ? null : changeBy(endpoint, exchange), exchange);
    }
  }

  /** {@code name} is the path's second segment, or empty. */
  private void serve(Endpoint endpoint, String name, Exchange exchange) {
    switch (endpoint) {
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
        if (endpoint.effectOf(exchange).hasOutcome()) {
          exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
        }
        try (Call call = new Call(backend, exchange, endpoint.mayReuseSnapshot())) {
          exchange.screenFailuresWith(
              failure -> backend.callers().asToldTo(call.caller(), failure));
          exchange.response().beforeSuccess(() -> succeed(endpoint, call));
          try {
            letIn(endpoint, call);
            handle(endpoint, name, call);
          } catch (HindsightException failure) {
            HindsightException told = call.explained(failure);
            call.failed(told);
            throw told;
          }
        }
      }
    }
  }

  /** Applies every rule that comes before the handler. */
  private void letIn(Endpoint endpoint, Call call) {
    Right right = endpoint.right();
    if (endpoint.entry() == Entry.PROBE) {
      right.check(Probes.rightsDuring(Fiber.await(readiness.survey()), call));
      return;
    }
    FormerWriters.require(call, right);
    endpoint.parameters().check(call.exchange());
    if (endpoint.route().usesHomes()) {
      repair.await(call);
    }
    endpoint.entry().enter(call, endpoint);
    if (endpoint.entry() != Entry.BY_HANDLER) {
      // A snapshot is taken only once the request's turn has come.
      right.check(call.rights());
      if (endpoint.effect() == Effect.WRITES_DATA) {
        StandbyGate.pass(call);
      }
    }
  }

  private void handle(Endpoint endpoint, String name, Call call) {
    switch (endpoint) {
      case SPARQL, UPDATE, EXPLAIN -> sparql.handle(endpoint.route(), call);
      case READ_GRAPH -> graphs.read(call);
      case REPLACE_GRAPH, ADD_TO_GRAPH -> graphs.upload(call);
      case DELETE_GRAPH -> graphs.delete(call);
      case LOAD -> graphs.load(call);
      case ROLLBACK -> graphs.rollback(call);
      case CHANGES -> changes.serve(call);
      case CLAIM -> graphs.claim(call);
      case CLAIM_BASE -> ClaimRoutes.inherit(call, name, RestoredState::addGraphBase);
      case CLAIM_SCHEMA -> ClaimRoutes.inherit(call, name, RestoredState::setSchema);
      case CLAIM_NO_COPY -> ClaimRoutes.inherit(call, name, RestoredState::confine);
      case CLAIM_COPY -> ClaimRoutes.inherit(call, name, RestoredState::release);
      case CLAIM_QUERY -> ClaimRoutes.query(call);
      case CLAIM_SOURCE -> claims.source(call);
      case CLAIM_REFRESH -> ClaimRoutes.inherit(call, name, claims::refresh);
      case CLAIM_VERSION -> ClaimRoutes.inherit(call, name, RestoredState::raiseSettingsVersion);
      case SHOW_SETTINGS -> settings.show(call);
      case LIST_KEYS -> answer(call, KeyRoutes.list(call));
      case REMEMBER_KEYS -> answer(call, KeyRoutes.remember(call));
      case REMEMBER_SALTS -> KeyRoutes.rememberSalts(call);
      case REMEMBER_EXPIRED -> KeyRoutes.rememberExpired(call);
      case SHOW_STANDBY -> StandbyGate.show(call, readiness::unwritable);
      case STEP_STANDBY -> StandbyGate.step(call);
      case LIST_SOURCES -> sources.list(call);
      case SHOW_SOURCE -> sources.show(call, name);
      case SET_SOURCE -> sources.set(call, name);
      case REMOVE_SOURCE -> SourceRoutes.remove(call, name);
      case REFRESH_SOURCE -> sources.refresh(call, name);
      case LIST_NAMED -> api.list(call);
      case CALL_NAMED -> api.call(call, name);
      case PUT_NAMED -> ApiRoutes.put(call, name);
      case DELETE_NAMED -> ApiRoutes.delete(call, name);
      case SHOW_NAMED -> api.show(call, name);
      case EXPLAIN_NAMED -> api.explain(call, name);
      case LIST_HISTORY -> history.serve(call, null);
      case SHOW_HISTORY -> history.serve(call, name);
      case LIST_SHAPES -> answer(call, admin.learner().shapes());
      case SEARCH_FOR_REGRET -> answer(call, admin.searchForRegret(call));
      case SHOW_SHAPE -> answer(call, admin.shape(name));
      case PIN_PLAN -> answer(call, admin.pin(call, name));
      case UNPIN_PLAN -> answer(call, admin.unpin(call, name));
      case FORGET_SHAPE -> answer(call, admin.forget(call, name));
      case LIST_COPIES -> answer(call, copies.list(call));
      case SHOW_COPY -> answer(call, copies.show(call, name));
      case LIST_VIEWS -> answer(call, running.listViews());
      case LIST_RUNNING -> answer(call, running.listOwn(call));
      case LIST_ALL_RUNNING -> answer(call, running.listAll(call));
      case LIST_SLOW -> answer(call, running.listSlow(call));
      case LIST_CLIENTS -> answer(call, running.listClients());
      case RENEW -> answer(call, running.renewAll(call));
      case CANCEL -> answer(call, running.cancel(call, name));
      case LIST_TOKENS -> answer(call, AdminRoutes.listTokens(call));
      case CREATE_TOKEN -> AdminRoutes.createToken(call);
      case REVOKE_TOKEN -> answer(call, admin.revoke(call, name));
      case CALLER -> describeCaller(call);
      case STORES -> readiness.serveStores(call, graphs.bases(call), copies.confinement());
      case PREDICATES -> admin.predicates(call);
      case NODES -> probes.nodes(call);
      case CONSOLE, HEALTH, READY, METRICS ->
          throw new IllegalArgumentException(endpoint + " needs no call");
    }
  }

  private static void answer(Call call, Object json) {
    call.exchange().response().json(200, json);
  }

  /** What the audit log calls the change that a request asks for, if it asks for any. */
  private static @Nullable String changeBy(Endpoint endpoint, Exchange exchange) {
    return exchange.outcome() != null || endpoint.effect() != Effect.READS
        ? (endpoint == Endpoint.SPARQL ? Route.UPDATE : endpoint.route()).label()
        : null;
  }

  private void succeed(Endpoint endpoint, Call call) {
    if (endpoint.entry() != Entry.PROBE && !call.isTimed()) {
      throw new IllegalStateException(endpoint + " has skipped admission");
    }
    String event = changeBy(endpoint, call.exchange());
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

    String id = call.backend().callers().keyHolders(call.caller()).getFirst();
    call.exchange().response().json(200, Map.of("id", id, "readsAll", call.rights().readsAll()));
  }
}
