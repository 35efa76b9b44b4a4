package dev.hindsight.copy.parts;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.core.Background;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A planner's part in placing tables: it asks the replica nodes, lets the placer decide, and
 * publishes.
 */
public final class PartPlacementLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PartPlacementLoop.class);
  private static final Duration ROUND = Duration.ofSeconds(2);
  private static final long ANSWER_MILLIS = 2_000;

  private final Network network;
  private final LedgerClient ledger;
  private final BooleanSupplier isInCharge;
  private final Function<Layout, Map<String, String>> replicaNodes;
  private final Supplier<PartPlacer> newPlacer;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Background.threads("table-placement"));

  // The thread's own.
  private final Map<String, String> zones = new HashMap<>();
  private @Nullable PartPlacer placer;

  /** The latest that it has decided on. Null while the placements are not known. */
  private @Nullable Catalog known;

  /**
   * Starts its rounds.
   *
   * @param isInCharge true of one planner at a time, for the most part
   * @param replicaNodes gives those that there are, each with its zone or the empty string
   */
  public PartPlacementLoop(
      Network network,
      LedgerClient ledger,
      BooleanSupplier isInCharge,
      Function<Layout, Map<String, String>> replicaNodes,
      Confinement confinement) {
    this.network = network;
    this.ledger = ledger;
    this.isInCharge = isInCharge;
    this.replicaNodes = replicaNodes;
    newPlacer = () -> new PartPlacer(confinement, zones);
    nextRound();
  }

  private synchronized void nextRound() {
    if (!thread.isShutdown()) {
      thread.schedule(this::tryRound, ScaledTime.realNanos(ROUND), TimeUnit.NANOSECONDS);
    }
  }

  private void tryRound() {
    try {
      if (network.level() >= Release.THIRD_LEVEL && isInCharge.getAsBoolean()) {
        placer = placer == null ? newPlacer.get() : placer;
        round(placer);
      } else {
        placer = null;
        known = null;
      }
    } catch (HindsightException failure) {
      LOG.debug("The stores' tables stay as they are: {}", failure.getMessage());
    } catch (RuntimeException failure) {
      LOG.error("The placement of tables skipped a round", failure);
    } finally {
      nextRound();
    }
  }

  private void round(PartPlacer deciding) {
    Layout layout = Fiber.await(ledger.layout(-1, 0));
    Map<String, String> present = replicaNodes.apply(layout);
    zones.putAll(present);
    Set<String> nodes = present.keySet();
    Map<String, TableReport> reports = survey(nodes);
    // A planner that is cut off from most nodes knows too little.
    if (2 * reports.size() <= nodes.size()) {
      return;
    }
    boolean isCalledFor =
        deciding.hear(
            reports,
            reports.keySet().stream().allMatch(network::sharesMachine),
            layout,
            ScaledTime.nanos());
    if (!isCalledFor
        && known != null
        && !PartPlacement.anyIn(known)
        && reports.values().stream().allMatch(report -> report.parts().isEmpty())) {
      return;
    }
    Catalog catalog = Fiber.await(ledger.snapshot());
    known = null;
    List<CompletableFuture<Long>> changes = new ArrayList<>();
    deciding
        .decide(catalog)
        .forEach((store, next) -> publish(catalog, store, next).ifPresent(changes::add));
    changes.forEach(Fiber::await);
    known = changes.isEmpty() ? catalog : Fiber.await(ledger.snapshot());
    wake(known, reports);
  }

  private Optional<CompletableFuture<Long>> publish(
      Catalog catalog, int store, List<PartPlacement> next) {
    Change.Setting setting = PartPlacement.setting(store, next);
    if (setting.value().equals(catalog.settings().getOrDefault(setting.key(), ""))) {
      return Optional.empty();
    }
    LOG.info(
        "The tables of store {} are now {}",
        catalog.layout().store(store).name(),
        next.stream().map(each -> each.describe(catalog.layout())).toList());
    return Optional.of(
        ledger.amendAtOnce(
            setting.onlyIf(List.of(ReadSet.Setting.in(catalog, setting.key())), catalog)));
  }

  /** Has those nodes look at the catalog whose parts are not the ones that it gives them. */
  private void wake(Catalog catalog, Map<String, TableReport> reports) {
    List<PartPlacement> placements = PartPlacement.allIn(catalog);
    reports.forEach(
        (node, report) -> {
          Set<StorePart> given =
              placements.stream()
                  .filter(placed -> placed.holders().contains(node))
                  .map(PartPlacement::part)
                  .collect(Collectors.toSet());
          if (!given.equals(
              report.parts().stream().map(TableReport.Held::part).collect(Collectors.toSet()))) {
            network.tell(node, Service.TABLES, TableRequest.WAKE.begin().toBytes());
          }
        });
  }

  private Map<String, TableReport> survey(Set<String> nodes) {
    Map<String, CompletableFuture<byte[]>> calls = new TreeMap<>();
    byte[] request = TableRequest.REPORT.begin().toBytes();
    nodes.forEach(
        node -> calls.put(node, network.call(node, Service.TABLES, request, ANSWER_MILLIS)));

    Map<String, TableReport> reports = new TreeMap<>();
    calls.forEach(
        (node, call) -> {
          byte[] reply = Fiber.await(call.exceptionally(_ -> new byte[0]));
          if (reply.length > 0) {
            TableReport report = TableReport.decode(new Decoder(reply));
            reports.put(node, report);
          }
        });
    return reports;
  }

  @Override
  public synchronized void close() {
    thread.shutdownNow();
  }
}
