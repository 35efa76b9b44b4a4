package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Store;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.AccessChangeFeed;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.node.ClusterNodes;
import dev.hindsight.node.NodeControl;
import dev.hindsight.node.NodeRecord;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.RolePlacement;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.sharding.MoveSteps;
import dev.hindsight.replica.Successors;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Changes a cluster while it serves, one safe step at a time: a replica votes only once it has
 * caught up, and a voter leaves only after its successor has joined. A command that was interrupted
 * can be run again.
 */
final class Reconfiguration implements AutoCloseable {
  /** For how long a node may be missing before a command that needs it refuses to begin. */
  static final Duration SPARE_LIMIT = Duration.ofSeconds(15);

  private static final Duration CATCH_UP_LIMIT = MoveSteps.LONGEST_CATCH_UP;
  private static final long EXIT_MILLIS = 1500;
  private static final Duration SILENCE_LIMIT = Duration.ofMinutes(5);
  private static final Duration SETTLE_LIMIT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final AdminClient operator;

  Reconfiguration(LocalCluster cluster) {
    this.cluster = cluster;
    this.operator = cluster.connect();
  }

  LocalCluster cluster() {
    return cluster;
  }

  AdminClient operator() {
    return operator;
  }

  /** A store's shards: the one with this number, or all of them. */
  List<Shard> shards(String name, @Nullable Integer number) throws IOException {
    Layout layout = operator.layout();
    Store store = layout.store(name);
    if (store == null) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + name);
    }
    List<Shard> shards = layout.shardsOf(store.id());
    Usage.require(
        number == null || (number >= 0 && number < shards.size()),
        name + " has shards 0 to " + (shards.size() - 1));
    return number == null ? shards : List.of(shards.get(number));
  }

  Catalog catalog() {
    return Fiber.await(operator.ledger().snapshot());
  }

  /**
   * The cluster gives a drained node nothing, and leaves its shards to the drain. Returns whether
   * that has changed.
   */
  boolean markDrained(String node, boolean drained) throws IOException {
    boolean changes = new ShardingSettings(catalog()).isDrained(node) != drained;
    if (changes) {
      Fiber.await(operator.ledger().amend(ShardingSettings.drained(node, drained)));
    }
    if (changes || drained) {
      alertPlanners();
    }
    return changes;
  }

  /**
   * They read the settings after a change of the layout, which also voids any step that they chose
   * before.
   */
  void alertPlanners() throws IOException {
    amend(MoveSteps.NOTHING);
  }

  /**
   * Has every gateway follow the policy in force with these options laid over it, and returns that.
   * The folder may be an older copy, so its policy counts only while the ledger has none.
   */
  Policy publish(PolicyOptions options, Policy configured) {
    Catalog catalog = catalog();
    Policy policy = options.over(configured.asOf(catalog));
    Fiber.await(operator.ledger().amend(policy.replacing(catalog)));
    AccessChangeFeed.tell(
        operator.network(),
        new ClusterNodes(cluster.config(), operator.ledger()).at(catalog).gateways());
    return policy;
  }

  Confinement confinement() {
    return new Confinement(cluster.config().settings().noCopy()).asOf(catalog());
  }

  /** Tells every node what this one is, and where. */
  void announce(NodeConfig node) throws IOException {
    markDrained(node.name(), false);
    Fiber.await(operator.ledger().amend(NodeRecord.of(node, cluster.config()).asSetting()));
    amend(new LayoutChange.SetAddress(node.name(), node.address()));
    operator.network().locate(node.name(), Address.parse(node.address()));
  }

  /** Starts a new process in a local cluster. */
  NodeConfig spawn(String namePrefix, Role role) throws IOException {
    Usage.require(cluster.isLocal(), "say which nodes with --on; 'cluster add-node' adds one");
    requireChangeable();
    NodeConfig node = cluster.addNode(namePrefix, role);
    announce(node);
    cluster.start(node.name());
    System.out.println("Started " + node.name() + ".");
    return node;
  }

  /**
   * Has the ledger take a change of nothing, so that a command which it would refuse never begins.
   */
  void requireChangeable() throws IOException {
    amend(MoveSteps.NOTHING);
  }

  /** No replica of a waived or fenced store would catch up. */
  void requireInService(Shard shard) {
    OutageGate.requireInService(catalog(), 1L << shard.store());
  }

  String spawnFor(Shard shard) throws IOException {
    requireInService(shard);
    Layout layout = operator.layout();
    String store = layout.store(shard.store()).name();
    return spawn(RolePlacement.replicaPrefix(store, layout.numberOf(shard)), Role.REPLICA).name();
  }

  void requireReplicaNode(String node) {
    Usage.require(cluster.config().node(node).has(Role.REPLICA), node + " is not a replica node");
    Usage.require(operator.report(node).state().answers(), node + " does not answer");
  }

  void addReplica(Shard shard, String node, boolean voting) throws IOException {
    beginReplica(shard, node);
    finishReplica(shard, node, voting);
  }

  /** The node starts to fetch the shard. Many replicas can be on their way at once. */
  void beginReplica(Shard shard, String node) throws IOException {
    requireReplicaNode(node);
    requireInService(shard);
    if (!shard.nodes().contains(node)) {
      place(new LayoutChange.AddFollower(shard.id(), node), List.of(node));
    }
  }

  /** Gives nodes a shard, under the lock that their removal takes. */
  void place(LayoutChange change, List<String> nodes) throws IOException {
    place(_ -> Optional.of(change), nodes);
  }

  void place(Function<Catalog, Optional<LayoutChange>> change, List<String> nodes)
      throws IOException {
    cluster.reconfigure(
        present -> {
          nodes.forEach(present::node);
          for (String node : nodes) {
            markDrained(node, false);
          }
          amend(change);
          return present;
        });
  }

  void finishReplica(Shard shard, String node, boolean voting) throws IOException {
    awaitReplica(shard, node);
    if (voting && !shard.voters().contains(node)) {
      Mirrors.noteAll(operator);
      // A drain may be making it a voter too.
      amend(
          now ->
              now.layout().shard(shard.id()).voters().contains(node)
                  ? Optional.empty()
                  : Optional.of(new LayoutChange.AddVoter(shard.id(), node)));
    }
    announceReplica(shard, node, voting);
  }

  /** A new voter also gets its part of the mirrors that its store hosts. */
  void announceReplica(Shard shard, String node, boolean voting) throws IOException {
    System.out.printf(
        "%s has a %s replica of %s.%n", node, voting ? "voting" : "read-only", nameOf(shard));
    if (voting) {
      Mirrors.extend(shard.store(), node, this);
    }
  }

  /** The ledger goes by what the other voters last reported, however long ago. */
  void requireOthers(Shard known, String node) {
    Shard shard = catalog().layout().shard(known.id());
    List<String> serving =
        operator.reports(shard.voters()).entrySet().stream()
            .filter(report -> report.getValue().readyShards().contains(shard.id()))
            .map(Map.Entry::getKey)
            .toList();
    List<String> staying = shard.voters().stream().filter(voter -> !voter.equals(node)).toList();
    if (serving.contains(node) && !staying.isEmpty() && serving.size() - 1 <= staying.size() / 2) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "%s cannot be spared: start or replace %s first"
              .formatted(
                  node,
                  String.join(
                      ", ", staying.stream().filter(voter -> !serving.contains(voter)).toList())));
    }
  }

  void dropReplica(Shard shard, String node) throws IOException {
    requireOthers(shard, node);
    Mirrors.noteAll(operator);
    // A planner may be dropping it too.
    amend(
        now ->
            shard.nodes().contains(node) && !now.layout().shard(shard.id()).nodes().contains(node)
                ? Optional.empty()
                : Optional.of(new LayoutChange.DropNode(shard.id(), node)));
    awaitLeaving(nameOf(shard), node);
  }

  void awaitLeaving(String shard, String node) {
    awaitHandover(node);
    System.out.println(node + " no longer holds " + shard + ".");
  }

  /** A node that has left a store keeps the ledger's log for it until its heirs have that. */
  void awaitHandover(String node) {
    long version = catalog().version();
    LedgerAdmin members = operator.members();
    await(
        node
            + " to hand the ledger's log over, which needs most of its store's old replicas, and of the new",
        SETTLE_LIMIT,
        () -> members.hasHandedOver(node, version));
  }

  /**
   * A node may have the only copy of retained changes and rollback states until they are fetched.
   */
  void awaitHistory(String node) {
    await(
        node
            + " to hand over its retained changes and rollback states; if it is down, start or replace it",
        CATCH_UP_LIMIT,
        () -> new Successors(operator.network(), catalog()).canSpare(node));
  }

  void awaitStore(String store) throws IOException {
    awaitShards(shards(store, null));
  }

  /** Waits until most voters of each, and every replica that answers, have caught up. */
  void awaitShards(List<Shard> shards) throws IOException {
    for (Shard shard : shards) {
      String name = nameOf(shard);
      await(
          "the replicas of " + name + " to catch up",
          CATCH_UP_LIMIT,
          () -> hasCaughtUp(shard, name));
    }
  }

  /** It fails if the store has been fenced meanwhile, since no replica then opens. */
  private boolean hasCaughtUp(Shard shard, String name) {
    if (answering(shard, name, SILENCE_LIMIT).stream()
        .allMatch(report -> report.readyShards().contains(shard.id()))) {
      return true;
    }
    Catalog now = operator.ledger().snapshot().handle((catalog, _) -> catalog).join();
    if (now != null && (now.outages().fenced() & 1L << shard.store()) != 0) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE, now.outages().explain(now.layout().store(shard.store())));
    }
    return false;
  }

  /** Refuses a change that the shards' replicas would not see through. */
  void requireUp(List<Shard> shards) throws IOException {
    for (Shard shard : shards) {
      var _ = answering(shard, nameOf(shard), SPARE_LIMIT);
    }
  }

  /** The reports of a shard's nodes that answer, once most of its voters do. */
  private List<NodeReport> answering(Shard shard, String name, Duration patience) {
    Map<String, NodeReport> reports = new HashMap<>();
    BooleanSupplier enough =
        () -> {
          reports.putAll(operator.reports(shard.nodes()));
          reports.values().removeIf(report -> !report.state().answers());
          return shard.voters().stream().filter(reports::containsKey).count() >= shard.majority();
        };
    if (!Polling.await(patience, enough)) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "%s is down: start or replace %s"
              .formatted(
                  name,
                  String.join(
                      ", ",
                      shard.voters().stream()
                          .filter(node -> !reports.containsKey(node))
                          .toList())));
    }
    return List.copyOf(reports.values());
  }

  void awaitReplica(Shard shard, String node) throws IOException {
    awaitReplica(
        shard,
        node,
        () -> {
          Shard now = catalog().layout().shard(shard.id());
          Usage.require(
              !now.retired() && now.nodes().contains(node),
              "the replica on "
                  + node
                  + " was moved, split or dropped before it had caught up; run this again."
                  + " A drain moves it as a read-only replica, which 'cluster status' lists: name its new node, or use drop-replica");
          return false;
        });
  }

  void awaitReplica(Shard shard, String node, BooleanSupplier needless) throws IOException {
    await(
        node + " to catch up with " + nameOf(shard),
        CATCH_UP_LIMIT,
        () -> operator.report(node).readyShards().contains(shard.id()) || needless.getAsBoolean());
  }

  /** Has a node's process end, and returns its life. A silent node is waited for. */
  long endProcess(String node) {
    AtomicLong life = new AtomicLong();
    await(
        node + " to answer, so that it can be restarted",
        SILENCE_LIMIT,
        () -> {
          NodeReport report = operator.report(node);
          life.set(report.life());
          return report.state().answers();
        });
    await(
        node + " to take the order to restart",
        SILENCE_LIMIT,
        () -> {
          NodeReport report = operator.report(node);
          return report.state().answers() && (report.life() != life.get() || takesExit(node));
        });
    return life.get();
  }

  private boolean takesExit(String node) {
    return Fiber.await(
        operator
            .network()
            .call(node, Service.NODE, NodeControl.Request.EXIT.encode(), EXIT_MILLIS)
            .handle((_, failure) -> failure == null));
  }

  void awaitReady(String node, long formerLife) {
    await(
        node + " to be ready",
        CATCH_UP_LIMIT,
        () -> {
          NodeReport report = operator.report(node);
          return operator.isReady(node, report, Outages::stores) && report.life() != formerLife;
        });
  }

  /** The ledger puts off a change until enough of the new voters hold everything. */
  void amend(LayoutChange change) throws IOException {
    amend(_ -> Optional.of(change));
  }

  /**
   * Chooses again whenever the layout has changed meanwhile. Returns whether there was a change to
   * make.
   */
  boolean amend(Function<Catalog, Optional<LayoutChange>> choice) throws IOException {
    AtomicBoolean made = new AtomicBoolean();
    await(
        "the replicas to hold all writes, and the ledger's log",
        SETTLE_LIMIT,
        () -> {
          Catalog catalog = catalog();
          Optional<LayoutChange> change = choice.apply(catalog);
          try {
            change.ifPresent(chosen -> Fiber.await(operator.ledger().amend(chosen)));
            made.set(change.isPresent());
            return true;
          } catch (HindsightException refusal) {
            boolean overtaken =
                refusal.code() == ErrorCode.BAD_REQUEST
                    && catalog().layout().epoch() != catalog.layout().epoch();
            if (refusal.code() != ErrorCode.NOT_READY && !overtaken) {
              throw refusal;
            }
            return false;
          }
        });
    operator.layout();
    return made.get();
  }

  private static void await(String what, Duration limit, BooleanSupplier condition) {
    long start = Time.nanos();
    try (Progress progress = new Progress()) {
      BooleanSupplier shown =
          () -> {
            progress.show(
                () -> "Waiting for %s (%.0f s)".formatted(what, (Time.nanos() - start) / 1e9));
            return condition.getAsBoolean();
          };
      if (!Polling.await(limit, shown)) {
        throw new HindsightException(ErrorCode.DEADLINE, "gave up waiting for " + what);
      }
    }
  }

  String nameOf(Shard shard) throws IOException {
    return operator.layout().nameOf(shard);
  }

  @Override
  public void close() {
    operator.close();
  }
}
