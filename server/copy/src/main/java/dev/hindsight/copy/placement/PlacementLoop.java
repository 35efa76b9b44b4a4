package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.TermSizes;
import dev.hindsight.core.Background;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A planner's part in placement: it asks the gateways, lets the placer decide, and publishes. */
public final class PlacementLoop implements AutoCloseable {
  public static final Duration USUAL_ROUND = Duration.ofSeconds(8);

  private static final Logger LOG = LoggerFactory.getLogger(PlacementLoop.class);

  private final Network network;
  private final LedgerClient ledger;
  private final int rank;
  private final Supplier<Map<String, String>> gatewayZones;
  private final Map<String, String> zones = new HashMap<>();
  private final Placer placer;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Background.threads("placement"));

  /** By store, how many triples it had when its terms were sampled. */
  private final Map<Integer, Long> sampledTriples = new HashMap<>();

  /** Whether the catalog is known to hold no groups. */
  private boolean withdrawn;

  /** Whether too few gateways reported in the last round. */
  private boolean outvoted;

  /** Whether the last round has failed, as when this planner is cut off from the ledger. */
  private boolean failing;

  /**
   * Starts its rounds.
   *
   * @param planners the names of all planners, this one too
   * @param gatewayZones gives the gateways that there are, each with its zone or the empty string.
   *     It may wait
   */
  public PlacementLoop(
      Network network,
      LedgerClient ledger,
      List<String> planners,
      Supplier<Map<String, String>> gatewayZones,
      Duration round) {
    this.network = network;
    this.ledger = ledger;
    this.gatewayZones = gatewayZones;
    rank = planners.indexOf(network.self()) + 1;
    placer = new Placer(zones);
    thread.scheduleWithFixedDelay(
        this::tryRound, round.toMillis(), round.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void tryRound() {
    try {
      if (failing) {
        // Asking the gateways for their traffic would keep another planner from taking over.
        Fiber.await(ledger.snapshot());
      }
      round();
      failing = false;
    } catch (HindsightException failure) {
      failing = true;
      LOG.info("The serving copies stay as they are: {}", failure.getMessage());
    } catch (RuntimeException failure) {
      LOG.error("Placement skipped a round", failure);
    }
  }

  private void round() {
    Map<String, String> now = gatewayZones.get();
    zones.putAll(now);
    List<String> gateways = List.copyOf(now.keySet());
    // A gateway that gives up its traffic leaves the choice to this planner, which could make none.
    if (outvoted && areTooFew(Reporter.survey(network, gateways), gateways)) {
      return;
    }
    NeedCounts traffic = new NeedCounts();
    Map<String, CopyReport> reports =
        Reporter.ask(
            network,
            gateways,
            rank,
            in -> {
              CopyReport report = CopyReport.decode(in);
              traffic.addAll(NeedCounts.decode(in));
              return report;
            });
    outvoted = areTooFew(reports, gateways);
    if (outvoted) {
      return;
    }
    placer.hear(gateways, reports, traffic);
    if (withdrawn && placer.isIdle()) {
      return;
    }
    Catalog catalog = Fiber.await(ledger.snapshot());
    Groups present = GroupSettings.read(catalog.settings());
    if (placer.isCramped()) {
      sample(catalog);
    }
    Groups next = placer.decide(catalog, present);
    if (!next.equals(present)) {
      // A search can take so long that another planner has taken over.
      if (!present.equals(GroupSettings.read(Fiber.await(ledger.snapshot()).settings()))) {
        return;
      }
      for (Change change : GroupSettings.write(next, catalog.settings(), catalog.version())) {
        Fiber.await(ledger.amend(change));
      }
      if (!next.reason().equals(present.reason())) {
        LOG.info("Serving copies are now in {} groups: {}", next.wanted().size(), next.reason());
      }
    }
    withdrawn = next.all().isEmpty();
  }

  private static boolean areTooFew(Map<String, CopyReport> reports, List<String> gateways) {
    return 2 * reports.size() < gateways.size() || reports.isEmpty();
  }

  /** Asks about the terms of the stores that have changed much. A silent one is asked again. */
  private void sample(Catalog catalog) {
    Map<Integer, CompletableFuture<Map<Term, TermSizes>>> answers = new HashMap<>();
    for (Store store : catalog.layout().stores()) {
      long before = sampledTriples.getOrDefault(store.id(), 0L);
      if (Math.abs(triples(catalog, store.id()) - before) > before / 4
          && !catalog.layout().shardsOf(store.id()).isEmpty()) {
        answers.put(store.id(), TermSizes.ask(network, catalog, store.id()));
      }
    }
    answers.forEach(
        (store, answer) -> {
          Map<Term, TermSizes> sizes = Fiber.await(answer.exceptionally(_ -> Map.of()));
          if (!sizes.isEmpty()) {
            placer.sampled(store, sizes);
            sampledTriples.put(store, triples(catalog, store));
          }
        });
  }

  private static long triples(Catalog catalog, int store) {
    return catalog.summary().predicates().stream()
        .mapToLong(predicate -> catalog.counts(store, predicate).triples())
        .sum();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
