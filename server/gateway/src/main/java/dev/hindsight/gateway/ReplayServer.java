package dev.hindsight.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.placement.Demands;
import dev.hindsight.copy.placement.Membership;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.access.Policies;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.call.RunningCalls;
import dev.hindsight.gateway.call.ServedCounts;
import dev.hindsight.gateway.forward.Forwarder;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.gateway.http.HttpsFiles;
import dev.hindsight.gateway.routes.Router;
import dev.hindsight.gateway.warmup.QuerySampler;
import dev.hindsight.gateway.warmup.ReplayTarget;
import dev.hindsight.learning.Learner;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.cache.ResultCache;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.views.ViewSettings;
import dev.hindsight.views.Views;
import dev.hindsight.wire.NettyNetwork;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A passing second set of the parts of a gateway that count, keep or learn anything. */
final class ReplayServer implements ReplayTarget {
  private static final int CLOSING_PAUSES = 100;
  private static final long CLOSING_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final String secret = GatewaySettings.newToken();
  private final RunningCalls running = new RunningCalls();
  private final LedgerClient ledger;
  private final Learner learner;
  private final QueryRunner runner;
  private final CacheFeed feed;
  private final @Nullable SslContext clientTls;
  private final HttpServer server;

  ReplayServer(
      GatewaySettings settings,
      NettyNetwork network,
      Backend real,
      boolean sparesStores,
      Policies policies,
      Router realRouter,
      HttpsFiles.@Nullable Loaded certificate) {
    ledger = real.ledger();
    Path unwritten = settings.scratch().resolve("replay");
    QueryEngine engine =
        new QueryEngine(network, Endpoints.NONE, QueryEngine.Limits.DEFAULT, settings.scratch());
    learner = Learner.startAlone(engine, network, network.loops(), ledger::snapshot);
    Demands demands = new Demands();
    QueryRunner any = new OutageGate(learner);
    runner =
        new WithinCopiedStores(
            sparesStores ? new OnlyIfCovered(any, demands) : any, settings.copies());
    ResultCache results = new ResultCache(runner, settings.copies()::uncopiedStores);
    results.reportHitsTo(learner::countCached);
    Views views = new Views(results, engine, learner::predictedMicros, ViewSettings.DEFAULT);
    views.reportAnswersTo(learner::countCached);
    Admission admission =
        new Admission(network.loops(), _ -> CompletableFuture.completedFuture(false));
    feed = new CacheFeed(engine.keyFilters(), results, views, admission.writes());
    Backend backend =
        new Backend(
            ledger,
            real.past(),
            real.handover(),
            views,
            real.reasoner(),
            new UncountedCopy(real.copy()),
            new ServedCounts(),
            views::predictedMicros,
            real.writer(),
            new Callers(ledger, null, policies, unwritten),
            admission,
            running,
            real.fetcher(),
            real.workers(),
            real.parsers(),
            real.scratch(),
            real.network());
    Supplier<List<String>> alone = () -> List.of(network.self());
    Membership noGroup = new Membership(network.self(), alone, CopySettings.NONE, demands);
    Router router =
        realRouter.forQueriesAlone(
            backend,
            learner,
            new Forwarder(network, alone, backend, noGroup, demands, views),
            new QuerySampler(unwritten, _ -> Query.ALL_STORES));
    try {
      clientTls = certificate == null ? null : certificate.clientContext();
      server =
          new HttpServer(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              network.loops(),
              certificate == null ? null : certificate.context(),
              exchange -> router.accept(checked(exchange)));
    } catch (RuntimeException failure) {
      learner.close();
      throw failure;
    }
    ledger.listen(feed);
  }

  /** A sampled query may come from a time before such a store was added. */
  private record WithinCopiedStores(QueryRunner next, CopySettings settings)
      implements QueryRunner {
    @Override
    public void run(Query query, ResultSink sink) {
      long uncopied = settings.uncopiedStores(query.catalog());
      next.run(uncopied == 0 ? query : query.within(~uncopied), sink);
    }
  }

  /** Other programs on the machine can reach its port, and it asks for no token. */
  private Exchange checked(Exchange exchange) {
    String given = exchange.header(SECRET);
    if (given == null || !MessageDigest.isEqual(given.getBytes(UTF_8), secret.getBytes(UTF_8))) {
      throw new HindsightException(ErrorCode.FORBIDDEN, "this port is for a gateway's warm-up");
    }
    return exchange;
  }

  @Override
  public InetSocketAddress address() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port());
  }

  @Override
  public String secret() {
    return secret;
  }

  @Override
  public @Nullable SslContext clientTls() {
    return clientTls;
  }

  @Override
  public QueryRunner runner() {
    return runner;
  }

  @Override
  public void dropShapes() {
    learner.dropShapes();
  }

  @Override
  public void close() {
    server.close();
    // A replay that is still being parsed would find the learner closed, and log an error.
    for (int pauses = 0; pauses < CLOSING_PAUSES && running.size() > 0; pauses++) {
      LockSupport.parkNanos(CLOSING_PAUSE_NANOS);
    }
    ledger.stopListening(feed);
    learner.close();
  }
}
