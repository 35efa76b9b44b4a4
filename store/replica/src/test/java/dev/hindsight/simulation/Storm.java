package dev.hindsight.simulation;

import static dev.hindsight.simulation.SimulatedCluster.GATEWAYS;
import static dev.hindsight.simulation.SimulatedCluster.OPERATOR;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.replica.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Random requests, faults and commands within the fault model. Each seed has its own mix. */
final class Storm {
  private static final int STEPS = 200;

  /** Shorter than the usual one, so that leases run out, and are waited out, within a storm. */
  private static final long LEASE_MILLIS = 1_000;

  private static final List<String> LAYOUTS =
      List.of(
          "abc def ghi",
          "abc,cde bcd dea",
          "abc,def ghi",
          "abc",
          "abc abc",
          "abc d e",
          "a b",
          "a b c",
          "a b c d",
          "a b a",
          "a a,d b c c",
          "abc,d e");

  enum Kind {
    USUAL,
    /** Writes come in bursts, so that the leader mostly takes itself to be loaded. */
    BUSY,
    /** As on one machine, where a second ledger cannot start beside the first. */
    NO_LEASE,
    /** Rounds go through relays, or to members that offer room. */
    RELAYED
  }

  final SimulatedCluster cluster;
  private final boolean busy;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final DiskLosses losses;
  private final LayoutChanges changes;
  private final List<Runnable> faults = new ArrayList<>();

  Storm(long seed) {
    this(seed, Kind.USUAL);
  }

  Storm(long seed, Kind kind) {
    busy = kind == Kind.BUSY;
    simulator = new Simulator(seed);
    random = simulator.random;
    simulator.leaseMillis = kind == Kind.NO_LEASE ? 0 : LEASE_MILLIS;
    simulator.hasRelays = kind == Kind.RELAYED;
    String stores = simulator.pick(LAYOUTS);
    Plan plan =
        new Plan(
            Plan.of(stores).layout(),
            oneIn(simulator.hasRelays ? 2 : 6) ? 5 : 3,
            random.nextBoolean(),
            oneIn(3));
    simulator.note(
        stores + (plan.cramped() ? ", cramped" : "") + (plan.sparesConfigured() ? "" : ", stale"));
    cluster = new SimulatedCluster(simulator, plan);
    cluster.chronicle.inspectedShare = 0.05;
    losses = new DiskLosses(cluster);
    changes = new LayoutChanges(cluster, losses);
    faults.addAll(List.of(this::crash, this::crashStores, this::calm));
    perhaps(this::restart, this::cutPower, this::pause, this::failDisk, this::ambush);
    perhaps(this::partition, this::cutOffLeader, this::loseOneKind, this::disturbNetwork);
    perhaps(losses::loseNode, losses::loseMembers);
    perhaps(losses::loseLedger, this::crashStores, this::turnTheTables);
    perhaps(changes::any, changes::any, changes::any);
    perhaps(
        this::waive,
        this::forceAtRandom,
        this::salvage,
        this::interruptAForcedStart,
        () -> {
          turnTheTables();
          waive();
        });
    if (oneIn(4)) {
      faults.addAll(Collections.nCopies(faults.size() / 3, this::fork));
    }
    if (oneIn(6) && kind != Kind.NO_LEASE) {
      faults.add(losses::replaceMembers);
    } else if (seed % 3 == 0) {
      faults.add(losses::replaceMember);
    }
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private void perhaps(Runnable... kinds) {
    for (int weight = random.nextInt(3); weight > 0; weight--) {
      faults.addAll(List.of(kinds));
    }
  }

  /** Gives the promises that were broken. */
  List<String> run() {
    simulator.run(oneIn(8) ? random.nextInt(500) : 2_000);
    for (int step = 0; step < STEPS && cluster.chronicle.broken.isEmpty(); step++) {
      losses.noteCaughtUpNodes();
      request();
      for (int burst = 0; busy && burst < 2; burst++) {
        String gateway = simulator.pick(GATEWAYS);
        cluster.revive(gateway);
        write(gateway);
      }
      if (oneIn(8)) {
        simulator.run(random.nextInt(20));
        simulator.pick(oneIn(4) ? List.<Runnable>of(this::calm) : faults).run();
      }
      simulator.run(random.nextInt(oneIn(8) ? 1_500 : 15));
    }
    return cluster.chronicle.broken.isEmpty() ? cluster.violations() : cluster.chronicle.broken;
  }

  private void request() {
    String gateway = simulator.pick(GATEWAYS);
    cluster.revive(gateway);
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> read(gateway);
      case 4 -> repeat(gateway);
      case 5 -> changeTokens(gateway);
      case 6 -> cluster.revive(noted("revive", simulator.pick(cluster.machines())));
      case 7 -> losses.backUp();
      case 8 -> cluster.node(simulator.pick(cluster.plan.nodes())).compact();
      default -> write(gateway);
    }
  }

  private <T> T noted(String fault, T victim) {
    simulator.note(fault + " " + victim);
    return victim;
  }

  private <T> List<T> someOf(List<T> all) {
    T surely = simulator.pick(all);
    return all.stream().filter(each -> each.equals(surely) || oneIn(3)).toList();
  }

  private static List<Shard> liveShards(Layout layout) {
    return layout.shards().stream().filter(shard -> !shard.retired()).toList();
  }

  private void write(String gateway) {
    List<Shard> shards = liveShards(cluster.layout());
    boolean keyed = random.nextBoolean();
    cluster.clients.write(
        gateway,
        oneIn(2) ? someOf(shards) : List.of(simulator.pick(shards)),
        write -> keyed ? write : write.withIdempotencyKey(""));
  }

  private void repeat(String gateway) {
    cluster.clients.requests.reversed().stream()
        .filter(request -> !request.write().idempotencyKey().isEmpty())
        .skip(random.nextInt(8))
        .findFirst()
        .ifPresent(request -> cluster.clients.send(gateway, request));
  }

  private void read(String gateway) {
    cluster
        .clients
        .snapshot(gateway)
        .thenAccept(
            catalog ->
                someOf(liveShards(catalog.layout()))
                    .forEach(
                        shard ->
                            cluster.clients.read(
                                gateway, catalog, shard.id(), simulator.pick(shard.nodes()))));
  }

  private void changeTokens(String gateway) {
    if (cluster.clients.issued.isEmpty() || oneIn(3)) {
      cluster.clients.issue(gateway, random.nextBoolean());
    } else {
      cluster.clients.revoke(gateway, cluster.clients.issued.removeFirst());
    }
  }

  private void crash() {
    cluster.host(noted("crash", simulator.pick(cluster.machines()))).kill();
  }

  /** One end of a message of some later step dies as that is sent. */
  private void ambush() {
    LedgerRequest kind =
        simulator.pick(
            List.of(
                LedgerRequest.FOUND,
                LedgerRequest.READ_LOG,
                LedgerRequest.SURVEY,
                LedgerRequest.RAFT_VOTE));
    AtomicInteger left = new AtomicInteger(random.nextInt(kind == LedgerRequest.SURVEY ? 50 : 6));
    boolean sender = !oneIn(3);
    simulator.lose =
        message -> {
          if (message.body() == kind && left.getAndDecrement() == 0) {
            Simulator.Host victim =
                simulator.host(noted("ambush at " + kind, sender ? message.from() : message.to()));
            victim.execute(victim::kill);
          }
          return false;
        };
  }

  private void interruptAForcedStart() {
    crashStores();
    List<String> founders = noted("only these may found", someOf(cluster.members));
    simulator.lose =
        message -> message.body() == LedgerRequest.FOUND && !founders.contains(message.to());
    waive();
    simulator.mendNetwork();
    cluster.machines().forEach(cluster::revive);
    cluster.host(noted("crash", founders.getFirst())).kill();
    cluster.operator.override();
    simulator.run(random.nextInt(8_000));
  }

  private void restart() {
    cluster.start(noted("restart", simulator.pick(cluster.machines())));
  }

  private void cutPower() {
    noted("power cut", oneIn(3) ? cluster.members : cluster.machines()).stream()
        .filter(name -> cluster.host(name).isUp())
        .forEach(cluster::start);
  }

  private List<String> keepersOf(Store store) {
    return Roster.keepersOf(cluster.layout(), store.id());
  }

  private void crashStores() {
    noted("crash", keepersOf(simulator.pick(cluster.layout().liveStores())))
        .forEach(node -> cluster.host(node).kill());
  }

  /** The nodes that have missed the last writes are the ones that a ledger without them finds. */
  private void turnTheTables() {
    List<Store> stores = cluster.layout().liveStores();
    List<String> doomed =
        (dead().isEmpty() || oneIn(3) ? someOf(stores) : stores)
            .stream()
                .flatMap(store -> keepersOf(store).stream())
                .filter(node -> cluster.host(node).isUp())
                .toList();
    cluster.plan.nodes().forEach(cluster::revive);
    noted("all nodes run but", doomed).forEach(node -> cluster.host(node).kill());
    simulator.lose = _ -> false;
    losses.loseLedger();
  }

  /** Some stores miss a few requests, and then the ledger goes on from them alone. */
  private void fork() {
    calm();
    salvage();
    List<String> behind =
        noted(
            "leave behind",
            someOf(cluster.layout().liveStores()).stream()
                .flatMap(store -> keepersOf(store).stream())
                .toList());
    losses.backUp();
    Map<String, SimulatedRaft.Disk> withTail = oneIn(3) ? loseATail() : Map.of();
    simulator.lose = message -> message.body() == LedgerRequest.KEEP && message.touches(behind);
    simulator.run(withTail.isEmpty() ? 0 : 500);
    boolean changing = oneIn(3);
    for (int left = random.nextInt(12); left > 0; left--) {
      if (oneIn(changing ? 2 : 12)) {
        changes.any();
      }
      request();
      simulator.run(random.nextInt(100));
    }
    noted("crash", cluster.plan.nodes().stream().filter(node -> !behind.contains(node)).toList())
        .forEach(node -> cluster.host(node).kill());
    simulator.mendNetwork();
    losses.loseLedger();
    cluster.putBack(withTail);
    waive();
  }

  /** Gives the disks of a ledger whose last entries the next era goes on without. */
  private Map<String, SimulatedRaft.Disk> loseATail() {
    simulator.note("lose a tail");
    simulator.lose = message -> message.body() == LedgerRequest.KEEP;
    for (int left = 10; left > 0; left--) {
      request();
      simulator.run(random.nextInt(20));
    }
    if (oneIn(3)) {
      changes.any();
    }
    Map<String, SimulatedRaft.Disk> disks = cluster.copyOfLedger();
    losses.loseLedger();
    return disks;
  }

  private void pause() {
    cluster
        .host(
            noted(
                "pause",
                oneIn(2) ? cluster.leader().orElse("1") : simulator.pick(cluster.machines())))
        .pause(noted("for", random.nextInt(oneIn(2) ? 500 : 12_000)));
  }

  private void failDisk() {
    if (oneIn(4)) {
      cluster.raft(noted("failed disk", simulator.pick(cluster.members))).setWritable(false);
      return;
    }
    for (String name : noted("failing disks", someOf(cluster.plan.nodes()))) {
      SimulatedNode node = cluster.node(name);
      if (oneIn(2)) {
        node.disk().files().fail(random.nextInt(40), Long.MAX_VALUE, node.host()::kill);
      } else {
        node.disk()
            .files()
            .fail(
                random.nextInt(40),
                oneIn(2) ? 1 : random.nextInt(20),
                () -> cluster.chronicle.count("failed sync"));
      }
    }
  }

  private void cut(List<String> side) {
    int way = noted("way", random.nextInt(4));
    noted("cut off", side);
    simulator.lose =
        message ->
            message.crosses(side)
                && (way > 1 || side.contains(way == 0 ? message.from() : message.to()));
  }

  private void partition() {
    cut(
        oneIn(2)
            ? someOf(cluster.machines())
            : keepersOf(simulator.pick(cluster.layout().liveStores())));
  }

  /** It still reaches every keeper and gateway. */
  private void cutOffLeader() {
    List<String> leader = noted("depose", cluster.leader().stream().toList());
    simulator.lose = message -> message.crosses(leader) && !message.crosses(cluster.members);
  }

  private void loseOneKind() {
    LedgerRequest kind =
        noted(
            "hinder",
            simulator.pick(
                List.of(
                    LedgerRequest.KEEP,
                    LedgerRequest.KEEP,
                    LedgerRequest.DELIVER,
                    LedgerRequest.LEARN,
                    LedgerRequest.FOUND,
                    LedgerRequest.SURVEY,
                    LedgerRequest.READ_LOG,
                    LedgerRequest.STATUS,
                    LedgerRequest.RAFT_APPEND,
                    LedgerRequest.SUBMIT)));
    List<String> victims = noted("at", someOf(cluster.machines()));
    boolean replies = oneIn(3);
    Predicate<Message> hit =
        message ->
            message.body() == kind && message.isReply() == replies && message.touches(victims);
    int millis = random.nextInt(8_000);
    if (oneIn(2)) {
      simulator.lose = hit;
    } else {
      simulator.holdMillis = message -> hit.test(message) ? millis : 0;
    }
  }

  private void disturbNetwork() {
    simulator.note("bad network");
    simulator.slowShare = random.nextDouble(0.05);
    simulator.lostShare = random.nextDouble(0.03);
    simulator.repeatedShare = random.nextDouble(0.3);
  }

  private void calm() {
    simulator.note("calm");
    simulator.mendNetwork();
    cluster.members.forEach(member -> cluster.raft(member).setWritable(true));
    noted("revive", oneIn(2) ? cluster.machines() : cluster.members).forEach(cluster::revive);
    simulator.run(random.nextInt(3_000));
  }

  private List<String> dead() {
    return cluster.plan.nodes().stream().filter(node -> !cluster.host(node).isUp()).toList();
  }

  private void waive() {
    cluster.revive(OPERATOR);
    Set<String> silent =
        cluster.layout().liveStores().stream()
            .filter(store -> keepersOf(store).stream().anyMatch(dead()::contains))
            .map(Store::name)
            .collect(Collectors.toCollection(TreeSet::new));
    cluster.operator.insist(
        silent,
        oneIn(3) ? dead() : dead().stream().filter(Plan.SPARES::contains).toList(),
        StartOrder.ANY_HISTORY,
        4);
    simulator.run(random.nextInt(2_000));
  }

  private void forceAtRandom() {
    cluster.revive(OPERATOR);
    switch (random.nextInt(4)) {
      case 0 -> cluster.operator.override();
      case 1 -> cluster.operator.insist(Set.of(), dead(), StartOrder.ANY_HISTORY, 4);
      case 2 ->
          cluster.operator.force(
              someOf(cluster.layout().liveStores()).stream().map(Store::name).toList(),
              someOf(cluster.plan.nodes()),
              StartOrder.ANY_HISTORY);
      default -> {
        if (cluster.statuses().stream()
            .anyMatch(status -> status.state().contains("an operator"))) {
          cluster.operator.insist(Set.of(), List.of(), cluster.operator.anyHistory(), 4);
        }
      }
    }
  }

  private void salvage() {
    cluster.revive(OPERATOR);
    cluster.operator.fenced().forEach(store -> cluster.operator.salvageIfSafe(store, oneIn(2)));
  }
}
