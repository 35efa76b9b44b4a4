package dev.hindsight.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.access.Policies;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Permits;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.outbound.AllowedAddresses;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.gateway.reasoning.Reasoner;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.cache.ResultCache;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.writer.Writer;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;

/** Runs a test's steps in the fiber of one real request. */
abstract class OnOneCall {
  static final ParsedQuery ASK = Queries.parse("ASK { ?s ?p ?o }", null);
  static final double HEAVY_MICROS = 200_000;
  static final long PATIENT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final LocalNetworks networks = new LocalNetworks();
  final TestServer server = new TestServer(this::handle);
  final Admission admission =
      new Admission(server.loops(), _ -> CompletableFuture.completedFuture(false));
  final AtomicInteger handled = new AtomicInteger();
  private final Backend backend;
  volatile Function<Call, Object> steps = _ -> "";
  volatile Admission.Kind kind = Admission.Kind.LIGHT;
  volatile Catalog latest = Catalog.of(Layout.EMPTY);
  volatile long version = 1;
  volatile long ledgerMillis;
  volatile boolean ledgerAway;
  volatile double predictedMicros;

  OnOneCall(Path scratch) {
    LedgerClient ledger =
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "snapshot", "snapshotUnlessBehind" -> snapshot();
                      case "latest" -> latest;
                      case "isBehind" -> false;
                      default -> null;
                    });
    QueryRunner runner =
        (_, _) -> {
          throw new AssertionError("no query is run");
        };
    backend =
        new Backend(
            ledger,
            new PastCatalogs(),
            new HandoverLease(ledger),
            runner,
            new Reasoner(runner, _ -> {}, new ResultCache(runner, _ -> 0), _ -> 0),
            ServingCopy.NONE,
            new ServedCounts(),
            _ -> predictedMicros,
            new Writer(networks.start("gateway"), ledger, scratch),
            new Callers(ledger, null, new Policies(ledger, Policy.NONE, true), scratch),
            admission,
            new RunningCalls(),
            new Fetcher(new AllowedAddresses(List.of())),
            Runnable::run,
            Runnable::run,
            scratch,
            networks.start("lender"));
  }

  private CompletableFuture<Catalog> snapshot() {
    if (ledgerAway) {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "no majority"));
    }
    return new CompletableFuture<Catalog>()
        .completeOnTimeout(
            Catalog.of(Layout.EMPTY).skippedTo(version, Map.of()),
            ledgerMillis,
            TimeUnit.MILLISECONDS);
  }

  @AfterEach
  void stop() {
    server.close();
    backend.writer().close();
    networks.close();
  }

  private void handle(Exchange exchange) {
    handled.incrementAndGet();
    try (Call call = new Call(backend, exchange)) {
      if (kind == Admission.Kind.LOAD) {
        call.enterLoad(0, "", Call.USUAL_TIMEOUT_MILLIS, CompletableFuture::new);
      } else {
        call.enter(kind, "", Call.USUAL_TIMEOUT_MILLIS);
      }
      exchange.response().send(200, "text/plain", steps.apply(call).toString().getBytes(UTF_8));
    }
  }

  String ask(Function<Call, Object> next) throws Exception {
    steps = next;
    return new String(server.send(server.request("/")).body(), UTF_8);
  }

  Permits heavy() {
    return admission.heavy(server.loops().next());
  }

  static Query admit(Call call) {
    return call.queries().admit(ASK, ASK.dataset());
  }

  /** A stalled machine may make a request too old to refuse. */
  String askYoung(Function<Call, Object> next) throws Exception {
    String answer;
    do {
      answer =
          ask(call -> call.ageNanos() > Thresholds.REFUSABLE_NANOS / 4 ? "old" : next.apply(call));
    } while (answer.equals("old"));
    return answer;
  }
}
