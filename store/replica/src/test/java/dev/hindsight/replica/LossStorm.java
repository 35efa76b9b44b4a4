package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.replica.AimedLosses.Aim;
import dev.hindsight.replica.Simulator.Host;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Committer;
import dev.hindsight.writer.Confirmations;
import dev.hindsight.writer.TestConfirmations;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One seed's losses of the ledger, amid writes, reads, claims, splits, drains and failing nodes.
 * Gateways run on through them, and an operator overrides, waives and rebuilds.
 */
final class LossStorm {

  /** A rule to take out. Each is undone around the real code, which has no switch for it. */
  enum Rule {
    NONE,
    ROLL_CALL,
    OUTSIDERS(Aim.FIRST_NODE_LOST),
    FILLING,
    NOTARY,
    ERAS,
    MARKS(Aim.REBUILD_UNHEARD),
    GAPS(Aim.COMMIT_DROPPED),
    CONFIRMED_ID,
    PROOFS,
    KEYS,
    KEPT_LOGS,
    LASTING_READS,
    HOLDS;

    /** What a storm needs to meet it. */
    final Aim aim;

    Rule() {
      this(Aim.NOTHING);
    }

    Rule(Aim aim) {
      this.aim = aim;
    }
  }

  private static final int STEPS = 120;
  static final int STORES = 3;
  static final List<String> NODES =
      List.of("a0", "a1", "a2", "b0", "b1", "b2", "c0", "c1", "c2", "spare");

  record Gateway(LedgerClient ledger, Committer committer, Confirmations confirmations) {}

  final Simulator simulator;
  final Layout firstLayout;
  final LosableLedger ledger;
  final List<String> broken = new ArrayList<>();

  /** How often each thing has happened. */
  final Map<String, Integer> counts = new TreeMap<>();

  final LossRecord record = new LossRecord();
  final Map<String, SimulatedNode> nodes = new TreeMap<>();
  final Gateway[] gateways = new Gateway[2];
  private final Rule without;
  private final Aim aim;
  private final Random random;
  private final List<LosableLedger.Disks> copies = new ArrayList<>();

  LossStorm(long seed, Rule without, Aim aim) {
    this.without = without;
    this.aim = aim;
    firstLayout =
        IntStream.range(0, STORES)
            .mapToObj(
                store -> new LayoutChange.AddStore("s" + store, List.of(aim.firstVoters(store))))
            .reduce(Layout.EMPTY, Layout::with, (first, _) -> first);
    simulator = new Simulator(seed);
    random = simulator.random;
    ledger = new LosableLedger(this);
    NODES.forEach(name -> nodes.put(name, new SimulatedNode(this, name)));
    nodes.values().forEach(SimulatedNode::start);
    startGateways();
    simulator.run(2_000);
    simulator.slowShare = random.nextDouble(0.05);
  }

  boolean keeps(Rule rule) {
    return rule != without;
  }

  private void count(String event) {
    counts.merge(event, 1, Integer::sum);
  }

  Network network(Host host) {
    return new SimulatedNetwork(simulator, host, 2_500, host.name.equals("operator"), this::handle);
  }

  private CompletableFuture<byte[]> handle(String node, int shard, ReplicaRequest request) {
    return request instanceof ReplicaRequest.Note && !keeps(Rule.MARKS)
        ? CompletableFuture.completedFuture(new byte[0])
        : nodes.get(node).handle(shard, request);
  }

  SimulatedDisk lender(String node, int shard) {
    SimulatedNode.Folder folder = nodes.get(node).folders.get(shard);
    if (folder == null || folder.host == null || folder.host.dead) {
      throw new HindsightException(ErrorCode.NOT_READY, "it is not open");
    }
    return folder.disk;
  }

  boolean isServed(Shard shard) {
    return shard.voters().stream()
        .map(voter -> nodes.get(voter).folders.get(shard.id()))
        .allMatch(folder -> folder != null && folder.isServing());
  }

  void startGateways() {
    IntStream.range(0, gateways.length).forEach(this::startGateway);
  }

  private void startGateway(int number) {
    Host host = simulator.boot("g" + number);
    LedgerClient client = ledger.new Client(host);
    Committer committer = new Committer(network(host), client, _ -> true, host, random.nextLong());
    gateways[number] =
        new Gateway(
            client, committer, TestConfirmations.of(committer, network(host), client, host));
    client.listen(gateways[number].confirmations);
  }

  /** Gives the promises that were broken. */
  List<String> run() {
    AimedLosses aimed = new AimedLosses(this, aim);
    aimed.before();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(25)) {
        case 0, 1 -> loseLedger();
        case 2 -> fault();
        case 3, 4, 5, 6, 7 -> mend();
        case 8, 9 -> reshape();
        case 10, 11 -> tidy(any(NODES));
        case 12 -> copies.add(ledger.copy());
        default -> request(false);
      }
      simulator.run(random.nextInt(random.nextInt(10) == 0 ? 1_500 : 15));
    }
    heal();
    aimed.after();
    check();
    return broken;
  }

  void heal() {
    simulator.lose = _ -> false;
    simulator.slowShare = 0;
    nodes.values().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::start);
    for (int round = 0; round < 4; round++) {
      Arrays.stream(gateways).forEach(gateway -> gateway.ledger.snapshot());
      simulator.run(12_000);
      rebuild(LedgerRebuild.Absent.NONE, firstLayout);
    }
  }

  void check() {
    Catalog catalog = ledger.catalog();
    Map<Shard, List<Commit>> data = new LinkedHashMap<>();
    for (Shard shard : catalog.layout().shards()) {
      if (!shard.retired() && (!ledger.isReady() || !isServed(shard))) {
        broken.add("shard " + shard.id() + " never comes back");
        return;
      }
      for (String voter : shard.retired() ? List.<String>of() : shard.voters()) {
        List<Commit> own = lender(voter, shard.id()).data;
        List<Commit> first = data.computeIfAbsent(shard, _ -> own);
        if (!own.stream()
            .map(Commit::link)
            .toList()
            .equals(first.stream().map(Commit::link).toList())) {
          broken.add("the voters of shard " + shard.id() + " differ");
        }
      }
    }
    broken.addAll(record.check(catalog, data, ledger.firstVersions));
    counts.put("acknowledged", record.acknowledged());
  }

  private <T> T any(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  void request(boolean ofQuads) {
    Gateway gateway = gateways[random.nextInt(gateways.length)];
    switch (random.nextInt(ofQuads ? 2 : 0, 12)) {
      case 0 -> record.claim(random.nextInt(STORES), change -> submit(gateway, change));
      case 1 -> record.revoke(change -> submit(gateway, change));
      case 2 -> record.repeat(random, gateway.committer);
      case 3, 4, 5 -> read(gateway);
      default ->
          record.write(random, random.ints(1 + random.nextInt(3), 0, STORES), gateway.committer);
    }
  }

  private CompletableFuture<Outcome> submit(Gateway gateway, Function<WriteId, Command> command) {
    return gateway
        .ledger
        .snapshot()
        .thenCompose(
            catalog ->
                gateway.ledger.submit(
                    command.apply(new WriteId(catalog.version(), random.nextLong(), 0))));
  }

  /** As a query that a serving copy answers, with all that the ledger has of one shard. */
  private void read(Gateway gateway) {
    gateway
        .ledger
        .snapshot()
        .thenAccept(
            catalog -> {
              Shard shard = any(catalog.layout().shardsOf(random.nextInt(STORES)));
              long commit = catalog.lastCommit(shard.id());
              Command last = ((LosableLedger.Client) gateway.ledger).commandAt(commit);
              if ((Waivers.in(catalog) >>> shard.store() & 1) == 0
                  && last instanceof Command.Commit write) {
                (keeps(Rule.LASTING_READS)
                        ? gateway.confirmations.await(shard.id(), commit)
                        : CompletableFuture.completedFuture(true))
                    .thenRun(
                        () ->
                            record.seen(write.idempotencyKey(), commit, isApplied(shard, commit)));
              }
            });
  }

  private boolean isApplied(Shard shard, long commit) {
    return shard.voters().stream()
            .map(voter -> nodes.get(voter).folders.get(shard.id()))
            .filter(
                folder -> folder != null && folder.disk != null && folder.disk.applied() >= commit)
            .count()
        >= shard.majority();
  }

  private void fault() {
    String name = any(NODES);
    SimulatedNode node = nodes.get(name);
    switch (random.nextInt(7)) {
      case 0 -> node.kill();
      case 1 -> storeOf(name).forEach(other -> nodes.get(other).kill());
      case 2 -> simulator.lose = message -> message.to().equals(name);
      case 3 -> deafen(storeOf(name)::contains);
      case 4 -> startGateway(random.nextInt(gateways.length));
      default -> wipe(name);
    }
  }

  /** These nodes stage writes, and hear nothing else. */
  void deafen(Predicate<String> deaf) {
    simulator.lose =
        message -> deaf.test(message.to()) && !(message.body() instanceof ReplicaRequest.Stage);
  }

  private static List<String> storeOf(String name) {
    return NODES.stream().filter(other -> other.charAt(0) == name.charAt(0)).toList();
  }

  /** One node at a time: the last one must have caught up. */
  private void wipe(String name) {
    if (isWhole()) {
      count("empty replicas");
      startEmpty(name);
    }
  }

  void startEmpty(String name) {
    nodes.get(name).kill();
    nodes.put(name, new SimulatedNode(this, name));
    nodes.get(name).start();
  }

  static List<String> nodesOf(int store) {
    return NODES.subList(3 * store, 3 * store + 3);
  }

  private boolean isWhole() {
    return ledger.isReady()
        && ledger.catalog().layout().shards().stream()
            .filter(shard -> !shard.retired())
            .allMatch(
                shard ->
                    shard.voters().stream()
                        .map(voter -> nodes.get(voter).folders.get(shard.id()))
                        .allMatch(folder -> folder != null && !folder.filling));
  }

  private void mend() {
    simulator.lose = _ -> false;
    nodes.values().stream()
        .filter(node -> !node.isUp() && random.nextInt(3) > 0)
        .forEach(SimulatedNode::start);
    operate();
  }

  void tidy(String name) {
    SimulatedNode node = nodes.get(name);
    if (node.isUp()) {
      node.evict();
      List.copyOf(node.folders.keySet()).forEach(node::trim);
    }
  }

  /** The next step of a split or a drain. */
  private void reshape() {
    Gateway gateway = gateways[0];
    gateway
        .ledger
        .snapshot()
        .thenAccept(
            catalog -> {
              Layout layout = catalog.layout();
              Shard shard = any(layout.shardsOf(random.nextInt(STORES)));
              boolean spared = shard.nodes().contains("spare");
              LayoutChange change =
                  shard.voters().size() > 3
                      ? new LayoutChange.DropNode(shard.id(), shard.voters().getFirst())
                      : !shard.followers().isEmpty()
                          ? new LayoutChange.AddVoter(shard.id(), "spare")
                          : spared || random.nextInt(3) == 0
                              ? new LayoutChange.SplitShard(shard.id())
                              : new LayoutChange.AddFollower(shard.id(), "spare");
              submit(gateway, id -> new Command.Amend(id, change))
                  .thenAccept(
                      outcome -> {
                        if (outcome instanceof Outcome.Committed) {
                          count(change.getClass().getSimpleName());
                        }
                      });
            });
  }

  /**
   * The last commits reach only some of one store's nodes, and some of those who know then fail.
   */
  private void loseLedger() {
    boolean fresh = random.nextBoolean();
    if (fresh) {
      copies.add(ledger.copy());
    }
    int victim = random.nextInt(STORES);
    boolean alone = random.nextInt(3) == 0;
    List<String> store = new ArrayList<>(nodesOf(victim));
    Collections.shuffle(store, random);
    List<String> deaf = store.subList(0, Math.min(random.nextInt(5), store.size()));
    deafen(deaf::contains);
    for (int more = random.nextInt(8); more > 0; more--) {
      if (alone) {
        record.write(random, IntStream.of(victim), gateways[0].committer);
      } else {
        request(random.nextInt(4) > 0);
      }
      simulator.run(random.nextInt(30));
    }
    for (int more = random.nextInt(3) == 0 ? 3 : 0; more > 0; more--) {
      simulator.run(500);
      NODES.forEach(this::tidy);
    }
    switch (random.nextInt(6)) {
      case 0, 5 -> storeOf(any(NODES)).forEach(name -> nodes.get(name).kill());
      case 1 -> store.forEach(name -> nodes.get(name).kill());
      case 2 -> nodes.get(store.getLast()).kill();
      case 3 -> {
        wipe(store.get(store.size() / 2));
        nodes.get(store.getLast()).kill();
      }
      default -> {}
    }
    boolean empty = copies.isEmpty() || random.nextInt(3) == 0;
    count(empty ? "empty ledgers" : "old ledgers");
    ledger.putBack(empty ? null : fresh ? copies.getLast() : any(copies));
    simulator.lose = _ -> false;
    simulator.run(random.nextInt(1_500));
    operate();
    if (random.nextInt(4) == 0) {
      ledger.putBack(null);
      operate();
    }
    for (int more = random.nextInt(8); more > 0; more--) {
      simulator.run(random.nextInt(700));
      request(true);
    }
  }

  /** What an operator would try on a ledger that does not work. */
  private void operate() {
    Layout layout =
        nodes.values().stream()
            .map(SimulatedNode::layout)
            .reduce(firstLayout, (a, b) -> b.epoch() > a.epoch() ? b : a);
    Set<String> down = new TreeSet<>(NODES);
    down.removeIf(name -> nodes.get(name).isUp());
    Set<String> gone = new TreeSet<>();
    for (Shard shard : layout.shards()) {
      long lost = shard.voters().stream().filter(down::contains).count();
      boolean filling =
          shard.voters().stream()
              .map(voter -> nodes.get(voter).folders.get(shard.id()))
              .anyMatch(folder -> folder == null || folder.filling);
      if (!shard.retired()
          && (shard.voters().size() - lost < shard.majority() || (lost > 0 && filling))) {
        gone.add(layout.store(shard.store()).name());
      }
    }
    if (ledger.isReady() || gone.size() == STORES) {
      return;
    }
    if (!gone.isEmpty()) {
      record.waive(
          layout.shards().stream()
              .filter(
                  shard -> !shard.retired() && !gone.contains(layout.store(shard.store()).name()))
              .flatMap(shard -> shard.voters().stream())
              .filter(voter -> !down.contains(voter))
              .mapToLong(voter -> nodes.get(voter).noted())
              .max()
              .orElse(0));
    }
    if (random.nextInt(3) == 0) {
      count(gone.isEmpty() ? "overrides" : "waivers");
      ledger.override(List.copyOf(gone));
    } else {
      rebuild(new LedgerRebuild.Absent(down, gone), layout);
    }
  }

  void rebuild(LedgerRebuild.Absent absent, Layout known) {
    rebuild(absent, _ -> known);
  }

  void rebuild(LedgerRebuild.Absent absent, Function<Network, Layout> known) {
    Network network = network(simulator.boot("operator"));
    try {
      LedgerRebuild.run(
          network,
          ledger,
          known.apply(network),
          absent,
          List.of(new Change.Setting("policy", "new")));
      count(absent.stores().isEmpty() ? "rebuilds" : "waivers");
    } catch (HindsightException refused) {
      count("rebuilds refused: " + refused.code());
    }
  }
}
