package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.SegmentService;
import dev.hindsight.copy.placement.PlacementLoop;
import dev.hindsight.core.LeakCheck;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.Gateway;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.http.HttpsFiles;
import dev.hindsight.gateway.routes.NodeDirectory;
import dev.hindsight.learning.log.PlannerServer;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.client.GatewayWitness;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.member.Member;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.raft.LedgerServer;
import dev.hindsight.operators.fragment.FragmentService;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.query.prune.KeyFilterService;
import dev.hindsight.replica.ReplicaServer;
import dev.hindsight.replica.ShardStatus;
import dev.hindsight.upgrade.LegacyFolder;
import dev.hindsight.upgrade.StrayGraphs;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster inside the test's process: stores a and b, each on one node, and any gateways. */
final class SmallCluster implements AutoCloseable {
  static final String GRAPH_BASE = "http://graphs.example";
  static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("a", Collections.nCopies(2, List.of("a"))))
          .with(new LayoutChange.AddStore("b", Collections.nCopies(2, List.of("b"))));

  static final List<String> NODES = List.of("a", "b");
  private static final long COPY_BYTES = 64 << 20;
  private static final List<String> HUB = List.of("hub");

  private final LeakCheck leaks = new LeakCheck();
  private final List<Gateway> everStarted = new CopyOnWriteArrayList<>();
  private final Map<String, Started> byName = new HashMap<>();
  final LocalNetworks networks = new LocalNetworks();

  /** What gateways are told of the one node. */
  volatile boolean hubIsReady = true;

  volatile String hubName = "hub";

  /** The graph base of later gateways. */
  String graphBase = GRAPH_BASE;

  /**
   * For the gateways that are started from now on. Their {@link Client}s then cannot reach them.
   */
  Supplier<HttpsFiles> https;

  /** How later gateways reach the ledger. */
  UnaryOperator<Network> toLedger = UnaryOperator.identity();

  /** How queries reach the shards of later replicas. */
  UnaryOperator<ShardViews> toShards = UnaryOperator.identity();

  /** What later gateways keep their high-water marks with, if anything. */
  Function<Network, @Nullable GatewayWitness> witness = _ -> null;

  /** Which of the ledger's own requests get through. */
  volatile LocalNetworks.Filter fromLedger = (_, _, _) -> true;

  private final ArrayDeque<AutoCloseable> parts = new ArrayDeque<>();
  private final Map<String, ReplicaServer> replicas = new HashMap<>();
  private final Path folder;
  private final LedgerServer member;
  private final NettyNetwork hub;

  /** Starts every node, and returns once the ledger serves. */
  SmallCluster(Path folder) {
    this(folder, NODES);
    awaitLedger();
  }

  /** Starts the replicas of these stores only. */
  SmallCluster(Path folder, List<String> running) {
    this(folder, running, LAYOUT);
  }

  /** As a cluster of release 0.4.0 whose upgrade is not finished. */
  static SmallCluster atFirstLevel(Path folder) {
    SmallCluster cluster = new SmallCluster(folder, NODES, LAYOUT, Release.FIRST_LEVEL);
    cluster.awaitLedger();
    return cluster;
  }

  SmallCluster(Path folder, List<String> running, Layout layout) {
    this(folder, running, layout, 0);
  }

  private SmallCluster(Path folder, List<String> running, Layout layout, int knownLevel) {
    this.folder = folder;
    hub = networks.start("hub");
    hub.learnLevel(knownLevel);
    member =
        keep(
            LedgerServer.start(
                folder.resolve("ledger"),
                LocalNetworks.filtered(
                    hub, (node, service, request) -> fromLedger.passes(node, service, request)),
                hub.loops().next(),
                HUB,
                NODES,
                layout,
                _ -> {},
                Safeguards.NONE,
                LegacyFolder::read));
    keep(PlannerServer.start(folder.resolve("planner"), HUB, hub)).ready().join();
    running.forEach(this::startReplica);
  }

  void startReplica(String node) {
    NettyNetwork network = networks.start(node);
    ReplicaServer replica =
        keep(
            ReplicaServer.start(
                folder.resolve(node), network, keep(RemoteLedger.connect(network, HUB)), HUB));
    replicas.put(node, replica);
    FragmentService fragments =
        FragmentService.start(network, toShards.apply(replica), LeakCheck.EXPIRING);
    leaks.excuseVersionsIf(() -> networks.hasStoppedAny() || fragments.openCursors() > 0);
    KeyFilterService.start(network, replica);
    keep(SegmentService.start(network, replica, folder.resolve(node + "-extracts")));
  }

  void stopReplica(String node) {
    networks.stop(node);
    parts.remove(replicas.get(node));
    replicas.remove(node).close();
  }

  /** The shards that a node hosts. */
  List<ShardStatus> shardsOn(String node) {
    return replicas.get(node).status();
  }

  /** Cuts stores off, and returns once the ledger has noticed, and so proposes nothing for them. */
  void isolate(String... stores) {
    Stream.of(stores).forEach(networks::isolate);
    LedgerClient ledger = ledger();
    for (String store : stores) {
      Command barrier = new Command.Barrier(NODES.indexOf(store));
      await(
          () ->
              ledger.submit(barrier).completeOnTimeout(null, 1, TimeUnit.SECONDS).join()
                  instanceof Outcome.Refused);
    }
  }

  void awaitLedger() {
    await(member::isServing);
  }

  LedgerAdmin admin() {
    return new LedgerAdmin(networks.start("admin"), HUB);
  }

  /** Forces a start without some stores, and returns once the ledger serves. */
  void waive(String... stores) {
    force(new StartOrder(List.of(stores), List.of(), StartOrder.ANY_HISTORY, List.of()));
  }

  void force(StartOrder order) {
    assertTrue(admin().force(order));
    awaitLedger();
  }

  /** For a look at a node's files: a write is acknowledged once journalled, and applied later. */
  void awaitApplied(String node) {
    Catalog catalog = ledger().snapshot().join();
    await(
        () ->
            replicas.get(node).status().stream()
                .allMatch(shard -> shard.appliedVersion() >= catalog.lastCommit(shard.shard())));
  }

  /** Starts a gateway, and returns once it is ready. */
  Client gateway(String rootToken, List<String> origins, List<String> addresses) {
    Client client = unreadyGateway(rootToken, origins, addresses);
    await(() -> client.get("/ready").status() == 200);
    return client;
  }

  Client unreadyGateway(String rootToken, List<String> origins, List<String> addresses) {
    String name = "gateway-" + parts.size();
    return start(
        name,
        List.of(name),
        rootToken,
        new Policy(origins, addresses, List.of(), null),
        new CopySettings(COPY_BYTES, Set.of()));
  }

  /** Starts a gateway, and returns once it can answer from some store. */
  Client partlyReadyGateway() {
    Client client = unreadyGateway(null, List.of(), List.of());
    await(() -> client.get("/ready?stores=any").status() == 200);
    return client;
  }

  /** Starts a gateway on the folder of an earlier one. */
  Client unreadyGateway(String name) {
    return start(name, List.of(name), null, Policy.NONE, new CopySettings(COPY_BYTES, Set.of()));
  }

  /** Starts one of some gateways that ask for tokens. */
  Client unreadyGatewayAmong(String name, List<String> all, String rootToken) {
    return start(name, all, rootToken, Policy.NONE, new CopySettings(COPY_BYTES, Set.of()));
  }

  /** Starts one of some gateways, or starts it again, and returns once it is ready. */
  Client gatewayAmong(String name, List<String> all) {
    return ready(start(name, all, null, Policy.NONE, new CopySettings(COPY_BYTES, Set.of())));
  }

  /** Starts a gateway whose queries may call an address, and returns once it is ready. */
  Client gatewayCalling(String name, String address) {
    Policy policy = new Policy(List.of(), List.of(address), List.of(), null);
    return ready(start(name, List.of(name), null, policy, new CopySettings(COPY_BYTES, Set.of())));
  }

  private static Client ready(Client gateway) {
    await(() -> gateway.get("/ready").status() == 200);
    return gateway;
  }

  Gateway newestGateway() {
    return everStarted.getLast();
  }

  /** Starts a gateway that may not copy one store, and returns once it is ready. */
  Client gatewayNotCopying(String store) {
    return gateways(
            List.of("gateway-" + parts.size()), null, new CopySettings(COPY_BYTES, Set.of(store)))
        .getFirst();
  }

  /** Starts gateways that know of each other, and returns once they are ready. */
  List<Client> gateways(List<String> names, String rootToken, long copyBytes) {
    return gateways(names, rootToken, new CopySettings(copyBytes, Set.of()));
  }

  /**
   * Starts gateways that know of each other and may open some addresses, and returns once they are
   * ready.
   */
  List<Client> gateways(List<String> names, String rootToken, List<String> addresses) {
    return gateways(names, rootToken, new CopySettings(COPY_BYTES, Set.of()), addresses);
  }

  private List<Client> gateways(List<String> names, String rootToken, CopySettings copies) {
    return gateways(names, rootToken, copies, List.of());
  }

  private List<Client> gateways(
      List<String> names, String rootToken, CopySettings copies, List<String> addresses) {
    Policy policy = new Policy(List.of(), addresses, List.of(), null);
    List<Client> clients =
        names.stream().map(name -> start(name, names, rootToken, policy, copies)).toList();
    clients.forEach(SmallCluster::ready);
    return clients;
  }

  /** Starts a planner's placing of copies, in quick rounds. */
  PlacementLoop placement(List<String> gateways) {
    Network network = networks.start("placer");
    return keep(
        new PlacementLoop(
            network,
            keep(RemoteLedger.connect(network, HUB)),
            List.of("placer"),
            () -> gateways.stream().collect(Collectors.toMap(name -> name, _ -> "")),
            Duration.ofMillis(100)));
  }

  private Client start(
      String name, List<String> all, String rootToken, Policy policy, CopySettings copies) {
    NettyNetwork network = networks.start(name, 2);
    String hash = rootToken == null ? null : GatewaySettings.hashToken(rootToken);
    GatewaySettings settings =
        new GatewaySettings(
            "127.0.0.1",
            0,
            folder.resolve(name),
            auditFile(),
            graphBase,
            hash,
            https,
            policy,
            copies);
    Gateway gateway =
        keep(
            Gateway.start(
                settings,
                network,
                keep(
                    RemoteLedger.connect(
                        toLedger.apply(network), HUB, List.of(), witness.apply(network))),
                HUB,
                new OnlyHub(all),
                StrayGraphs::new));

    everStarted.add(gateway);
    byName.put(name, new Started(gateway, network));
    return new Client("http://127.0.0.1:" + gateway.port(), List.of());
  }

  Client gateway() {
    return gateway(null, List.of(), List.of());
  }

  /** All gateways share it. */
  Path auditFile() {
    return folder.resolve("audit.jsonl");
  }

  String auditText() {
    try {
      return Files.exists(auditFile()) ? Files.readString(auditFile()) : "";
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void stopGateways() throws Exception {
    for (AutoCloseable part : List.copyOf(parts)) {
      if (part instanceof Gateway) {
        parts.remove(part);
        part.close();
      }
    }
  }

  void stopGateway(String name) {
    Gateway gateway = byName.remove(name).gateway;
    parts.remove(gateway);
    gateway.close();
    networks.stop(name);
  }

  /** Has a gateway leave all requests to one of its services unanswered. */
  void silence(String name, Service service) {
    byName.get(name).network.serve(service, _ -> new CompletableFuture<>());
  }

  private record Started(Gateway gateway, Network network) {}

  void stopLedger() {
    parts.remove(member);
    member.close();
  }

  /** What its gateways say that all their addresses are. */
  volatile List<String> gatewayAddresses = List.of("http://127.0.0.1:1", "http://127.0.0.1:2");

  LedgerClient ledger() {
    return keep(RemoteLedger.connect(networks.start("operator-" + parts.size()), HUB));
  }

  private final class OnlyHub implements NodeDirectory {
    private final List<String> names;

    OnlyHub(List<String> names) {
      this.names = names;
    }

    @Override
    public List<String> gatewayNames() {
      return List.copyOf(names);
    }

    @Override
    public CompletableFuture<List<Member>> ask() {
      return CompletableFuture.completedFuture(
          List.of(
              new Member(
                  hubName,
                  List.of("ledger"),
                  hubIsReady,
                  hubIsReady,
                  hubIsReady,
                  1,
                  2,
                  Integer.MAX_VALUE,
                  0)));
    }

    @Override
    public List<String> gateways() {
      return gatewayAddresses;
    }

    @Override
    public CompletableFuture<List<String>> answeringGateways() {
      return CompletableFuture.completedFuture(gateways().subList(0, 1));
    }
  }

  /** Polls until the test's own timeout. */
  static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.currentThread().isInterrupted());
      Fiber.sleepNanos(20_000_000);
    }
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable part : parts) {
      part.close();
    }
    // While the event loops still run, since work that they had begun ends on them.
    try (networks;
        leaks) {
      for (Gateway gateway : everStarted) {
        LeakCheck.awaitAtMost(0, "places in lanes", gateway::admitted);
      }
    }
  }
}
