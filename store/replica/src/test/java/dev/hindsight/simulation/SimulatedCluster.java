package dev.hindsight.simulation;

import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.GatewayWitness;
import dev.hindsight.ledger.client.SimulatedClient;
import dev.hindsight.ledger.keeper.Keeper;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.member.Member;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.replica.SimulatedNode;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Committer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A whole cluster of the real members, keepers, replicas and committers, in simulated time.
 * Machines are named by one character: members by digits, replica nodes by small letters, and
 * gateways by capitals.
 */
final class SimulatedCluster {
  /** Its writes travel in the ledger's entries. */
  static final String GATEWAY = "G";

  /** It may copy no store, so it stages every write. */
  static final String STAGING_GATEWAY = "S";

  private static final int MEMBER_CORES = 8;

  static final String OPERATOR = "O";
  static final List<String> GATEWAYS = List.of(GATEWAY, STAGING_GATEWAY, OPERATOR);

  /** Those that a member finds in its {@code cluster.json} when it starts. */
  List<String> gatewaysInFile = GATEWAYS;

  record Gateway(LedgerClient ledger, Committer committer) {}

  private record Seat(Simulator.Host host, Member member, SimulatedRaft raft) {}

  final Simulator simulator;
  final Plan plan;
  final Costs costs;
  final Chronicle chronicle;
  final Clients clients;
  final Operator operator;
  final List<String> members;
  final Map<String, SimulatedNode> nodes = new TreeMap<>();
  private final Map<String, Seat> seats = new TreeMap<>();
  private final Map<String, Gateway> gateways = new HashMap<>();
  private final Map<String, MemoryDisk> gatewayDisks = new TreeMap<>();
  private final List<Seat> replaced = new ArrayList<>();
  private final SimulatedRaft.World rafts;
  private List<String> configured;

  /** The members that were all replaced at once. */
  private List<Seat> oldLedger = List.of();

  /** By member, its machine, unless that is still its first. */
  private final Map<String, String> moved = new HashMap<>();

  SimulatedCluster(Simulator simulator, Plan plan) {
    this.simulator = simulator;
    this.plan = plan;
    members = plan.memberNames();
    configured = plan.configuredNodes();
    costs = new Costs(plan.members());
    chronicle = new Chronicle(this);
    clients = new Clients(this);
    operator = new Operator(this);
    rafts =
        new SimulatedRaft.World(
            simulator,
            chronicle,
            plan.cramped() ? 10 : 200,
            simulator.random.nextLong(600, 6_000),
            new HashMap<>());
    SimulatedNode.World world =
        new SimulatedNode.World(
            simulator, members, plan.cramped() ? 1 : Keeper.USUAL_LOG_BYTES, nodes, chronicle);
    plan.nodes().forEach(name -> nodes.put(name, new SimulatedNode(world, name)));
    members.forEach(name -> startMember(name, new SimulatedRaft.Disk()));
    Stream.concat(nodes.keySet().stream(), GATEWAYS.stream()).forEach(this::start);
  }

  List<String> machines() {
    return Stream.of(members, plan.nodes(), GATEWAYS).flatMap(List::stream).toList();
  }

  SimulatedNode node(String name) {
    return nodes.get(name);
  }

  Gateway gateway(String name) {
    return gateways.get(name);
  }

  SimulatedRaft raft(String member) {
    return seats.get(member).raft;
  }

  Simulator.Host host(String name) {
    return simulator.host(moved.getOrDefault(name, name));
  }

  /** The one that was executed last. */
  Layout layout() {
    return chronicle.newest().layout();
  }

  /** Of the members that run. */
  List<MemberStatus> statuses() {
    return seats.values().stream()
        .filter(seat -> seat.host.isUp())
        .map(seat -> seat.member.status())
        .toList();
  }

  Optional<String> leader() {
    return statuses().stream()
        .filter(status -> status.name().equals(status.leader()))
        .map(MemberStatus::name)
        .findFirst();
  }

  /** Starts a machine, after a power cut if it was running. */
  void start(String name) {
    if (members.contains(name)) {
      startMember(name, raft(name).disk());
    } else if (nodes.containsKey(name)) {
      startNode(name, node(name).disk());
    } else {
      Simulator.Host host = simulator.boot(name);
      locateMembers(host);
      SimulatedClient ledger =
          new SimulatedClient(host, members, simulator.random).following(startWitness(host));
      if (simulator.hasRelays) {
        ledger.through(
            GATEWAYS.stream().filter(other -> !other.equals(name)).toList(), chronicle::count);
      }
      gateways.put(
          name,
          new Gateway(
              ledger,
              new Committer(
                  host,
                  ledger,
                  _ -> !name.equals(STAGING_GATEWAY),
                  host.timers(),
                  simulator.random.nextLong())));
    }
  }

  private GatewayWitness startWitness(Simulator.Host host) {
    MemoryDisk disk =
        gatewayDisks.getOrDefault(host.self(), new MemoryDisk()).afterPowerCut(simulator.random);
    gatewayDisks.put(host.self(), disk);
    try {
      GatewayWitness witness =
          new GatewayWitness(disk.path("/high-water"), host, host, host.newThread());
      host.serve(Service.HIGH_WATER, witness);
      return witness;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Map<String, MemoryDisk> copyOfGateways() {
    Map<String, MemoryDisk> disks = new TreeMap<>(gatewayDisks);
    disks.replaceAll((_, disk) -> disk.afterPowerCut(simulator.random));
    return disks;
  }

  /** Starts the gateways on old disks, or on empty ones where none is given. */
  void putBackGateways(Map<String, MemoryDisk> disks) {
    costs.gatewaysLostData();
    gatewayDisks.clear();
    gatewayDisks.putAll(disks);
    GATEWAYS.forEach(this::start);
  }

  void revive(String name) {
    if (!host(name).isUp()) {
      start(name);
    }
  }

  private void locateMembers(Simulator.Host host) {
    Map<String, String> known = Map.copyOf(moved);
    host.addresses = name -> known.getOrDefault(name, name);
  }

  private void startNode(String name, SimulatedNode.Disk disk) {
    node(name).start(disk);
    locateMembers(host(name));
  }

  private void startMember(String name, SimulatedRaft.Disk disk) {
    Simulator.Host host = simulator.boot(moved.getOrDefault(name, name), name);
    locateMembers(host);
    SimulatedRaft raft = new SimulatedRaft(rafts, host, members, disk.copy());
    long clockError = simulator.random.nextLong(-100_000, 100_000);
    MemberContext context =
        new MemberContext(
            host,
            members,
            configured,
            plan.layout(),
            _ -> {},
            host,
            host::soon,
            () -> simulator.nowMillis() + clockError,
            simulator.random,
            new Safeguards(gatewaysInFile, simulator.leaseMillis),
            MEMBER_CORES);
    Member member = new Member(context, raft, plan.cramped() ? 600 : LogStateMachine.RECENT_BYTES);
    host.serve(Service.LEDGER, member);
    member.start();
    seats.put(name, new Seat(host, member, raft));
  }

  SimulatedNode.Disk copyOf(String node) {
    return node(node).disk().afterPowerCut(simulator.random);
  }

  /** Starts a node on an empty, old or damaged disk. */
  void putBack(String node, SimulatedNode.Disk disk) {
    chronicle.inspect(node);
    startNode(node, disk);
    costs.nodeLostData(node, !chronicle.inspect(node).isEmpty());
  }

  /** Starts members on empty or old disks. */
  void putBack(Map<String, SimulatedRaft.Disk> disks) {
    noteCaughtUpMembers();
    disks.forEach(
        (member, disk) -> {
          costs.memberLostData(member);
          startMember(member, disk);
        });
  }

  void noteCaughtUpMembers() {
    statuses().stream()
        .filter(MemberStatus::serves)
        .map(MemberStatus::name)
        .forEach(costs::memberCaughtUp);
  }

  Map<String, SimulatedRaft.Disk> copyOfLedger() {
    Map<String, SimulatedRaft.Disk> disks = emptyLedger();
    disks.replaceAll((member, _) -> raft(member).disk().copy());
    return disks;
  }

  Map<String, SimulatedRaft.Disk> emptyLedger() {
    Map<String, SimulatedRaft.Disk> disks = new TreeMap<>();
    members.forEach(member -> disks.put(member, new SimulatedRaft.Disk()));
    return disks;
  }

  /**
   * Starts members on other machines while the old ones run on. Those can still call every node,
   * and the machines that are named still take them for the ledger.
   */
  void replaceMembers(Map<String, SimulatedRaft.Disk> disks, Collection<String> unaware) {
    costs.oldMembersRunOn();
    oldLedger = List.copyOf(seats.values());
    move(disks, unaware);
  }

  /**
   * With two whole ledgers, the latest era of each that runs. Neither can know whether the other
   * has begun a later one.
   */
  Set<Long> erasOfRivalLedgers() {
    return oldLedger.isEmpty()
        ? Set.of()
        : Stream.of(oldLedger, seats.values())
            .filter(ledger -> ledger.stream().anyMatch(seat -> seat.host.isUp()))
            .map(ledger -> ledger.stream().mapToLong(seat -> seat.raft.disk().era).max().orElse(0))
            .collect(Collectors.toSet());
  }

  /** As {@link #replaceMembers}, for one member, on an empty disk. */
  void replaceMember(String member, Collection<String> unaware) {
    noteCaughtUpMembers();
    costs.memberLostData(member);
    move(Map.of(member, new SimulatedRaft.Disk()), unaware);
  }

  private void move(Map<String, SimulatedRaft.Disk> disks, Collection<String> unaware) {
    for (String member : disks.keySet()) {
      replaced.add(seats.get(member));
      moved.put(member, moved.getOrDefault(member, member) + "'");
    }
    disks.forEach(this::startMember);
    machines().stream()
        .filter(name -> !unaware.contains(name))
        .map(this::host)
        .forEach(this::locateMembers);
  }

  /** Adds the nodes that the members' {@code cluster.json} lacks, which takes a restart. */
  void configureAllNodes() {
    if (!configured.equals(plan.nodes())) {
      configured = plan.nodes();
      members.forEach(this::start);
    }
  }

  /** Ends every fault. */
  void mend() {
    simulator.note("everything is mended");
    simulator.mendNetwork();
    replaced.forEach(seat -> seat.host.kill());
    machines().forEach(this::revive);
    machines().stream().map(this::host).forEach(this::locateMembers);
    members.forEach(member -> raft(member).setWritable(true));
    nodes.values().forEach(node -> node.disk().files().mend());
  }

  /** Mends it, lets it recover, and lists every promise that was broken. */
  List<String> violations() {
    mend();
    operator.restoreService();
    clients.checkOutcomes();
    return chronicle.broken;
  }

  /** Lets time pass until something has ended, and gives its result unless it has failed. */
  <T> Optional<T> await(CompletableFuture<T> work) {
    simulator.runUntil(work::isDone, 200_000);
    return work.state() == Future.State.SUCCESS ? Optional.of(work.resultNow()) : Optional.empty();
  }
}
