package dev.hindsight.simulation;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RootHashes;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.simulation.Branch.Written;
import dev.hindsight.writer.Committer;
import dev.hindsight.writer.SimulatedLoads;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Sends requests through the gateways, and holds every answer against all earlier ones. */
final class Clients {
  private record Acknowledged(String name, Written written) {}

  /**
   * Something that a client was told, as a check of any later snapshot.
   *
   * @param era the latest that can have told it
   */
  private record Told(long era, Consumer<Catalog> check) {}

  /**
   * @param history the one that issued it
   */
  record Token(String name, boolean root, long history) {
    boolean worksIn(Catalog catalog) {
      return root
          ? RootHashes.inForce(catalog).anyMatch(name::equals)
          : catalog.settings().containsKey(name);
    }
  }

  final List<Request> requests = new ArrayList<>();
  final Map<String, Integer> timesSent = new HashMap<>();
  final List<Token> issued = new ArrayList<>();
  final List<Token> revoked = new ArrayList<>();

  /** By store, the logs that an operator has been shown. */
  final Map<String, List<Lineage>> salvaged = new HashMap<>();

  private final List<Acknowledged> acknowledged = new ArrayList<>();
  private final List<Told> told = new ArrayList<>();
  private final Map<Long, Catalog> seenByEra = new TreeMap<>();
  private final SimulatedCluster cluster;
  private final Chronicle chronicle;
  private final Costs costs;
  private int tokens;

  Clients(SimulatedCluster cluster) {
    this.cluster = cluster;
    chronicle = cluster.chronicle;
    costs = cluster.costs;
  }

  Request write(String gateway, List<Shard> shards, UnaryOperator<Write> kind) {
    String name = "w" + requests.size();
    Request request =
        Request.of(name, cluster.layout(), shards)
            .with(write -> kind.apply(write.withIdempotencyKey(name)));
    requests.add(request);
    send(gateway, request);
    return request;
  }

  CompletableFuture<Long> send(String gateway, Request request) {
    return send(gateway, request, Committer::commit);
  }

  /** Sends a write as a bulk load, with a file for its shard. */
  Request load(String gateway, Shard shard) {
    String name = "w" + requests.size();
    Request request =
        Request.of(name, cluster.layout(), List.of(shard))
            .with(write -> write.withIdempotencyKey(name));
    requests.add(request);
    send(gateway, request, (committer, write) -> SimulatedLoads.commit(committer, write, shard));
    return request;
  }

  private CompletableFuture<Long> send(
      String gateway, Request request, BiFunction<Committer, Write, CompletableFuture<Long>> way) {
    timesSent.merge(request.name(), 1, Integer::sum);
    Written first = chronicle.newest().writes.get(request.name());
    boolean gone = first != null && chronicle.newest().hasDroppedAStoreOf(first);
    CompletableFuture<Long> answer =
        way.apply(cluster.gateway(gateway).committer(), request.write());
    request.tries().add(answer);
    answer.thenAccept(
        version -> {
          cluster.simulator.note(request.name() + " is acknowledged by " + gateway);
          chronicle.count("acknowledged");
          if (gone
              && version == first.version()
              && chronicle.branches.values().stream()
                  .noneMatch(branch -> mayStillHave(branch, first))) {
            chronicle.failed(
                request.name() + " was acknowledged again after its store was dropped");
          }
          chronicle
              .acknowledged(request.name(), version)
              .map(written -> new Acknowledged(request.name(), written))
              .ifPresent(
                  write -> {
                    acknowledged.add(write);
                    tell(later -> checkHolds(later, write));
                  });
        });
    return answer;
  }

  /** A forced start after a lost ledger may lack the drop. */
  private boolean mayStillHave(Branch branch, Written written) {
    return costs.mayLeaveWritesBehind()
        && branch.outline().lineage().contains(written.position())
        && !branch.hasDroppedAStoreOf(written);
  }

  /** Gives the catalog that it began from, if that history has made the change. */
  CompletableFuture<Catalog> amend(String gateway, Change change) {
    LedgerClient ledger = cluster.gateway(gateway).ledger();
    return ledger
        .snapshot()
        .thenCompose(
            catalog ->
                ledger
                    .submit(
                        new Command.Amend(
                            new WriteId(catalog.version(), cluster.simulator.random.nextLong(), 0),
                            change))
                    .thenApply(
                        outcome -> {
                          if (outcome instanceof Outcome.Refused refused) {
                            throw new HindsightException(
                                ErrorCode.NOT_READY, refused.reason() + ": " + refused.message());
                          }
                          return catalog;
                        }));
  }

  void issue(String gateway, boolean root) {
    String name = "token" + tokens++;
    amend(gateway, root ? RootHashes.issuing(name) : new Change.Setting(name, "good"))
        .thenAccept(catalog -> issued.add(new Token(name, root, catalog.timeline().name())));
  }

  void revoke(String gateway, Token token) {
    amend(
            gateway,
            token.root ? RootHashes.revoking(token.name) : new Change.Setting(token.name, ""))
        .thenAccept(
            catalog -> {
              if (catalog.timeline().name() == token.history) {
                chronicle.count("revoked");
                revoked.add(token);
                tell(later -> checkRevoked(later, token));
              }
            });
  }

  /** Takes a snapshot, which must hold all that was told to anybody before. */
  CompletableFuture<Catalog> snapshot(String gateway) {
    List<Told> before = new ArrayList<>(told);
    seenByEra.forEach((era, seen) -> before.add(new Told(era, later -> checkFollows(later, seen))));
    Set<Long> rivals = cluster.erasOfRivalLedgers();
    return cluster
        .gateway(gateway)
        .ledger()
        .snapshot()
        .thenApply(
            catalog -> {
              long era = catalog.timeline().era();
              seenByEra.merge(
                  era, catalog, (one, other) -> one.version() > other.version() ? one : other);
              // A known issue of P1, which ReplacedMemberScenesTest shows: one of two whole ledgers
              // answers without what the other has done since it was forced to start.
              before.stream()
                  .filter(
                      each ->
                          each.era <= era
                              || !rivals.contains(era)
                              || !wasForcedSince(catalog, each.era))
                  .forEach(each -> each.check.accept(catalog));
              return catalog;
            });
  }

  private boolean wasForcedSince(Catalog earlier, long era) {
    return chronicle.branches.get(era).outline().ancestry().name() != earlier.timeline().name();
  }

  private void tell(Consumer<Catalog> check) {
    told.add(new Told(Collections.max(chronicle.branches.keySet()), check));
  }

  private void checkRevoked(Catalog catalog, Token token) {
    if (token.worksIn(catalog)) {
      chronicle.failed("the revoked " + token + " works again");
    }
  }

  private void checkFollows(Catalog catalog, Catalog earlier) {
    Timeline timeline = catalog.timeline();
    boolean whole = timeline.name() == earlier.timeline().name() || !costs.mayLeaveWritesBehind();
    boolean follows =
        whole
            ? catalog.version() >= earlier.version()
                && timeline.includes(earlier.timeline().era(), earlier.version())
            : timeline.ancestry().covers(earlier.timeline().ancestry())
                || (costs.mayAnswerApart() && !chronicle.hadMet(timeline, earlier.timeline()));
    if (!follows) {
      chronicle.failed(
          "a read of version %d lacks version %d, which was seen"
              .formatted(catalog.version(), earlier.version()));
    }
  }

  private void checkHolds(Catalog catalog, Acknowledged write) {
    Branch branch = chronicle.branches.get(catalog.timeline().era());
    Written here = branch.writes.get(write.name);
    if (here != null && here.version() <= catalog.version()) {
      return;
    }
    boolean leftBehind =
        costs.mayLeaveWritesBehind() && write.written.history() != catalog.timeline().name();
    write
        .written
        .stores()
        .forEach(
            (name, birth) -> {
              Store store = catalog.layout().store(name);
              boolean served =
                  store != null
                      && birth.equals(branch.births.get(name))
                      && !catalog.outages().covers(store.id());
              boolean excused =
                  !served
                      || isAccountedFor(name, write.written)
                      || ((costs.mayAnswerApart()
                              || costs.mayHaveTrusted(
                                  chronicle.keepersThatHeld(name, write.written)))
                          && isYetToBeHeard(name, write.written, catalog));
              if (!leftBehind || !excused) {
                chronicle.failed(
                    "a read of version %d lacks the acknowledged %s in store %s"
                        .formatted(catalog.version(), write.name, name));
              }
            });
  }

  /**
   * Whether a node has the write, and either has not met this history or has fenced the store. An
   * excuse for the write's absence ends once no node is left that will raise it.
   */
  private boolean isYetToBeHeard(String store, Written written, Catalog catalog) {
    return cluster.nodes.keySet().stream()
        .filter(
            node -> {
              KeeperMetadata metadata = cluster.node(node).metadata();
              return metadata.equals(KeeperMetadata.NONE)
                  || metadata.ancestry().name() != catalog.timeline().name()
                  || metadata.isFenced(store);
            })
        .flatMap(node -> chronicle.inspect(node).stream())
        .anyMatch(log -> log.lineage().contains(written.position()));
  }

  private boolean isAccountedFor(String store, Written written) {
    return chronicle.wasDropped(store, written)
        || salvaged.getOrDefault(store, List.of()).stream()
            .anyMatch(log -> log.contains(written.position()));
  }

  /** Asks one replica, whose answer must be exactly its shard as of the catalog. */
  CompletableFuture<?> read(String gateway, Catalog catalog, int shard, String node) {
    return cluster
        .simulator
        .host(gateway)
        .call(node, "fragment", 6_000, _ -> cluster.node(node).read(shard, catalog))
        .thenAccept(
            found -> {
              chronicle.count("answered read");
              List<ShardCommits.Link> due =
                  chronicle.branches.get(catalog.timeline().era()).chain(shard, catalog.version());
              if (!found.equals(due)) {
                chronicle.failed(
                    "%s answered for shard %d at version %d with %s, not %s"
                        .formatted(node, shard, catalog.version(), found, due));
              }
            });
  }

  /** Asks every copy of every shard. It fails unless all answer. */
  CompletableFuture<?> readAll(String gateway) {
    return snapshot(gateway)
        .thenCompose(
            catalog ->
                CompletableFuture.allOf(
                    catalog.layout().shards().stream()
                        .filter(shard -> !shard.retired())
                        .flatMap(
                            shard ->
                                shard.nodes().stream()
                                    .map(node -> read(gateway, catalog, shard.id(), node)))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** For when all branches have met, and every fenced store has been salvaged. */
  void checkOutcomes() {
    Branch last = chronicle.newest();
    for (Acknowledged write : acknowledged) {
      write
          .written
          .stores()
          .forEach(
              (store, birth) -> {
                if (!last.writes.containsKey(write.name)
                    && !isAccountedFor(store, write.written)
                    && (birth.equals(last.births.get(store)) || !isSetAside(write.written))) {
                  chronicle.failed("the acknowledged " + write.name + " is lost in store " + store);
                }
              });
    }
    for (Request request : requests) {
      if (request.isRefused()
          && chronicle.branches.values().stream()
              .anyMatch(branch -> branch.writes.containsKey(request.name()))) {
        chronicle.failed(
            request.name() + " was applied, and answered with " + request.failure().getMessage());
      }
    }
  }

  /** A store that the last history does not have cannot be fenced, but its log must stay. */
  private boolean isSetAside(Written written) {
    return cluster.nodes.keySet().stream()
        .flatMap(node -> chronicle.inspect(node).stream())
        .anyMatch(log -> log.lineage().contains(written.position()));
  }
}
