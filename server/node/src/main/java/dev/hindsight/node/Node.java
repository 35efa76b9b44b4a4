package dev.hindsight.node;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.copy.SegmentService;
import dev.hindsight.copy.parts.PartPlacementLoop;
import dev.hindsight.copy.parts.StoreTables;
import dev.hindsight.copy.placement.PlacementLoop;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.Gateway;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.gateway.warmup.Warmup;
import dev.hindsight.gateway.warmup.WarmupSettings;
import dev.hindsight.learning.log.PlannerServer;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.GatewayWitness;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.raft.LedgerServer;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.deploy.Authority;
import dev.hindsight.node.deploy.Host;
import dev.hindsight.node.sharding.DiskGauge;
import dev.hindsight.node.sharding.ShardingLoop;
import dev.hindsight.operators.fragment.FragmentService;
import dev.hindsight.query.prune.KeyFilterService;
import dev.hindsight.replica.DiskWatch;
import dev.hindsight.replica.ReplicaServer;
import dev.hindsight.replica.ShardStatus;
import dev.hindsight.replica.history.HistoryFill;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.upgrade.LegacyFolder;
import dev.hindsight.upgrade.StrayGraphs;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process: the roles that the configuration gives it, on one network and in one folder. */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** A replica's data lies outside its heap, and needs the room that garbage would take. */
  private static final long REPLICA_HEAP_BYTES = 192 << 20;

  private static final String AUDIT_FILE = "audit.jsonl";

  static final String LEDGER_WAIT = "ledger: ";
  static final String REPLICA_WAIT = "replica: ";
  static final String GATEWAY_WAIT = "gateway: ";

  /** Where a node runs. */
  enum Venue {
    OWN_MACHINE,
    LOCAL
  }

  private final ClusterConfig config;
  private final NodeConfig self;
  private final Secrets secrets;
  private final @Nullable String listenHost;
  private final long bornNanos = Time.nanos();
  private final long life = ThreadLocalRandom.current().nextLong();

  /** What has been started, the latest first. */
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();

  /** For each role, what it is waiting for, or nothing once it is ready. */
  private final List<Supplier<Stream<String>>> waits = new ArrayList<>();

  private Supplier<List<ShardStatus>> shards = List::of;
  private Supplier<Map<Integer, Long>> reads = Map::of;
  private NodeControl.Introductions meet = (_, _, _) -> {};
  private @Nullable Gateway gateway;
  private volatile @Nullable String rootHash;

  public Node(Path configFile, String name, @Nullable String listenHost) throws IOException {
    this.config = ClusterConfig.read(configFile);
    this.self = config.node(name);
    this.secrets = Secrets.of(name, configFile);
    this.listenHost = listenHost;
  }

  /** The entry of a local cluster's processes: configuration, name, folder and loops. */
  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    try {
      new Node(Path.of(arguments[0]), arguments[1], null)
          .run(Path.of(arguments[2]), Integer.parseInt(arguments[3]), true);
    } catch (IOException | RuntimeException failure) {
      System.exit(Usage.report(failure));
    }
  }

  /**
   * Runs a node until the process is told to end.
   *
   * @param loops 0 for the configuration's number, or else one a core
   * @param managed whether the folder is this node's by its place, whatever was put in it
   */
  public void run(Path data, int loops, boolean managed) throws IOException {
    keep(LogPipe.install());
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
    HeapTarget.follow(
        self.roles().equals(List.of(Role.REPLICA)) ? REPLICA_HEAP_BYTES : Long.MAX_VALUE);
    if (!managed && !self.has(Role.GATEWAY) && !self.has(Role.REPLICA)) {
      // Every query waits for such a node, and it has little to compile or collect.
      Compilers.giveWay();
    }
    Fiber.await(start(data, loops, managed ? Venue.LOCAL : Venue.OWN_MACHINE));
  }

  /** The result fails if the node must not go on. */
  CompletableFuture<?> start(Path data, int loops, Venue venue) throws IOException {

    NettyNetwork network =
        keep(secrets.connect(config, self.name(), loops > 0 ? loops : defaultLoops()));
    self.peers().forEach((peer, address) -> network.locate(peer, Address.parse(address)));
    LevelGate gate = new LevelGate(data, config.id(), network);
    gate.admit(config.namesWith(Role.LEDGER));
    DataFolder folder =
        keep(DataFolder.claim(data, config.id(), self.name(), venue == Venue.LOCAL));
    gate.keepNoted();
    Address own = Address.parse(self.address());
    network.listen(own instanceof Address.Tcp tcp ? local(tcp) : own);
    LedgerClient ledger = connectLedger(data, network);
    ClusterNodes nodes = new ClusterNodes(config, ledger);
    if (self.has(Role.LEDGER)) {
      startLedger(folder.of(Role.LEDGER), network, venue);
    }
    if (self.has(Role.RELAY)) {
      Relay.start(network, config.namesWith(Role.LEDGER), config.namesWith(Role.RELAY).size());
      network.serve(
          Service.HEALTH,
          new HealthRelay(layout -> KnownNodes.roles(config, layout), network, ledger));
    }
    if (self.has(Role.PLANNER)) {
      startPlanner(folder.of(Role.PLANNER), network, ledger, nodes);
    }
    if (self.has(Role.REPLICA)) {
      startReplica(folder.of(Role.REPLICA), network, ledger);
    }
    if (self.has(Role.GATEWAY)) {
      Gateway started =
          startGateway(folder.of(Role.GATEWAY), data.resolve(AUDIT_FILE), network, ledger, nodes);
      // Earlier releases rehearsed there, and may have been killed meanwhile.
      Folders.deleteOrWarn(data.resolve("rehearsal"));
      warmUp(started, network, venue == Venue.OWN_MACHINE);
    }
    Optional<Instant> certificatesEnd =
        config.tls() ? Optional.of(Authority.firstEnd(secrets)) : Optional.empty();
    network.serve(
        Service.NODE,
        new NodeControl(
            () -> report(network.level(), data.toFile(), certificatesEnd),
            () -> Objects.toString(rootHash, ""),
            event -> Optional.ofNullable(gateway).ifPresent(here -> here.audit().add(event)),
            meet));
    NodeProbes.addressOf(self, config)
        .ifPresent(address -> startProbes(local(address), network, ledger));
    LOG.info("{} runs as {} on {}", self.name(), self.roles(), self.address());
    AddressWatch watch = keep(AddressWatch.start(self, config, network, ledger));
    if (self.has(Role.PLANNER)) {
      startSharding(network, ledger, nodes, watch);
    }
    return CompletableFuture.anyOf(watch.displaced(), network.knownLevel().outdated());
  }

  /** The planner that places shards also places the stores' tables. */
  private void startSharding(
      Network network, LedgerClient ledger, ClusterNodes nodes, AddressWatch watch) {
    ShardingLoop sharding = keep(new ShardingLoop(config, network, ledger, nodes, watch::epoch));
    network.serve(Service.SHARDING, sharding);
    keep(
        new PartPlacementLoop(
            network,
            ledger,
            sharding::isInCharge,
            layout -> nodes.asOf(layout).zonesOfReplicaNodes(),
            new Confinement(config.settings().noCopy())));
  }

  /** Nothing else needs this port, so a node runs even if another program has it. */
  private void startProbes(Address.Tcp address, NettyNetwork network, LedgerClient ledger) {
    try {
      keep(
          new HttpServer(
              new InetSocketAddress(address.host(), address.port()),
              network.loops(),
              secrets.https().load().context(),
              new NodeProbes(this::awaited, ledger)));
    } catch (HindsightException failure) {
      LOG.warn("{} answers no probes: {}", self.name(), failure.getMessage());
    }
  }

  private int defaultLoops() {
    return config
        .settings()
        .loops()
        .getOrDefault(
            Collections.min(self.roles()),
            Math.min(16, Runtime.getRuntime().availableProcessors()));
  }

  /** A machine's own name often means loopback to it, so such a node listens on every address. */
  private Address.Tcp local(Address.Tcp known) {
    boolean named = config.tls() && Host.isName(known.host());
    return new Address.Tcp(
        listenHost != null ? listenHost : named ? "0.0.0.0" : known.host(), known.port());
  }

  private LedgerClient connectLedger(Path data, NettyNetwork network) throws IOException {
    List<String> members = config.namesWith(Role.LEDGER);
    if (!self.has(Role.GATEWAY)) {
      return keep(RemoteLedger.connect(network, members, config.relaysOf(self)));
    }
    GatewayWitness witness =
        keep(
            new GatewayWitness(
                data.resolve("high-water"),
                network,
                new Scheduler.Loop(network.loops().next()),
                keep(
                    Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("high-water").daemon().factory()))));
    LedgerClient ledger =
        keep(RemoteLedger.connect(network, members, config.relaysOf(self), witness));
    network.serve(Service.HIGH_WATER, witness);
    witness.follow(ledger);
    return ledger;
  }

  private void startLedger(Path folder, NettyNetwork network, Venue venue) {
    CopyOnWriteArrayList<String> gateways =
        new CopyOnWriteArrayList<>(config.namesWith(Role.GATEWAY));
    // A local cluster has one locked folder for each name, so it cannot have a second ledger.
    Safeguards safeguards =
        new Safeguards(gateways, venue == Venue.OWN_MACHINE ? Safeguards.USUAL_LEASE_MILLIS : 0);
    CopyOnWriteArrayList<String> replicaNodes =
        new CopyOnWriteArrayList<>(config.namesWith(Role.REPLICA));
    LedgerServer member =
        keep(
            LedgerServer.start(
                folder,
                network,
                Objects.requireNonNullElseGet(network.sideLoop(), network.loops()::next),
                config.namesWith(Role.LEDGER),
                replicaNodes,
                config.firstLayout(),
                layouts -> AddressWatch.beforeColdStart(layouts, self, network),
                safeguards,
                LegacyFolder::read));
    meet =
        (role, node, address) -> {
          if (!member.isServing()
              && (role == Role.GATEWAY ? gateways : replicaNodes).addIfAbsent(node)) {
            AddressWatch.locate(Map.of(node, address), self, network);
          }
        };
    waits.add(() -> member.isServing() ? Stream.empty() : Stream.of(LEDGER_WAIT + member.state()));
  }

  private void startPlanner(Path folder, Network network, LedgerClient ledger, ClusterNodes nodes) {
    PlannerServer planner =
        keep(PlannerServer.start(folder, config.namesWith(Role.PLANNER), network));
    keep(
        new PlacementLoop(
            network,
            ledger,
            config.namesWith(Role.PLANNER),
            () -> nodes.asOf(Fiber.await(ledger.layout(-1, 0))).zonesOfGateways(),
            PlacementLoop.USUAL_ROUND));
    waits.add(() -> planner.ready().isDone() ? Stream.empty() : Stream.of("planner: replaying"));
  }

  private void startReplica(Path folder, NettyNetwork network, LedgerClient ledger) {
    if (CopyMemory.coolsReplica(config, self)) {
      ShardStore.stayCold();
    }
    ReplicaServer replica =
        keep(ReplicaServer.start(folder, network, ledger, config.namesWith(Role.LEDGER)));

    StoreTables tables =
        keep(
            StoreTables.start(
                network,
                ledger,
                replica,
                new Confinement(config.settings().noCopy()),
                new TableMemory(config, self),
                folder.resolve("tables")));
    CountedViews counted = new CountedViews(tables);
    FragmentService.start(network, counted, MemoryAccount.PROCESS, folder);
    reads = counted::counts;
    KeyFilterService.start(network, replica);
    keep(SegmentService.start(network, replica, folder.resolve("extracts")));
    network.serve(Service.DISK, keep(new DiskGauge(self, folder, replica::sizes)));
    shards = replica::status;
    waits.add(
        () ->
            Stream.of(replica.awaited())
                .filter(what -> !what.isEmpty())
                .map(what -> REPLICA_WAIT + "waiting for " + what));
  }

  private Gateway startGateway(
      Path folder, Path auditFile, NettyNetwork network, LedgerClient ledger, ClusterNodes nodes)
      throws IOException {
    Address.Tcp http = local(self.httpAddress());
    rootHash = config.tls() ? GatewaySettings.hashToken(secrets.rootToken()) : null;
    GatewaySettings settings =
        new GatewaySettings(
            http.host(),
            http.port(),
            folder,
            auditFile,
            config.graphBase(),
            rootHash,
            config.tls() ? secrets::https : null,
            config.settings().policy(),
            CopyMemory.settings(config, self));
    gateway =
        keep(
            Gateway.start(
                settings,
                network,
                ledger,
                config.namesWith(Role.PLANNER),
                new KnownNodes(config, nodes, self.name(), config.relaysOf(self), network, ledger),
                StrayGraphs::new));
    parts.push(gateway::drain);
    // A store that is down does not make a gateway unready here: its own nodes say so.
    waits.add(() -> gatewayWait(ledger.latest()).map(what -> GATEWAY_WAIT + what));
    if (!self.has(Role.REPLICA)) {
      DiskWatch disk =
          keep(new DiskWatch(Objects.requireNonNull(folder.toAbsolutePath().getParent())));
      waits.add(
          () ->
              disk.takesWrites()
                  ? Stream.empty()
                  : Stream.of(GATEWAY_WAIT + "waiting for a disk that takes writes"));
    }
    fetchFirstCatalog(network, ledger);
    return gateway;
  }

  private void warmUp(Gateway started, Network network, boolean ownMachine) {
    List<String> members = config.namesWith(Role.LEDGER);
    Warmup warmup =
        keep(
            started.warmUp(
                WarmupSettings.usual(ownMachine, () -> ClusterAge.isStarting(network, members))));
    waits.add(
        () ->
            Stream.ofNullable(
                    started.isRepairing()
                        ? "searching stores for graphs after an upgrade; its log says more"
                        : warmup.holdsBack() ? "warming up" : null)
                .map(what -> GATEWAY_WAIT + what));
    if (ownMachine) {
      warmup.whenWarm(Compilers::giveWay);
    }
  }

  private Stream<String> gatewayWait(@Nullable Catalog latest) {
    if (latest == null) {
      return Stream.of("waiting for the ledger");
    }
    return new ShardingSettings(latest).isRemoved(self.name())
        ? Stream.of("removed from the cluster")
        : Stream.empty();
  }

  private static void fetchFirstCatalog(NettyNetwork network, LedgerClient ledger) {
    ledger
        .snapshot()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                network
                    .loops()
                    .schedule(() -> fetchFirstCatalog(network, ledger), 100, TimeUnit.MILLISECONDS);
              }
            });
  }

  /** What keeps it from being ready, or nothing. */
  String awaited() {
    return waits.stream().flatMap(Supplier::get).collect(Collectors.joining("; "));
  }

  private NodeReport report(int level, File disk, Optional<Instant> certificatesEnd) {
    Optional<Instant> httpsEnd = Optional.ofNullable(gateway).flatMap(Gateway::certificateEnd);
    String waiting = awaited();
    return new NodeReport(
        waiting.isEmpty() ? NodeState.READY : NodeState.STARTING,
        waiting,
        life,
        shards.get().stream().filter(ShardStatus::isServing).map(ShardStatus::shard).toList(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
        reads.get(),
        Time.nanos() - bornNanos,
        disk.getUsableSpace(),
        disk.getTotalSpace(),
        Stream.concat(certificatesEnd.stream(), httpsEnd.stream())
            .mapToLong(Instant::getEpochSecond)
            .min()
            .orElse(0),
        level >= Release.THIRD_LEVEL ? HistoryFill.PROCESS.percent() : 0);
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  void stop() {
    for (AutoCloseable part : parts) {
      try {
        part.close();
      } catch (Exception failure) {
        LOG.warn("Could not stop {} cleanly", part.getClass().getSimpleName(), failure);
      }
    }
  }
}
