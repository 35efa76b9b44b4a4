package dev.hindsight.node.sharding;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Background;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.ClusterNodes;
import dev.hindsight.node.NodeControl;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a planner's {@link Sharder} while no planner before it does, and serves {@link
 * Service#SHARDING} with its status.
 */
public final class ShardingLoop implements Network.Handler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardingLoop.class);

  private static final long ANSWER_MILLIS = 2_000;

  private final ClusterConfig config;
  private final Network network;
  private final LedgerClient ledger;
  private final ClusterNodes nodes;
  private final LongSupplier epoch;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Background.threads("sharding"));
  private volatile @Nullable Sharder sharder;

  /**
   * Whether its last round failed. The next planner then tries too, since this one may be cut off.
   */
  private volatile boolean failing;

  private record Connected(LedgerClient client, Network network, ClusterNodes nodes)
      implements Sharder.Ledger {
    @Override
    public Catalog snapshot() {
      return Fiber.await(client.snapshot());
    }

    @Override
    public void amend(Change change) {
      Fiber.await(client.amendAtOnce(change));
    }

    @Override
    public void audit(String words) {
      NodeControl.audit(network, nodes.latest().gateways(), "(automatic sharding)", words, "OK");
    }
  }

  /**
   * Starts its rounds.
   *
   * @param epoch of the last layout that the node has heard of
   */
  public ShardingLoop(
      ClusterConfig config,
      Network network,
      LedgerClient ledger,
      ClusterNodes nodes,
      LongSupplier epoch) {
    this.nodes = nodes;
    this.config = config;
    this.network = network;
    this.ledger = ledger;
    this.epoch = epoch;
    nextRoundIn(Sharder.IDLE_PAUSE);
  }

  /** The status of the first of some planners that is in charge, if any is. It blocks. */
  public static Optional<List<String>> status(Network network, List<String> planners) {
    List<CompletableFuture<byte[]>> calls =
        planners.stream()
            .map(
                planner ->
                    network
                        .call(planner, Service.SHARDING, new byte[0], ANSWER_MILLIS)
                        .exceptionally(_ -> new byte[0]))
            .toList();
    return calls.stream()
        .map(Fiber::await)
        .filter(reply -> reply.length > 0)
        .findFirst()
        .map(reply -> new Decoder(reply).list(Decoder::string));
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Sharder running = sharder;
    return CompletableFuture.completedFuture(
        running == null || failing
            ? new byte[0]
            : new Encoder().list(running.status(), Encoder::string).toBytes());
  }

  private synchronized void nextRoundIn(Duration pause) {
    if (!thread.isShutdown()) {
      thread.schedule(() -> nextRoundIn(tryRound()), pause.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private Duration tryRound() {
    try {
      Duration pause = round();
      failing = false;
      return pause;
    } catch (HindsightException failure) {
      if (!failing) {
        LOG.info("The shards stay as they are for now: {}", failure.getMessage());
      }
    } catch (RuntimeException failure) {
      LOG.error("Sharding skipped a round", failure);
    }
    failing = true;
    return Sharder.IDLE_PAUSE;
  }

  private Duration round() {
    List<String> planners = config.namesWith(Role.PLANNER);
    if (status(network, planners.subList(0, planners.indexOf(network.self()))).isPresent()) {
      sharder = null;
      return Sharder.IDLE_PAUSE;
    }
    // An idle sharder asks the ledger nothing, and would stay in charge while it is cut off.
    Fiber.await(ledger.layout(-1, 0));
    Sharder running = sharder;
    if (running == null) {
      running =
          new Sharder(
              new Connected(ledger, network, nodes),
              this::survey,
              PlacementRules.of(config),
              config.firstLayout().epoch(),
              ScaledTime::nanos);
      sharder = running;
    }
    return running.round(epoch.getAsLong());
  }

  private Map<String, DiskReport> survey(Layout layout) {
    return DiskReport.ask(network, nodes.asOf(layout).zonesOfReplicaNodes().keySet());
  }

  /** Whether no planner before this one is, and its own last round worked. */
  public boolean isInCharge() {
    return sharder != null && !failing;
  }

  @Override
  public synchronized void close() {
    thread.shutdownNow();
  }
}
