package dev.hindsight.gateway;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.ServingCopies;
import dev.hindsight.copy.placement.Demands;
import dev.hindsight.copy.placement.Membership;
import dev.hindsight.copy.placement.Reporter;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.gateway.access.AccessChangeFeed;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.access.Policies;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.audit.AuditLog;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.HandoverLease;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.call.PastCatalogs;
import dev.hindsight.gateway.call.RunningCalls;
import dev.hindsight.gateway.call.ServedCounts;
import dev.hindsight.gateway.call.SnapshotKeeper;
import dev.hindsight.gateway.call.StartupRepair;
import dev.hindsight.gateway.changes.ChangeStream;
import dev.hindsight.gateway.forward.Forwarder;
import dev.hindsight.gateway.forward.HolderService;
import dev.hindsight.gateway.history.QueryHistory;
import dev.hindsight.gateway.http.CertificateWatch;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.gateway.http.PassiveBalancers;
import dev.hindsight.gateway.named.NamedQuery;
import dev.hindsight.gateway.outbound.AllowedAddresses;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.gateway.outbound.RemoteEndpoints;
import dev.hindsight.gateway.reasoning.Reasoner;
import dev.hindsight.gateway.routes.ClusterShapes;
import dev.hindsight.gateway.routes.CopyRoutes;
import dev.hindsight.gateway.routes.HistoryRoutes;
import dev.hindsight.gateway.routes.Metrics;
import dev.hindsight.gateway.routes.NodeDirectory;
import dev.hindsight.gateway.routes.Probes;
import dev.hindsight.gateway.routes.Readiness;
import dev.hindsight.gateway.routes.ReplicaCensus;
import dev.hindsight.gateway.routes.Router;
import dev.hindsight.gateway.routes.RunningRoutes;
import dev.hindsight.gateway.routes.SourceRoutes;
import dev.hindsight.gateway.sources.AgeGate;
import dev.hindsight.gateway.sources.Refresher;
import dev.hindsight.gateway.sources.Source;
import dev.hindsight.gateway.sources.StatusBoard;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.gateway.warmup.QuerySampler;
import dev.hindsight.gateway.warmup.SampleExchange;
import dev.hindsight.gateway.warmup.ViewFiller;
import dev.hindsight.gateway.warmup.Warmup;
import dev.hindsight.gateway.warmup.WarmupSettings;
import dev.hindsight.learning.Learner;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.cache.ResultCache;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.views.ViewSettings;
import dev.hindsight.views.Views;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Recounts;
import dev.hindsight.writer.Writer;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A running gateway. */
public final class Gateway implements AutoCloseable {
  /** Jena's parser recurses once for each triple. Only the pages that it touches are resident. */
  private static final long PARSER_STACK_BYTES = 512L << 20;

  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(60);
  private static final long CERTIFICATE_CHECK_SECONDS = 1;
  private static final long KEY_CHECK_SECONDS = 2;
  private static final long SAMPLE_CHECK_SECONDS = 1;
  private static final String SAMPLE_FILE = "queries";

  private final ScheduledThreadPoolExecutor chores =
      new ScheduledThreadPoolExecutor(
          3, Thread.ofPlatform().name("gateway-chores").daemon().factory());
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("gateway-worker-", 0).daemon().factory());
  private final ExecutorService parsers =
      Executors.newFixedThreadPool(
          Thresholds.PARSERS,
          Thread.ofPlatform()
              .name("gateway-parser-", 0)
              .stackSize(PARSER_STACK_BYTES)
              .daemon()
              .factory());

  private final RunningCalls running = new RunningCalls();
  private final AtomicLong replayed = new AtomicLong();
  private final LedgerClient ledger;
  private final Admission admission;
  private final ServingCopies copies;
  private final Writer writer;
  private final Learner learner;
  private final AuditLog audit;
  private final QueryHistory history;
  private final Probes probes;
  private final QuerySampler sampler;
  private final Warmup.Host warmupHost;
  private final Router router;
  private final StartupRepair repair;
  private final Refresher refresher;
  private final @Nullable CertificateWatch certificate;
  private final HttpServer server;

  private Gateway(
      GatewaySettings settings,
      NettyNetwork network,
      LedgerClient ledger,
      List<String> planners,
      NodeDirectory nodeDirectory,
      StartupRepair.Starter repairs) {
    this.ledger = ledger;
    Supplier<List<String>> gateways = nodeDirectory::gatewayNames;
    InetSocketAddress address = checkedAddress(settings);
    certificate = settings.https() == null ? null : new CertificateWatch(settings.https());
    Policies policies = new Policies(ledger, settings.policy(), settings.rootTokenHash() == null);
    Fetcher fetcher = new Fetcher(new AllowedAddresses(policies::allowedAddresses));
    QueryEngine engine =
        new QueryEngine(
            network,
            new RemoteEndpoints(
                fetcher, workers, endpoint -> Source.credentialFor(ledger.latest(), endpoint)),
            QueryEngine.Limits.DEFAULT,
            settings.scratch(),
            () ->
                ledger
                    .snapshot()
                    .thenApply(now -> Optional.of(now.layout()))
                    .exceptionally(_ -> Optional.empty()));

    admission =
        new Admission(
            network.loops(),
            store -> {
              Catalog known = ledger.latest();
              return known == null
                  ? CompletableFuture.completedFuture(false)
                  : ReplicaCensus.isDown(network, known.layout(), store);
            });
    Readiness readiness = new Readiness(network, ledger, nodeDirectory);
    Demands demands = new Demands();
    Membership membership = new Membership(network.self(), gateways, settings.copies(), demands);
    copies =
        ServingCopies.start(
            network,
            ledger,
            gateways,
            settings.copies(),
            membership,
            settings.scratch().resolve("copies"));
    writer = new Writer(network, ledger, copies.holders(), settings.scratch());
    ServedCounts served = new ServedCounts();
    learner = Learner.start(engine, network, network.loops(), ledger::snapshot, planners, gateways);
    // A kept result has passed the gate, and ends when any store goes out of service.
    ResultCache results =
        new ResultCache(new OutageGate(learner), settings.copies()::uncopiedStores);
    results.reportHitsTo(learner::countCached);
    Views views = new Views(results, engine, learner::predictedMicros, ViewSettings.DEFAULT);
    views.reportAnswersTo(learner::countCached);
    ledger.listen(new CacheFeed(engine.keyFilters(), results, views, admission.writes()));
    Callers callers =
        new Callers(
            ledger,
            settings.rootTokenHash(),
            policies,
            requireNonNull(settings.auditFile().getParent()));
    AccessChangeFeed news =
        new AccessChangeFeed(
            network,
            gateways,
            ledger,
            callers.pendingRevocations(),
            catalog -> {
              running.stopWhereAccessEnded();
              callers.heard(catalog);
            },
            workers);
    PastCatalogs past = new PastCatalogs();
    ledger.listen(past);
    ledger.listen(
        new CatalogTurnover(
            Runtime.getRuntime().maxMemory() / 8,
            workers,
            () -> {
              learner.dropShapes();
              demands.dropShapes();
              views.dropShapes();
            }));
    StatusBoard sources =
        new StatusBoard(
            network, gateways, settings.auditFile().resolveSibling(network.self() + ".sources"));
    AgeGate ages = new AgeGate(views, sources);
    Reasoner reasoner = new Reasoner(ages, ages::check, results, settings.copies()::uncopiedStores);
    Backend backend =
        new Backend(
            ledger,
            past,
            new HandoverLease(ledger),
            ages,
            reasoner,
            copies,
            served,
            views::predictedMicros,
            writer,
            callers,
            admission,
            running,
            fetcher,
            workers,
            parsers,
            settings.scratch(),
            network);
    audit = new AuditLog(settings.auditFile());
    history =
        new QueryHistory(
            settings.auditFile().resolveSibling(network.self() + ".query-history"), ledger);
    refresher = new Refresher(backend, sources, audit, settings.copies()::uncopiedStores);
    network.serve(Service.SOURCES, refresher);
    probes = new Probes(backend, readiness, nodeDirectory, network.self());
    Reporter reporter = new Reporter(ledger, copies, settings.copies(), demands, served::all);
    network.serve(
        Service.PLACEMENT,
        request -> CompletableFuture.supplyAsync(() -> reporter.answer(request), workers));
    network.serve(Service.FORWARD, new HolderService(backend, learner, demands, views));
    Forwarder forwarder = new Forwarder(network, gateways, backend, membership, demands, views);

    WaitingReads waits = new WaitingReads(network.loops(), ledger, results);
    Metrics metrics =
        new Metrics(
            admission,
            readiness,
            probes,
            () -> {
              Map<String, Number> all = new TreeMap<>(learner.metrics());
              all.putAll(engine.metrics());
              all.putAll(served.metrics());
              all.putAll(admission.clients().metrics());
              all.putAll(forwarder.metrics());
              all.put("hindsight_ledger_direct_rounds_total", ledger.rounds().direct());
              all.put("hindsight_ledger_relayed_rounds_total", ledger.rounds().relayed());
              all.put("hindsight_ledger_reused_snapshots_total", ledger.rounds().reused());
              all.put("hindsight_copy_groups", membership.groupCount());
              all.put("hindsight_copy_limit_bytes", settings.copies().limitBytes());
              all.put("hindsight_copy_bytes", copies.status().bytes());
              all.put("hindsight_copy_builds_total", copies.status().builds());
              all.put("hindsight_copy_shared_tasks_total", copies.sharedTasks());
              all.put("hindsight_warmup_replays_total", replayed.get());
              all.put("hindsight_copy_lagging_stores", Long.bitCount(copies.status().lagging()));
              all.putAll(copies.textIndexes().metrics());
              all.putAll(results.metrics());
              all.putAll(views.metrics());
              all.putAll(waits.metrics());
              all.putAll(reasoner.metrics());
              all.putAll(sources.metrics(ledger.latest()));
              all.put("hindsight_key_filter_bytes", engine.keyFilters().bytesHeld());
              all.put("hindsight_audit_lost_lines_total", audit.lost());
              all.put("hindsight_audit_overdue_lines", audit.overdue());
              all.put("hindsight_sign_on_fetch_failures_total", callers.failedSignOnFetches());
              return all;
            });
    int place = Math.max(0, gateways.get().indexOf(network.self()));
    repair = repairs.start(backend, network.loops().next(), chores, place);
    probes.unreadyWhile(repair::holdsBack);
    probes.unreadyWhile(callers::isNotingRoot);
    sampler =
        new QuerySampler(
            settings.scratch().resolve(SAMPLE_FILE), settings.copies()::uncopiedStores);
    router =
        new Router(
            backend,
            learner,
            new ClusterShapes(learner, network, network.loops(), gateways),
            forwarder,
            new CopyRoutes(
                network, gateways, settings.copies(), copies, membership, demands, views),
            new RunningRoutes(network, gateways, running, admission.clients(), views),
            new ChangeStream(network, ledger),
            new SourceRoutes(refresher, sources, network.self()),
            policies,
            readiness,
            probes,
            metrics,
            audit,
            repair,
            news,
            waits,
            new HistoryRoutes(network, gateways, history, workers),
            sampler,
            settings.graphBase());
    warmupHost =
        new Warmup.Host(
            ledger,
            copies,
            new SampleExchange(network, ledger, gateways, sampler, workers),
            new ViewFiller(views, ledger, copies),
            (int) StreamSupport.stream(network.loops().spliterator(), false).count(),
            router::dataRequests,
            () -> running.size() > 0,
            () ->
                new ReplayServer(
                    settings,
                    network,
                    backend,
                    copies.isOneOfMany(),
                    policies,
                    router,
                    certificate == null ? null : certificate.loaded()));
    try {
      server =
          new HttpServer(
              address, network.loops(), certificate == null ? null : certificate.context(), router);

    } catch (HindsightException cannotListen) {
      stopParts();
      throw cannotListen;
    }
    refresher.start();
    workers.execute(NamedQuery::warmUp);
    chores.scheduleWithFixedDelay(news::ask, 0, AccessChangeFeed.ASK_SECONDS, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(
        callers::keepSignOnKeysFresh, KEY_CHECK_SECONDS, KEY_CHECK_SECONDS, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(
        () -> SnapshotKeeper.remind(network, running),
        ScaledTime.realNanos(SnapshotKeeper.ROUND),
        ScaledTime.realNanos(SnapshotKeeper.ROUND),
        TimeUnit.NANOSECONDS);
    chores.scheduleWithFixedDelay(
        () -> server.balancers().probe(ledger::snapshot),
        0,
        PassiveBalancers.PROBE_MILLIS,
        TimeUnit.MILLISECONDS);
    chores.scheduleWithFixedDelay(
        () -> Fiber.start(network.loops().next(), views::tick),
        Views.TICK_MILLIS,
        Views.TICK_MILLIS,
        TimeUnit.MILLISECONDS);
    chores.scheduleWithFixedDelay(
        history::save, QueryHistory.SAVE_SECONDS, QueryHistory.SAVE_SECONDS, TimeUnit.SECONDS);
    chores.scheduleWithFixedDelay(
        () -> Optional.ofNullable(ledger.latest()).ifPresent(sampler::tend),
        SAMPLE_CHECK_SECONDS,
        SAMPLE_CHECK_SECONDS,
        TimeUnit.SECONDS);
    Recounts recounts = writer.recounts(place);
    chores.scheduleWithFixedDelay(
        () -> Optional.ofNullable(ledger.latest()).ifPresent(recounts::round),
        Recounts.ROUND_SECONDS,
        Recounts.ROUND_SECONDS,
        TimeUnit.SECONDS);
    if (certificate != null) {
      chores.scheduleWithFixedDelay(
          () -> certificate.renewal().ifPresent(server::secureWith),
          CERTIFICATE_CHECK_SECONDS,
          CERTIFICATE_CHECK_SECONDS,
          TimeUnit.SECONDS);
    }
  }

  /**
   * Starts to serve HTTP on the network's event loops. The caller keeps the network and the ledger
   * client, and closes them afterwards.
   *
   * @param planners the names of the planner nodes
   */
  public static Gateway start(
      GatewaySettings settings,
      NettyNetwork network,
      LedgerClient ledger,
      List<String> planners,
      NodeDirectory nodeDirectory,
      StartupRepair.Starter repairs) {
    EngineWarmup.run(network);

    return new Gateway(settings, network, ledger, planners, nodeDirectory, repairs);
  }

  private static InetSocketAddress checkedAddress(GatewaySettings settings) {
    Address.Tcp address = new Address.Tcp(settings.host(), settings.port());
    if (settings.rootTokenHash() == null && !address.isLoopback()) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN,
          "a gateway without a token listens on loopback only, not on " + settings.host());
    }
    return address.resolve();
  }

  public int port() {
    return server.port();
  }

  /** How many requests run or wait in its lanes. */
  public int admitted() {
    return Stream.of(Admission.Kind.values())
        .mapToInt(kind -> admission.count(kind, false) + admission.count(kind, true))
        .sum();
  }

  /** Whether it is still looking for graphs that an earlier release left without a home. */
  public boolean isRepairing() {
    return repair.holdsBack();
  }

  /**
   * Starts to warm up, and fails readiness while that holds it back. It answers what it is sent all
   * the same. The caller closes the result before the gateway.
   */
  public Warmup warmUp(WarmupSettings settings) {
    copies.anticipate(
        settings.leastTriples(), () -> admission.count(Admission.Kind.LOAD, false) > 0);
    Warmup warmup = Warmup.start(warmupHost, settings, replayed);
    probes.unreadyWhile(warmup::holdsBack);
    server.balancers().turnAwayWhile(warmup::holdsBack);
    return warmup;
  }

  public AuditLog audit() {
    return audit;
  }

  /** When the certificate that clients see ends. */
  public Optional<Instant> certificateEnd() {
    return Optional.ofNullable(certificate).map(CertificateWatch::end);
  }

  /** Has balancers send no more, and lets running requests finish. It takes up to 75 seconds. */
  public void drain() {
    probes.giveNotice(router::dataRequests);
    server.drain(DRAIN_LIMIT);
  }

  @Override
  public void close() {
    server.close();
    Optional.ofNullable(ledger.latest()).ifPresent(sampler::close);
    stopParts();
  }

  private void stopParts() {
    refresher.close();
    learner.close();
    writer.close();
    copies.close();
    parsers.shutdown();
    workers.shutdown();
    chores.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    chores.shutdown();
    history.close();
    audit.close();
  }
}
