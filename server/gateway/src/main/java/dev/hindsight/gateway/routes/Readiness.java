package dev.hindsight.gateway.routes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.write.Commits;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Roster;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out, by asking them, whether the ledger and the replicas can answer. */
public final class Readiness {

  /**
   * What one round of asking found.
   *
   * @param catalog null if the ledger did not answer
   */
  record Survey(@Nullable Catalog catalog, ReplicaCensus replicas) {
    static final Survey NO_LEDGER = new Survey(null, ReplicaCensus.NONE);

    /** The fewest serving voters that any of a store's shards has. */
    int servingVoters(Store store) {
      return shards(store).mapToInt(replicas::servingVoters).min().orElse(0);
    }

    /** The most voters that any of a store's shards is without. */
    int missingVoters(Store store) {
      return shards(store)
          .mapToInt(shard -> shard.voters().size() - replicas.servingVoters(shard))
          .max()
          .orElse(0);
    }

    boolean isReadable(Store store) {
      return !isOut(store) && shards(store).noneMatch(shard -> serving(shard).isEmpty());
    }

    boolean isWritable(Store store) {
      return !isOut(store) && shards(store).allMatch(this::takesWrites) && isSettling();
    }

    /** Whether a forced start has left it waived or fenced. */
    boolean isOut(Store store) {
      return requireNonNull(catalog).outages().covers(store.id());
    }

    /** Whether half of the stores can keep the ledger's log. A fenced one is taken to. */
    private boolean isSettling() {
      Catalog known = requireNonNull(catalog);
      long down =
          stores().stream()
              .filter(store -> !isOut(store) && !shards(store).limit(1).allMatch(this::takesWrites))
              .count();
      return !Roster.of(known.layout(), known.outages().waived()).isQuorum(down);
    }

    private boolean takesWrites(Shard shard) {
      return writingVoters(shard) >= shard.majority();
    }

    private String trouble(Store store) {
      return isOut(store)
          ? requireNonNull(catalog).outages().explain(store)
          : "store " + store.name() + (isReadable(store) ? " takes no writes" : " is unreachable");
    }

    /** Whether this gateway can answer from at least one store. */
    boolean servesAny() {
      return stores().stream().anyMatch(this::isReadable);
    }

    List<Store> stores() {
      return catalog == null ? List.of() : catalog.layout().liveStores();
    }

    @Nullable String problem() {
      if (catalog == null) {
        return "the ledger is unreachable";
      }

      String down =
          stores().stream()
              .filter(store -> !isReadable(store) || !isWritable(store))
              .map(this::trouble)
              .collect(Collectors.joining("; "));
      if (!down.isEmpty()) {
        return down;
      }
      return LegacyStrayGraphs.suspects(catalog).stream()
          .findFirst()
          .map(store -> "store " + store.name() + " has graphs to repair after an upgrade")
          .orElse(null);
    }

    private Stream<Shard> shards(Store store) {
      return requireNonNull(catalog).layout().shardsOf(store.id()).stream();
    }

    private Map<String, Long> serving(Shard shard) {
      return replicas.serving(shard.id());
    }

    private long writingVoters(Shard shard) {
      return shard.voters().stream()
          .filter(
              voter -> serving(shard).containsKey(voter) && !replicas.diskless().contains(voter))
          .count();
    }
  }

  private final ConcealedNames graphNames = ConcealedNames.ofGraphs();
  private final LedgerClient ledger;
  private final NodeDirectory nodeDirectory;
  private final Rounds brief;

  /** These always ask the replicas themselves, and so have their versions. */
  private final Rounds exact;

  public Readiness(Network network, LedgerClient ledger, NodeDirectory nodeDirectory) {
    this.nodeDirectory = nodeDirectory;
    this.ledger = ledger;
    exact = new Rounds(layout -> ReplicaCensus.take(network, layout));
    brief =
        new Rounds(
            layout ->
                nodeDirectory
                    .sharedCensus(layout)
                    .thenCompose(
                        shared ->
                            shared
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> ReplicaCensus.take(network, layout))));
  }

  /** Callers share a round that is under way, so asking often costs the cluster little. */
  private final class Rounds {
    private final Function<Layout, CompletableFuture<ReplicaCensus>> census;
    private CompletableFuture<Survey> round = CompletableFuture.completedFuture(Survey.NO_LEDGER);

    Rounds(Function<Layout, CompletableFuture<ReplicaCensus>> census) {
      this.census = census;
    }

    synchronized CompletableFuture<Survey> current() {
      if (round.isDone()) {
        round =
            ledger
                .snapshot()
                .thenCompose(
                    catalog ->
                        census
                            .apply(catalog.layout())
                            .thenApply(found -> new Survey(catalog, found)))
                .exceptionally(_ -> Survey.NO_LEDGER);
      }
      return round;
    }
  }

  /** The addresses of all the cluster's gateways. */
  List<String> gateways() {
    return nodeDirectory.gateways();
  }

  CompletableFuture<Survey> survey() {
    return brief.current();
  }

  /** The mask of the stores that take no writes. It never fails. */
  CompletableFuture<Long> unwritable() {
    return survey()
        .thenApply(
            found ->
                found.stores().stream()
                    .filter(store -> !found.isWritable(store))
                    .mapToLong(Store::mask)
                    .sum());
  }

  /**
   * Why some write or query would fail, or null. Queries need no leader, so a survey seeks none.
   */
  @Nullable String problem(Survey survey) {
    String problem = survey.problem();
    return problem != null || Fiber.await(ledger.takesCommands())
        ? problem
        : "the ledger takes no writes: no leader can be reached, or its disks do not answer";
  }

  /** A round that is under way may have begun before a write that the caller knows of. */
  private Survey surveyFrom(long version) {
    Survey shared = Fiber.await(exact.current());
    Catalog catalog = shared.catalog();
    return catalog != null && catalog.version() < version ? Fiber.await(exact.current()) : shared;
  }

  void serveStores(Call call, List<String> graphBases, Confinement confinement) {

    Rights rights = call.rights();
    Survey survey = surveyFrom(call.catalog().version());
    Catalog catalog = survey.catalog();
    if (catalog == null) {
      throw new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "the ledger is unreachable");
    }
    // The names of its graphs may belong to any store.
    List<Term> schema = rights.read() == Rights.ALL ? SchemaGraphs.in(catalog) : null;
    List<?> stores =
        survey.stores().stream()
            .filter(store -> rights.canRead(store.id()))
            .map(
                store ->
                    Json.object(
                        "name",
                        store.name(),
                        "graph",
                        store.graph().text(),
                        "graphs",
                        graphsOf(store, catalog, call),
                        "prefixes",
                        catalog.homes().claims().stream()
                            .filter(claim -> claim.store() == store.id())
                            .map(claim -> claim.prefix().toString())
                            .toList(),
                        "noCopy",
                        confinement.asOf(catalog).stores().contains(store.name()),
                        "emptied",
                        catalog.emptiedVersion(store.id()),
                        "readable",
                        survey.isReadable(store),
                        "writable",
                        survey.isWritable(store),
                        "shards",
                        survey
                            .shards(store)
                            .map(shard -> describe(shard, catalog, survey))
                            .toList()))
            .toList();
    call.exchange()
        .response()
        .json(
            200,
            Json.object(
                "version",
                catalog.version(),
                "all",
                rights.read() == Rights.ALL,
                "eras",
                catalog.timeline().eras().stream()
                    .collect(Collectors.toMap(Timeline.Era::number, Timeline.Era::after)),
                "level",
                catalog.level(),
                "gateways",
                nodeDirectory.gateways(),
                "graphBases",
                graphBases,
                "schema",
                schema == null ? List.of() : schema.stream().map(Term::text).toList(),
                "retired",
                Standby.isRetired(catalog),
                "lastDrop",
                catalog.layout().shards().stream()
                    .filter(shard -> shard.isDropped() && rights.canRead(shard.store()))
                    .mapToLong(shard -> catalog.lastCommit(shard.id()))
                    .max()
                    .orElse(0),
                "stores",
                stores));
  }

  private List<String> graphsOf(Store store, Catalog catalog, Call call) {
    List<Term> listed = Commits.graphsOf(store, catalog);
    Map<Term, Term> names =
        call.parameters().flag("digests") ? Map.of() : graphNames.find(listed, store, call);
    return Fiber.offload(
        listed.size(),
        () ->
            listed.stream()
                .map(graph -> names.getOrDefault(graph, graph))
                .map(graph -> graph.kind() == TermKind.BLANK ? graph.toString() : graph.text())
                .sorted()
                .distinct()
                .toList());
  }

  private static Map<String, Object> describe(Shard shard, Catalog catalog, Survey survey) {
    long last = catalog.lastCommit(shard.id());
    List<Object> replicas = new ArrayList<>();
    for (String node : shard.nodes()) {
      Long applied = survey.serving(shard).get(node);
      Map<String, Object> replica =
          Json.object(
              "node", node, "voter", shard.voters().contains(node), "serving", applied != null);
      if (applied != null) {
        replica.put("lag", Math.max(0, last - applied));
      }
      replicas.add(replica);
    }
    return Json.object(
        "shard",
        shard.id(),
        "name",
        catalog.layout().nameOf(shard),
        "lastCommit",
        last,
        "replicas",
        replicas);
  }
}
