package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.LoopDisk;
import dev.hindsight.faults.cluster.NodeFolder;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.load.Transfers;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults of one episode: whom they have hit so far, and how to lift them. */
final class Injection {
  private static final List<String> ROLES =
      List.of("replica", "replica", "ledger", "ledger", "gateway", "planner", "relay");
  private static final List<Long> CLOCK_JUMP_SECONDS = List.of(5L, 120L, 86_400L, 400_000_000L);
  private static final List<Double> CLOCK_RATES = List.of(0.25, 0.5, 0.9, 1.1, 2.0, 4.0);

  private interface Cure {
    void run() throws IOException, InterruptedException;
  }

  private final Cluster cluster;
  private final Workload workload;
  private final Status status;
  private final SplittableRandom random;
  private final RunClock clock;
  private final Consumer<String> log;
  private final Set<String> victims = new TreeSet<>();

  /** Those that still work, on a slow network or by a wrong clock. */
  private final Set<String> slowed = new TreeSet<>();

  private final Set<String> lostData = new TreeSet<>();
  private final Set<String> restartedInTurn = new TreeSet<>();
  private final Deque<Cure> cures = new ArrayDeque<>();
  private final Downtime downtime;

  /** Whether the network is split so that no side has every majority. */
  private boolean torn;

  private long eased = Long.MAX_VALUE;

  Injection(
      Cluster cluster,
      Workload workload,
      Status status,
      SplittableRandom random,
      RunClock clock,
      Consumer<String> log) {
    this.cluster = cluster;
    this.workload = workload;
    this.status = status;
    this.random = random;
    this.clock = clock;
    this.log = log;
    downtime = new Downtime(status);
  }

  void inject(Fault fault, long now) throws IOException, InterruptedException {
    try {
      inject(fault);
    } finally {
      downtime.hit(now, torn ? status.names() : victims, false);
      if (!slowed.isEmpty()) {
        downtime.hit(now, touched(), true);
      }
    }
  }

  private void inject(Fault fault) throws IOException, InterruptedException {
    switch (fault) {
      case KILL -> kill(fault, List.of(victim()));
      case GATEWAY -> kill(fault, List.of(any(status.withRole("gateway"))));

      case PLANNERS_DOWN -> {
        kill(fault, status.withRole("planner"));
        // Long enough to test P4 without them, unless that would only test a dead cluster.
        Thread.sleep(Duration.ofSeconds(outage() ? 0 : 80));
      }
      case LEDGER_DOWN -> kill(fault, mostOfTheLedger());
      case LOST_LEDGER -> ledger().lose(mostOfTheLedger());
      case CRASH_AND_LOST_LEDGER -> ledger().loseInACrash();
      case LOST_LEDGER_AND_GATEWAYS -> ledger().loseWithGateways();
      case ROLLED_BACK_LEDGER -> ledger().rollBack();
      case OLD_LEDGER_UNDER_GATEWAYS -> ledger().rollBackAlone(shards());
      case TWO_REBUILDS -> ledger().loseTwice();
      case OVERRIDE -> ledger().override();
      case WAIVE -> new ForcedStarts(ledger()).waive();
      case FENCE -> new ForcedStarts(ledger()).fence();
      case OLD_LEDGER_AND_EMPTY_VOTER -> ledger().rollBackWithAnEmptyVoter();
      case UNSYNCED_AND_LOST_LEDGER -> new AimedLedgerLosses(ledger()).loseASeenCommit();
      case MOVED_AND_LOST_LEDGER -> new AimedLedgerLosses(ledger()).loseTheFirstNodes();
      case LEDGER_MISHAP -> new LedgerMishap(operator(), workload, status, random).run();
      case RELAYS_DOWN -> {
        List<String> first = status.withRole("relay").subList(0, Nemesis.RELAYS_OF_A_NODE);
        // An outage would excuse every failure, so those that the cluster needs are left alone.
        List<String> relays = new ArrayList<>();
        for (String relay : shuffled(first)) {
          relays.add(relay);
          if (relays.size() == first.size() || !status.canSpare(relays)) {
            relays.removeLast();
          }
        }
        if (random.nextBoolean()) {
          kill(fault, relays);
        } else {
          relays.forEach(relay -> impose(Rule.block(touching(hit(fault, relay)))));
        }
        Thread.sleep(Duration.ofSeconds(10));
      }
      case STORE_DOWN -> {
        String store = any(status.shards()).store();
        kill(fault, status.names(n -> n.shards().stream().anyMatch(s -> s.store().equals(store))));
      }
      case RESTART -> {
        String node = hit(fault, victim());
        cluster.pause(node, false);
        cluster.command("stop", node);
        cluster.start(List.of(node));
      }
      case PAUSE, LONG_PAUSE -> {
        pause(hit(fault, victim()), Duration.ofSeconds(fault == Fault.PAUSE ? 2 : 90));
      }
      case PARTITION -> impose(Rule.block(touching(hit(fault, victim()))));
      case DELAY ->
          impose(Rule.delay(touching(slow(fault, victim(), "")), random.nextInt(20, 300)));
      case LOSS -> impose(Rule.lose(touching(hit(fault, victim())), 0.1, 0.005));
      case ONE_WAY -> {
        boolean mute = random.nextBoolean();
        String node = victim();
        hit(fault, List.of(node), mute ? " unheard" : " deaf");
        impose(Rule.block((from, to) -> node.equals(mute ? from : to)));
      }
      case SPLIT -> split();
      case CLOCK -> {
        String node = victim();
        long jump = any(CLOCK_JUMP_SECONDS) * (random.nextBoolean() ? 1 : -1);
        slow(fault, node, " by " + jump + " s");
        if (!cluster.canSetClock(node)) {
          operator().kill(node);
          cluster.start(List.of(node));
        }
        cluster.clocks().setOffset(node, jump);
        cures.add(() -> cluster.clocks().setOffset(node, 0));
      }
      case CLOCK_RATE -> {
        String node = victim();
        double rate = any(CLOCK_RATES);
        hit(fault, List.of(node), " times " + rate);
        cures.addFirst(() -> restartAtRate(node, 1));
        restartAtRate(node, rate);
        // Long enough for it to catch up and serve, and for its clocks to drift by seconds.
        Thread.sleep(Duration.ofSeconds(15));
      }
      case FULL_DISK -> {
        LoopDisk disk = cluster.disk(hit(fault, victim()));
        disk.fill(true);
        cures.add(() -> disk.fill(false));
      }
      case SLOW_DISK, SLOW_LEADER -> {
        LoopDisk disk =
            cluster.disk(hit(fault, fault == Fault.SLOW_DISK ? victim() : cluster.ledgerLeader()));
        for (int stall = 0; stall < 4; stall++) {
          disk.freeze(true);
          Thread.sleep(random.nextInt(200, 4000));
          disk.freeze(false);
          Thread.sleep(50);
        }
      }
      case EMPTY_DISK, ROLLBACK, FLIP, CUT_SHORT, ROT -> loseData(fault);
      case CRASH_ALL, POWER_CUT -> crashAll(fault);
      case LATE_COMMIT -> lateCommit();
      case SURGE -> {
        log.accept(fault.label());
        workload.surge();
      }
      case FLOOD -> {
        log.accept(fault.label());
        workload.flood();
      }
      case MISLEADING, SAMPLES_DELAYED, SAMPLES_LOST, SAMPLES_CUT ->
          cures.add(learning().mislead(fault)::run);
      case LAYOUT -> shards().any();
      case SPLIT_SHARD -> shards().split();
      case AUTO_SPLIT -> {
        String store = any(workload.requests().stores());
        log.accept(fault.label() + " " + store);
        workload.shards().fillUntilASplit(store, random);
        inject(any(List.of(Fault.KILL, Fault.PAUSE, Fault.EMPTY_DISK)));
      }
      case MOVE_COPY -> shards().move();
      case READ_ONLY_COPY -> shards().addReadOnly();
      case MIRROR -> shards().mirror();
      case UPSET_CHANGE -> shards().upset();
      case SWITCH_REUSE -> {
        for (String millis : List.of("250", "0", "20", "250", "100")) {
          operator().run("reuse-snapshots", millis);
        }
      }
      case ADD_STORE -> nodes().addStore();
      case STORE_LIFE -> nodes().storeLife();
      case ADD_GATEWAY -> nodes().addGateway();
      case REPLACE -> operator().replace(victim());
      case REPLACE_LEDGER -> operator().replace(any(status.withRole("ledger")));
      case DRAIN -> nodes().drain();
      case REBALANCE -> nodes().rebalance();
      case DECAY -> files().decay();
      case MID_ANSWER -> files().loseReplicaAmidAnswers();
      case MISS_FEED, OUTLAST_FEED -> servingCopies().missFeed(fault, this::ease);
      case SPOIL_COPY -> servingCopies().spoil();
      case WARM_START -> servingCopies().startWarm();
      case LOSE_COPIES -> servingCopies().loseAll();
      case RELOAD -> {
        log.accept(fault.label());
        workload.transfers().reload(random);
      }
      case HANG_UP -> {
        log.accept(fault.label());
        workload.transfers().abandonLoads(random);
      }
      case ROLLING_RESTART -> throw new IllegalArgumentException("it takes two episodes");
    }
  }

  LearningFaults learning() {
    return new LearningFaults(operator(), workload, status, random);
  }

  private Operator operator() {
    return new Operator(cluster, log, victims);
  }

  private ShardChanges shards() {
    return new ShardChanges(operator(), status, random);
  }

  private FileFaults files() {
    return new FileFaults(operator(), workload, status, random);
  }

  private LedgerLosses ledger() {
    return new LedgerLosses(operator(), workload, status, random);
  }

  private ServingCopyFaults servingCopies() {
    return new ServingCopyFaults(operator(), workload, status, random);
  }

  private NodeChanges nodes() {
    return new NodeChanges(operator(), workload, status, random);
  }

  /** Restarts some nodes in turn. No two are down at once, so they do not add up to an outage. */
  void restartInTurn(Predicate<String> chosen) throws IOException, InterruptedException {
    List<String> nodes = status.names().stream().filter(chosen).toList();
    restartedInTurn.addAll(nodes);
    operator().run(Stream.concat(Stream.of("restart"), nodes.stream()).toArray(String[]::new));
  }

  void finishUpgrade() throws IOException, InterruptedException {
    log.accept(operator().run("upgrade", "--finish").lines().toList().getLast());
  }

  void heal() throws IOException, InterruptedException {
    while (!cures.isEmpty()) {
      cures.removeLast().run();
    }
  }

  /** Notes that a fault is about to lift itself, which changes the conditions. */
  private void ease() {
    eased = Math.min(eased, clock.micros());
  }

  /** When that first happened, if ever. */
  long eased() {
    return eased;
  }

  Downtime downtime() {
    return downtime;
  }

  private Set<String> touched() {
    return Stream.concat(victims.stream(), slowed.stream()).collect(Collectors.toSet());
  }

  private boolean outage() {
    return torn || !downtime.serves(touched());
  }

  /** With the time at which each must serve again. */
  Map<Integer, Long> gatewaysHit() {
    List<String> gateways = status.withRole("gateway");
    return gateways.stream()
        .filter(node -> touched().contains(node) || restartedInTurn.contains(node))
        .collect(
            Collectors.toMap(
                gateways::indexOf, node -> downtime.end(List.of(node), List::isEmpty)));
  }

  /** Beside another fault, copies may have other reasons to move. */
  private void pause(String node, Duration length) throws IOException, InterruptedException {
    Transfers.Interruption pause =
        () -> {
          cluster.pause(node, true);
          Thread.sleep(length);
        };
    List<String> gateways = status.withRole("gateway");
    int witness = (gateways.indexOf(node) + 1) % gateways.size();
    if (touched().size() == 1 && !outage()) {
      workload.copies().around(node, witness, pause);
    } else {
      pause.run();
    }
    ease();
    cluster.pause(node, false);
  }

  private void kill(Fault fault, List<String> nodes) throws IOException, InterruptedException {
    hit(fault, nodes, "");
    cluster.kill(nodes);
    cures.addFirst(() -> cluster.start(nodes));
  }

  private void restartAtRate(String node, double rate) throws IOException, InterruptedException {
    cluster.kill(List.of(node));
    cluster.clocks().setRate(node, rate);
    cluster.start(List.of(node));
  }

  private List<String> mostOfTheLedger() {
    List<String> members = shuffled(status.withRole("ledger"));
    return members.subList(0, random.nextInt(members.size() / 2 + 1, members.size() + 1));
  }

  /** Two sides that cannot hear each other, with perhaps one node that hears both. */
  private void split() {
    List<String> nodes = shuffled(status.names());
    int middle = nodes.size() / 2;
    List<String> left = nodes.subList(0, middle);
    List<String> right = nodes.subList(middle + random.nextInt(2), nodes.size());
    // Only a side that has every majority by itself must go on serving.
    Stream.of(left, right)
        .filter(side -> left.size() + right.size() == nodes.size() && status.canSpare(side))
        .filter(
            side ->
                status.withRole("relay").stream().filter(side::contains).count()
                    < Nemesis.RELAYS_OF_A_NODE)
        .findFirst()
        .ifPresentOrElse(victims::addAll, () -> torn = true);
    log.accept(Fault.SPLIT.label() + " " + left + " from " + right);
    impose(
        Rule.block(
            (from, to) ->
                (left.contains(from) && right.contains(to))
                    || (left.contains(to) && right.contains(from))));
  }

  private void loseData(Fault fault) throws IOException, InterruptedException {
    Optional<String> choice =
        candidates()
            .filter(node -> !touched().contains(node))
            .filter(n -> status.canSpare(Stream.concat(lostData.stream(), Stream.of(n)).toList()))
            .findFirst();
    if (choice.isEmpty()) {
      return;
    }
    String node = choice.orElseThrow();
    lostData.add(node);
    NodeFolder files = cluster.files(node);
    if (fault == Fault.ROT) {
      cluster.pause(node, true);
      hit(fault, List.of(node), " " + files.damage(random.split(), false));
      cluster.pause(node, false);
      // Only a start shows from outside that the node has found the damage and caught up.
      cures.addFirst(
          () -> {
            cluster.kill(List.of(node));
            cluster.start(List.of(node));
          });
      return;
    }
    NodeFolder backup = cluster.backup(node);
    boolean freshBackup = random.nextBoolean() || !Files.exists(backup.path());
    if (fault == Fault.ROLLBACK && freshBackup) {
      cluster.pause(node, true);
      backup.copyFrom(files);
      cluster.pause(node, false);
      Thread.sleep(Duration.ofSeconds(3));
    }
    cluster.kill(List.of(node));
    String detail = "";
    switch (fault) {
      case EMPTY_DISK -> files.empty();
      case ROLLBACK -> files.copyFrom(backup);
      default -> detail = " " + files.damage(random.split(), fault == Fault.CUT_SHORT);
    }
    hit(fault, List.of(node), detail);
    // Left down, it meets the next fault, such as a cold start, before it has caught up.
    if (random.nextBoolean()) {
      cluster.start(List.of(node));
    }
    cures.addFirst(() -> cluster.start(List.of(node)));
  }

  private void crashAll(Fault fault) throws IOException, InterruptedException {
    List<String> nodes = status.names();
    victims.addAll(nodes);
    log.accept(fault.label());
    cluster.kill(nodes);
    if (fault == Fault.POWER_CUT) {
      for (String node : nodes) {
        cluster.disk(node).losePower();
      }
    }
    cures.addFirst(() -> cluster.start(nodes));
  }

  /**
   * A gateway dies with writes at every step, and what it had sent stays in the network while each
   * voter of a shard in turn loses its disk and catches up. Then the old messages arrive.
   */
  private void lateCommit() throws IOException, InterruptedException {
    String gateway = hit(Fault.LATE_COMMIT, any(status.withRole("gateway")));
    Rule slow = Rule.delay((from, _) -> from.equals(gateway), 150);
    cluster.links().add(slow);
    workload.crowd(status.withRole("gateway").indexOf(gateway));
    cures.add(cluster.links().holdOpenConnections(gateway)::run);
    cluster.links().remove(slow);
    cluster.kill(List.of(gateway));
    cluster.start(List.of(gateway));
    // Killing a ledger member would end the held connection to it.
    List<String> ledger = status.withRole("ledger");
    List<String> voters =
        shuffled(status.shards()).stream()
            .map(status::voters)
            .min(Comparator.comparingLong(nodes -> nodes.stream().filter(ledger::contains).count()))
            .orElseThrow();
    for (String voter : voters) {
      Nemesis.awaitReady(cluster);
      if (status.canSpare(List.of(voter))) {
        hit(Fault.EMPTY_DISK, voter);
        cluster.kill(List.of(voter));
        cluster.files(voter).empty();
        cluster.start(List.of(voter));
      }
    }
    Nemesis.awaitReady(cluster);
  }

  private void impose(Rule rule) {
    cluster.links().add(rule);
    cures.add(() -> cluster.links().remove(rule));
  }

  private static BiPredicate<String, String> touching(String node) {
    return (from, to) -> from.equals(node) || to.equals(node);
  }

  /** Every node in a random order, those of one random role first. */
  private Stream<String> candidates() {
    return Stream.concat(
        shuffled(status.withRole(any(ROLES))).stream(), shuffled(status.names()).stream());
  }

  private String victim() {
    List<String> nodes = candidates().toList();
    return nodes.stream().filter(n -> !touched().contains(n)).findFirst().orElse(nodes.getFirst());
  }

  private String hit(Fault fault, String node) {
    hit(fault, List.of(node), "");
    return node;
  }

  private void hit(Fault fault, List<String> nodes, String detail) {
    victims.addAll(nodes);
    announce(fault, nodes, detail);
  }

  private String slow(Fault fault, String node, String detail) {
    slowed.add(node);
    announce(fault, List.of(node), detail);
    return node;
  }

  private void announce(Fault fault, List<String> nodes, String detail) {
    log.accept(fault.label() + " " + String.join(",", nodes) + detail);
  }

  private <T> T any(List<T> choices) {
    return Choices.any(choices, random);
  }

  private <T> List<T> shuffled(List<T> choices) {
    return Choices.shuffled(choices, random);
  }
}
