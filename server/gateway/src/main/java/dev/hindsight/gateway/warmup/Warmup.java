package dev.hindsight.gateway.warmup;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.ServingCopies;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.warmup.WarmupSchedule.Observation;
import dev.hindsight.gateway.warmup.WarmupSchedule.Step;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a {@link WarmupSchedule} on a thread of its own. */
public final class Warmup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Warmup.class);

  /** A smaller sample is filled up with queries that are made up. */
  private static final int LEAST_SAMPLED = 500;

  private static final int CLIENTS_PER_LOOP = 8;
  private static final int MOST_CLIENTS = 32;

  /** Shapes are planned anew after so many replays, or the optimizer would stay cold. */
  private static final int REPLAYS_PER_PLANNING = 8_000;

  /**
   * What it needs of its gateway.
   *
   * @param requests counts the real ones
   * @param working whether a real one is running
   * @param targets opens a server for replays
   */
  public record Host(
      LedgerClient ledger,
      ServingCopies copies,
      SampleExchange exchange,
      ViewFiller views,
      int loops,
      LongSupplier requests,
      BooleanSupplier working,
      Supplier<ReplayTarget> targets) {}

  private final Host host;
  private final WarmupSettings settings;
  private final CompletableFuture<Boolean> warm = new CompletableFuture<>();
  private final AtomicLong replayed;
  private volatile boolean holding = true;
  private volatile boolean closed;

  // The thread's own.
  private @Nullable ReplayTarget target;
  private @Nullable ReplayClients clients;
  private @Nullable List<SampledQuery> queries;
  private long plannedAt;
  private boolean viewsBegun;

  private Warmup(Host host, WarmupSettings settings, AtomicLong replayed) {
    this.replayed = replayed;
    this.host = host;
    this.settings = settings;
  }

  /** {@code replayed} counts the replays that succeed. */
  public static Warmup start(Host host, WarmupSettings settings, AtomicLong replayed) {
    Warmup warmup = new Warmup(host, settings, replayed);
    Thread.ofPlatform().daemon().name("warming").start(warmup::run);
    return warmup;
  }

  /** Whether the gateway should not be sent traffic yet. */
  public boolean holdsBack() {
    return holding && hasData(host.ledger.latest());
  }

  /** Runs a task once little is left to compile, if it comes to that. */
  public void whenWarm(Runnable task) {
    var _ =
        warm.thenAccept(
            finished -> {
              if (finished) {
                task.run();
              }
            });
  }

  private void run() {
    boolean finished = false;
    try {
      while (host.ledger.latest() == null && !closed) {
        Fiber.sleepNanos(WarmupSchedule.TICK.toNanos() / 10);
      }
      finished = !closed && follow(firstSchedule());
    } catch (RuntimeException failure) {
      LOG.warn("Some requests will be slower: warming up failed: {}", failure.toString());
    } finally {
      holding = false;
      pause();
      if (target != null) {
        target.close();
      }
      warm.complete(finished);
    }
  }

  private WarmupSchedule firstSchedule() {
    long uptimeNanos =
        TimeUnit.MILLISECONDS.toNanos(ManagementFactory.getRuntimeMXBean().getUptime());
    long bornNanos = Time.nanos() - uptimeNanos;
    Observation first = observe();
    long heldForQueries = 0;
    if (first.hasData()) {
      host.exchange.fetchIfLacking(catalog());
      long answered = host.exchange.sampler().answered();
      heldForQueries =
          settings.ownMachine()
              ? Long.MAX_VALUE
              : answered < QuerySampler.LEAST_QUERIES ? 0 : answered;
    }
    boolean withCluster = heldForQueries > 0 && settings.startsWithCluster().getAsBoolean();
    return new WarmupSchedule(bornNanos, withCluster, first, heldForQueries);
  }

  private boolean follow(WarmupSchedule schedule) {
    while (!closed) {
      fillViewsOnce();
      Step step = schedule.next(observe());
      if (holding && !schedule.holdsBack() && replayed() > 0) {
        LOG.info("The gateway is ready, after {} replayed queries", replayed());
      }
      holding = schedule.holdsBack();
      switch (step) {
        case WAIT -> pause();
        case AWAIT_COPY -> host.copies.prepare();
        case REPLAY -> {
          if (!replay()) {
            return false;
          }
        }
        case END -> {
          return true;
        }
      }
      Fiber.sleepNanos(WarmupSchedule.TICK.toNanos());
    }
    return false;
  }

  /** Views need the copy, and no lull: their fills give way to queries. */
  private void fillViewsOnce() {
    if (!viewsBegun && !host.copies.isAwaited()) {
      viewsBegun = true;
      host.views.start(host.exchange.sampler().queries(catalog()));
    }
  }

  private Observation observe() {
    Catalog catalog = catalog();
    return new Observation(
        Time.nanos(),
        host.requests.getAsLong(),
        host.working.getAsBoolean() || host.copies.isAmidLoads() || wouldBurdenStores(),
        catalog.version(),
        hasData(catalog),
        host.copies.isAwaited(),
        host.views.isFilling(),
        replayed());
  }

  /** After a first load, all gateways have their lull at the same time. */
  private boolean wouldBurdenStores() {
    return host.copies.isOneOfMany() && host.copies.status().bytes() == 0;
  }

  private Catalog catalog() {
    return requireNonNull(host.ledger.latest());
  }

  /** The replays that have succeeded so far. */
  public long replayed() {
    return replayed.get();
  }

  /** Says whether there is anything to replay. */
  private boolean replay() {
    ReplayTarget server = target != null ? target : host.targets.get();
    target = server;
    List<SampledQuery> all = queries != null ? queries : gather(server);
    queries = all;
    if (clients == null) {
      clients =
          new ReplayClients(
              server, all, Math.min(MOST_CLIENTS, CLIENTS_PER_LOOP * host.loops), replayed);
    }
    if (replayed() - plannedAt >= REPLAYS_PER_PLANNING) {
      plannedAt = replayed();
      server.dropShapes();
    }
    return !clients.hasEnded();
  }

  private List<SampledQuery> gather(ReplayTarget server) {
    host.exchange.fetchIfLacking(catalog());
    List<SampledQuery> sampled = host.exchange.sampler().queries(catalog());
    if (sampled.size() >= LEAST_SAMPLED) {
      LOG.info("Warming up on {} sampled queries", sampled.size());
      return sampled;
    }
    List<SampledQuery> all =
        QueryDraft.invent(
            new DataProbe(server.runner(), catalog(), host.copies).links(),
            QuerySample.MOST_QUERIES);
    LOG.info("Warming up on {} sampled queries and {} made-up ones", sampled.size(), all.size());
    all.addAll(0, sampled);
    return all;
  }

  /** A later replay reads the sample anew, since a store may have been dropped meanwhile. */
  private void pause() {
    if (clients != null) {
      clients.close();
      clients = null;
      queries = null;
    }
  }

  private boolean hasData(@Nullable Catalog catalog) {
    return catalog != null && host.copies.sizes().triples(catalog) >= settings.leastTriples();
  }

  @Override
  public void close() {
    closed = true;
    Fiber.await(warm);
  }
}
