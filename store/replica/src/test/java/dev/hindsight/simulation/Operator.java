package dev.hindsight.simulation;

import static dev.hindsight.simulation.SimulatedCluster.OPERATOR;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.KeptOutlines;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.replica.SimulatedNode;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Gives the commands that an operator has, and follows what their refusals say. */
final class Operator {
  private static final long RECOVERY_MILLIS = 120_000;
  private static final Pattern STORE = Pattern.compile("store ([A-Z]\\w*)");

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Chronicle chronicle;
  private int choices;

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.simulator;
    chronicle = cluster.chronicle;
  }

  private CompletableFuture<byte[]> order(String member, StartOrder order) {
    cluster.noteCaughtUpMembers();
    cluster.costs.ordered(order);
    return cluster
        .host(OPERATOR)
        .call(member, Service.LEDGER, order.encode(LedgerRequest.START.begin()).toBytes(), 60_000);
  }

  void override() {
    simulator.note("override");
    cluster.members.forEach(member -> order(member, StartOrder.UNFORCED));
  }

  /** Gives the refusal, or the empty string. */
  CompletableFuture<String> force(Collection<String> waived, List<String> without, long history) {
    StartOrder order = new StartOrder(List.copyOf(waived), without, history, List.of());
    String member = cluster.statuses().stream().map(MemberStatus::name).findFirst().orElse("1");
    return order(member, order)
        .handle(
            (_, failure) -> {
              String refusal = failure == null ? "" : HindsightException.of(failure).getMessage();
              simulator.note(order + " " + refusal);
              return refusal;
            });
  }

  /** Forces a start, and waives more or fewer stores as long as it is told to. */
  CompletableFuture<String> insist(
      Set<String> waived, List<String> without, long history, int tries) {
    return force(waived, without, history)
        .thenCompose(
            refusal -> {
              Set<String> next = new TreeSet<>(waived);
              List<String> named =
                  STORE.matcher(refusal).results().map(match -> match.group(1)).toList();
              if (refusal.contains("to be heard") || refusal.contains("waive it too")) {
                next.addAll(named);
              } else if (refusal.contains("only a silent") || refusal.contains("there is no")) {
                named.forEach(next::remove);
              }
              return next.equals(waived) || tries == 1
                  ? CompletableFuture.completedFuture(refusal)
                  : insist(next, without, history, tries - 1);
            });
  }

  /** With an intact ledger, only the one that has run is worth having. */
  long anyHistory() {
    if (cluster.costs.isLedgerIntact()) {
      return chronicle.newest().outline().ancestry().name();
    }

    return simulator.pick(histories());
  }

  /** Looks at the logs that the running nodes have set aside for a store, and ends its fence. */
  CompletableFuture<Boolean> salvage(Store store, boolean replace) {
    List<Lineage> logs = new ArrayList<>();
    cluster.nodes.forEach(
        (name, node) ->
            node.metadata().fences().stream()
                .filter(fence -> node.host().isUp() && fence.store().equals(store.name()))
                .forEach(
                    fence -> {
                      logs.add(Lineage.only(fence.lost()));
                      KeptOutlines.behind(fence, cluster.copyOf(name).keeperFolder())
                          .ifPresent(log -> logs.add(log.lineage()));
                    }));
    cluster.clients.salvaged.computeIfAbsent(store.name(), _ -> new ArrayList<>()).addAll(logs);
    WriteId id =
        new WriteId(chronicle.newest().catalog().version(), simulator.random.nextLong(), 0);
    return cluster
        .gateway(OPERATOR)
        .ledger()
        .submit(new Command.Salvage(id, store.id(), logs, replace))
        .thenCompose(
            outcome ->
                replace
                        && outcome instanceof Outcome.Committed
                        && store.equals(cluster.layout().store(store.name()))
                    ? cluster
                        .clients
                        .write(
                            OPERATOR,
                            cluster.layout().shardsOf(store.id()),
                            write -> write.emptying(store.mask()).withIdempotencyKey(""))
                        .tries()
                        .getFirst()
                        .thenApply(_ -> true)
                    : CompletableFuture.completedFuture(outcome instanceof Outcome.Committed));
  }

  /**
   * As the command does, it waits for the store's keepers, and discards only what the store can do
   * without.
   */
  void salvageIfSafe(Store store, boolean discard) {
    Branch branch = chronicle.newest();
    Catalog catalog = branch.catalog();
    Predicate<Shard> canGoOn =
        shard ->
            shard.voters().stream()
                .allMatch(
                    voter ->
                        cluster
                            .node(voter)
                            .canRewind(shard.id(), branch.lastCommit(shard.id()), catalog));
    if (chronicle.keeperSets.get(store.name()).stream()
        .flatMap(List::stream)
        .map(cluster::node)
        .allMatch(
            node ->
                node.host().isUp()
                    && node.metadata().ancestry().name() == catalog.timeline().name())) {
      salvage(
          store,
          !discard
              || cluster.nodes.values().stream()
                  .anyMatch(
                      node ->
                          node.host().isUp()
                              && node.lostVersionsThatAreReused(store.name(), catalog))
              || !catalog.layout().shardsOf(store.id()).stream().allMatch(canGoOn));
    }
  }

  List<Store> fenced() {
    Outages outages = chronicle.newest().catalog().outages();
    return Store.idsIn(outages.fenced() & ~outages.waived())
        .mapToObj(cluster.layout()::store)
        .toList();
  }

  /** Waits for a cluster without faults to serve. It helps only where a start was forced. */
  void restoreService() {
    long deadlineMillis = simulator.nowMillis() + RECOVERY_MILLIS;
    String trouble = "";
    for (int sound = 0; sound < 2; sound = trouble.isEmpty() ? sound + 1 : 0) {
      if (simulator.nowMillis() > deadlineMillis && sound == 0) {
        chronicle.failed("it does not recover: " + trouble);
        return;
      }
      simulator.run(1_000);
      if (cluster.costs.mayLeaveWritesBehind()
          || (!cluster.costs.isLedgerIntact()
              && cluster.statuses().stream().allMatch(MemberStatus::awaitsStores))) {
        cluster.configureAllNodes();
      }
      if (cluster.costs.wasForced()) {
        help();
      }
      trouble = trouble();
    }
  }

  private void help() {
    boolean lost = !cluster.costs.isLedgerIntact();
    if (cluster.statuses().stream()
        .anyMatch(
            status -> status.state().contains("an operator") || (lost && status.awaitsStores()))) {
      chronicle.count("choice of a history");
      cluster.await(insist(Set.of(), List.of(), lost ? nextHistory() : anyHistory(), 8));
    }
    if (cluster.costs.mayHaveForked()) {
      // A gateway refuses a history that has not skipped past all that it has seen.
      SimulatedCluster.GATEWAYS.forEach(cluster::start);
    }
    fenced().forEach(store -> cluster.await(salvage(store, true)));
  }

  /** Each in turn, the newest first. */
  private long nextHistory() {
    List<Long> all = histories().reversed();
    return all.get(choices++ % all.size());
  }

  private List<Long> histories() {
    return chronicle.branches.values().stream()
        .map(branch -> branch.outline().ancestry().name())
        .distinct()
        .toList();
  }

  private String trouble() {
    Branch branch = chronicle.newest();
    if (!cluster.statuses().stream()
        .allMatch(status -> status.serves() && status.era() == branch.outline().last().era())) {
      return cluster.statuses().stream().map(MemberStatus::state).toList().toString();
    }
    if (!branch.membership().handovers().isEmpty() || branch.catalog().outages().stores() != 0) {
      return branch.membership().toString();
    }
    for (String node : cluster.nodes.keySet()) {
      if (!isCaughtUp(node)) {
        return node
            + " serves "
            + Arrays.toString(cluster.node(node).serving())
            + " with "
            + cluster.node(node).metadata();
      }
    }
    for (String gateway : List.of(SimulatedCluster.GATEWAY, SimulatedCluster.STAGING_GATEWAY)) {
      Request request =
          cluster.clients.write(
              gateway,
              cluster.layout().shards().stream().filter(shard -> !shard.retired()).toList(),
              write -> write);
      CompletableFuture<Boolean> works =
          request
              .tries()
              .getFirst()
              .thenCompose(_ -> cluster.clients.readAll(gateway))
              .thenApply(_ -> true);
      if (cluster.await(works).isEmpty()) {
        return "gateway "
            + gateway
            + " gets "
            + (works.isDone() ? works.exceptionNow() : "no answer");
      }
    }
    return "";
  }

  /** Whether it serves its shards, and counts as a keeper if it is one. */
  boolean isCaughtUp(String name) {
    SimulatedNode node = cluster.node(name);
    Catalog catalog = chronicle.newest().catalog();
    return node.host().isUp()
        && catalog.layout().shardsOn(name).stream()
            .allMatch(
                shard -> shard.retired() || node.serves(shard.id(), catalog.timeline().name()))
        && ((node.metadata().logState() == LogState.CURRENT
                && node.metadata().promise() == catalog.timeline().era())
            || Roster.of(catalog.layout(), 0).keepers().values().stream()
                .noneMatch(keepers -> keepers.contains(name)));
  }
}
