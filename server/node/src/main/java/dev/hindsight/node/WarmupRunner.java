package dev.hindsight.node;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.Gateway;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.rehearsal.RehearsalClients;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a gateway's code compiled before clients need it, by a rehearsal on a {@link RehearsalNode}.
 *
 * <p>A gateway that starts in a cluster with data is not ready until it has rehearsed and has its
 * serving copy. One in a new cluster is ready at once, and rehearses in a lull: once the data has
 * come, or before that if the cluster has many machines. Real traffic ends a rehearsal, since it
 * teaches the compiler more.
 */
final class WarmupRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmupRunner.class);

  /** A cluster with less is a trial or a test, where a quick start matters more. */
  private static final long LEAST_TRIPLES = 1_000_000;

  /** A cluster of so many machines is no trial, even while it is empty. */
  private static final int MANY_MACHINES = 10;

  private static final int MOST_REHEARSALS = 3;

  /** After so many, rehearsed or real, little is left to compile. */
  private static final long WARM_REQUESTS = 40_000;

  /** In one tick. Fewer are a person or a monitor, for whom a cold gateway is not yet needed. */
  private static final long TRAFFIC_REQUESTS = 10;

  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration LULL = Duration.ofSeconds(3);
  private static final Duration LONGEST_REHEARSAL = Duration.ofSeconds(60);
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(90);

  private final Gateway gateway;
  private final LedgerClient ledger;
  private final Path folder;
  private final boolean ownMachine;
  private final boolean large;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile boolean holding;
  private volatile boolean closed;
  private long requests;
  private boolean rehearsed;

  private WarmupRunner(
      Gateway gateway, LedgerClient ledger, Path folder, boolean ownMachine, int nodes) {
    large = ownMachine && nodes >= MANY_MACHINES;
    this.ownMachine = ownMachine;
    holding = ownMachine;
    this.gateway = gateway;
    this.ledger = ledger;
    this.folder = folder;
  }

  /**
   * @param folder for the stage alone
   * @param ownMachine false where somebody is waiting at a terminal, so that it only uses a lull
   */
  static WarmupRunner start(
      Gateway gateway, LedgerClient ledger, Path folder, boolean ownMachine, int nodes) {
    WarmupRunner warmupRunner = new WarmupRunner(gateway, ledger, folder, ownMachine, nodes);
    gateway.unreadyWhile(warmupRunner::holdsBack);
    Thread.ofPlatform().daemon().name("warming").start(warmupRunner::run);
    return warmupRunner;
  }

  /** Whether the gateway should not be sent traffic yet. */
  boolean holdsBack() {
    return isCold() || gateway.isRepairing();
  }

  /** What keeps it from that. */
  Stream<String> waits() {
    return gateway.isRepairing()
        ? Stream.of(
            Node.GATEWAY_WAIT + "searching stores for graphs after an upgrade; its log says more")
        : isCold() ? Stream.of(Node.GATEWAY_WAIT + "warming up") : Stream.empty();
  }

  private boolean isCold() {
    return holding && hasData();
  }

  private void run() {
    try {
      // A process that was killed in a rehearsal has left its stage behind.
      Folders.delete(folder);
      while (ledger.latest() == null && !closed) {
        Fiber.sleepNanos(TICK.toNanos() / 10);
      }
      if (isCold()) {
        warmBeforeTraffic();
      } else {
        holding = false;
        warmInALull();
      }
      holding = false;
      if (ownMachine
          && (rehearsed || await(() -> requests >= WARM_REQUESTS, this::isOpenAfterTick))) {
        Compilers.giveWay();
      }
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Some requests will be slower: warming up failed: {}", failure.toString());
    } finally {
      holding = false;
      ended.complete(true);
    }
  }

  private void warmBeforeTraffic() throws IOException {
    BooleanSupplier inTime = within(LONGEST_HOLD);
    BooleanSupplier goesOn =
        () -> {
          gateway.prepareCopy();
          holding = holding && tick() < TRAFFIC_REQUESTS && inTime.getAsBoolean();
          return holding && !closed;
        };
    rehearse(goesOn);
    await(() -> !gateway.isBuildingCopy(), goesOn);
  }

  private void warmInALull() throws IOException {
    BooleanSupplier tooSoon = within(LULL);
    long version = -1;
    int rehearsals = 0;
    while (!closed && requests < WARM_REQUESTS && !rehearsed && rehearsals < MOST_REHEARSALS) {
      Catalog catalog = ledger.latest();
      if (tick() > 0 || gateway.isWorking() || catalog == null || catalog.version() != version) {
        version = catalog == null ? -1 : catalog.version();
        tooSoon = within(LULL);
      } else if (!tooSoon.getAsBoolean()) {
        if (large || hasData()) {
          rehearse(() -> tick() == 0 && !closed);
          rehearsals++;
          tooSoon = within(LULL);
        } else {
          tooSoon = () -> true;
        }
      }
    }
  }

  private void rehearse(BooleanSupplier wanted) throws IOException {
    LOG.info("A rehearsal on made-up data begins; it logs as the node 'rehearsal'");
    BooleanSupplier inTime = within(LONGEST_REHEARSAL);
    BooleanSupplier goesOn = () -> wanted.getAsBoolean() && inTime.getAsBoolean();
    long answered = 0;
    if (goesOn.getAsBoolean()) {
      try (RehearsalNode stage = new RehearsalNode(folder)) {
        stage.start();
        if (await(stage::isReady, goesOn)) {
          try (RehearsalClients audience = stage.audience()) {
            CompletableFuture<?> performance = audience.perform(WARM_REQUESTS);
            if (await(performance::isDone, goesOn)) {
              Fiber.await(performance);
            }
            answered = audience.answered();
            rehearsed = performance.isDone() || !inTime.getAsBoolean();
          }
        }
      }
    }
    LOG.info("The rehearsal has ended, after {} requests", answered);
  }

  private static boolean await(BooleanSupplier condition, BooleanSupplier goesOn) {
    while (goesOn.getAsBoolean()) {
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /** Waits a moment, and says how many real requests have come since the last call. */
  private long tick() {
    Fiber.sleepNanos(TICK.toNanos());
    long before = requests;
    requests = gateway.requests();
    return requests - before;
  }

  private boolean isOpenAfterTick() {
    tick();
    return !closed;
  }

  private static BooleanSupplier within(Duration time) {
    long endNanos = Time.nanos() + time.toNanos();
    return () -> Time.nanos() - endNanos < 0;
  }

  private boolean hasData() {
    Catalog catalog = ledger.latest();
    return catalog != null
        && catalog.summary().predicates().stream()
                .flatMapToLong(
                    predicate ->
                        catalog.layout().stores().stream()
                            .mapToLong(store -> catalog.counts(store.id(), predicate).triples()))
                .sum()
            >= LEAST_TRIPLES;
  }

  @Override
  public void close() {
    closed = true;
    Fiber.await(ended);
  }
}
