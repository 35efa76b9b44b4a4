package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.member.Courier;
import dev.hindsight.replica.SimulatedDisk.Platter;
import dev.hindsight.replica.Simulator.Host;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Committer;
import dev.hindsight.writer.LeaderCourier;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The real {@link Committer}, {@link Replica} and ledger state machine over simulated disks and
 * messages. Nodes a, b, c vote for shard 0 and f follows it; x, y, z vote for shard 1. Where writes
 * may skip their staging, both shards are of one store, since no others do.
 */
final class SimulatedCluster {
  /** A rule to take out. Each is undone around the real code, which has no switch for it. */
  enum Rule {
    NONE,
    INCARNATION_CHECK,
    REPAIR_AS_A_START,
    LINKS_BETWEEN_COMMITS,
    TRUNCATION_AFTER_APPLY,
    HANDING_OVER_WHILE_RECOVERING
  }

  /** How a busy gateway's writes reach their replicas. */
  enum Route {
    STAGED,
    FROM_GATEWAY,
    FROM_LEADER
  }

  static final List<List<String>> VOTERS = List.of(List.of("a", "b", "c"), List.of("x", "y", "z"));
  static final List<String> NODES = List.of("a", "b", "c", "f", "x", "y", "z");
  static final String LEDGER = SimulatedClient.LEDGER;

  /** One replica's machine. */
  static final class Node {
    Platter platter = Platter.blank();
    Replica replica;
    SimulatedDisk disk;
    long nonce;
  }

  /** A write of one quad, with this subject as its object, to each of some shards. */
  record Attempt(Term subject, int[] shards, CompletableFuture<Long> result) {}

  final Simulator simulator;
  final MemoryLedger ledger;
  final Map<String, Node> nodes = new TreeMap<>();
  final List<Attempt> attempts = new ArrayList<>();
  final List<String> wrongAnswers = new ArrayList<>();
  long commitDelayMillis;
  int answeredReads;
  int copies;
  int unstagedCommits;
  int deliveries;

  private final Rule without;
  private final Route route;
  private final Map<String, Committer> gateways = new HashMap<>();
  private final Courier courier;
  private final Map<String, Holder> lives = new HashMap<>();

  SimulatedCluster(long seed, Rule without) {
    this(seed, without, Route.STAGED);
  }

  SimulatedCluster(long seed, Rule without, Route route) {
    this.route = route;
    this.without = without;
    simulator = new Simulator(seed);
    ledger =
        new MemoryLedger(
            (route == Route.STAGED
                    ? Layout.EMPTY
                        .with(new LayoutChange.AddStore("s0", List.of(VOTERS.get(0))))
                        .with(new LayoutChange.AddStore("s1", List.of(VOTERS.get(1))))
                    : Layout.EMPTY.with(new LayoutChange.AddStore("s0", VOTERS)))
                .with(new LayoutChange.AddFollower(0, "f")));
    Host leader = simulator.boot(LEDGER);
    courier = new LeaderCourier(network(leader), leader, NODES.size());
    leader.every(1_000, () -> ledger.submit(new Command.Tick()));
    NODES.forEach(name -> nodes.put(name, new Node()));
    NODES.forEach(this::start);
    startGateway("g0");
    startGateway("g1");
    simulator.run(100);
  }

  static int shardOf(String node) {
    return VOTERS.get(1).contains(node) ? 1 : 0;
  }

  void startGateway(String name) {
    Host host = simulator.boot(name);
    gateways.put(
        name,
        new Committer(
            network(host),
            new Remote(host),
            _ -> route != Route.STAGED,
            host,
            simulator.random.nextLong()));
  }

  void start(String name) {
    nodes.get(name).nonce = simulator.random.nextLong();
    open(name);
  }

  /** Finds its files damaged, and goes on without them. */
  void repair(String name) {
    nodes.get(name).platter = Platter.blank();
    if (without == Rule.REPAIR_AS_A_START) {
      open(name);
    } else {
      start(name);
    }
  }

  private void open(String name) {
    Node node = nodes.get(name);
    Host host = simulator.boot(name);
    copies += node.disk == null ? 0 : node.disk.copies;
    node.disk = new SimulatedDisk(simulator, host, node.platter, (peer, _) -> nodes.get(peer).disk);
    node.replica =
        new Replica(
            new Surroundings(network(host), new Remote(host), host),
            ledger.latest().layout(),
            shardOf(name),
            node.disk,
            node.nonce);
    node.replica
        .ended()
        .thenAccept(
            cause -> {
              if (cause.code() != ErrorCode.NOT_READY) {
                wrongAnswers.add(name + " stopped: " + cause.getMessage());
              }
              host.after(50, () -> start(name));
            });
    node.replica.start();
    host.every(1_000, node.replica::tick);
  }

  void kill(String name) {
    simulator.host(name).dead = true;
  }

  void wipe(String name) {
    kill(name);
    nodes.get(name).platter = Platter.blank();
  }

  boolean isServing(String name) {
    return !simulator.host(name).dead && nodes.get(name).replica.state() == Replica.State.SERVING;
  }

  CompletableFuture<Long> write(String gateway, int... shards) {
    return write(gateway, "", shards);
  }

  CompletableFuture<Long> write(String gateway, String key, int... shards) {
    Term subject = Term.iri("urn:write:" + attempts.size());
    List<Quad> quads =
        IntStream.of(shards)
            .mapToObj(shard -> quadIn(ledger.latest().layout(), shard, subject))
            .toList();
    CompletableFuture<Long> result =
        gateways.get(gateway).commit(Write.of(List.of(), List.of(), quads).withIdempotencyKey(key));
    attempts.add(new Attempt(subject, shards, result));
    result.thenAccept(
        version ->
            IntStream.of(shards)
                .filter(shard -> votersWithOnDisk(shard, version) == 0)
                .forEach(
                    _ ->
                        wrongAnswers.add(
                            subject + " was acknowledged, and only the ledger knows it")));
    return result;
  }

  private static Quad quadIn(Layout layout, int id, Term object) {
    Shard shard = layout.shard(id);
    Term subject =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> Term.iri(object.hash() + ":" + i))
            .filter(term -> shard.owns(term.hash()))
            .findFirst()
            .orElseThrow();
    return new Quad(subject, object, object, layout.store(shard.store()).graph());
  }

  /** How many of a shard's voters would know of a commit after a power cut, with no ledger. */
  long votersWithOnDisk(int shard, long version) {
    return VOTERS.get(shard).stream()
        .map(name -> nodes.get(name).platter)
        .filter(
            platter ->
                Stream.concat(
                        platter.flushed().stream(),
                        platter.log().stream()
                            .filter(LogEntry.Applied.class::isInstance)
                            .map(entry -> ((LogEntry.Applied) entry).commit()))
                    .anyMatch(commit -> commit.link().version() >= version))
        .count();
  }

  /** Asks a node for the newest snapshot, and notes it if the answer is not exactly that. */
  void read(String name) {
    Node node = nodes.get(name);
    SimulatedDisk disk = node.disk;
    List<Link> chain = ledger.chain(shardOf(name));
    if (!simulator.host(name).dead) {
      node.replica
          .awaitApplied(ledger.latest().lastCommit(shardOf(name)))
          .thenRun(
              () -> {
                answeredReads++;
                if (!idsOf(disk)
                    .limit(chain.size())
                    .toList()
                    .equals(chain.stream().map(Link::id).toList())) {
                  wrongAnswers.add(name + " answered without all of " + chain);
                }
              });
    }
  }

  private static Stream<WriteId> idsOf(SimulatedDisk disk) {
    return disk.data.stream().map(commit -> commit.link().id());
  }

  /** Lets the living nodes recover, then lists every promise that is broken. */
  List<String> violations() {
    simulator.lose = _ -> false;
    simulator.slowShare = 0;
    simulator.run(40_000);
    List<String> found = new ArrayList<>(wrongAnswers);
    for (String name : NODES) {
      if (simulator.host(name).dead) {
        continue;
      }
      SimulatedDisk disk = nodes.get(name).disk;
      if (!isServing(name)
          || !idsOf(disk)
              .toList()
              .equals(ledger.chain(shardOf(name)).stream().map(Link::id).toList())) {
        found.add(name + " never gets all commits");
      } else {
        checkOutcomes(name, disk, found);
      }
    }
    return found;
  }

  private void checkOutcomes(String name, SimulatedDisk disk, List<String> found) {
    Map<Term, Long> versions = new HashMap<>();
    for (Commit commit : disk.data) {
      Term subject =
          dev.hindsight.storage.ShardChange.decode(new Decoder(commit.batch().change()))
              .inserts()
              .getFirst()
              .object();
      if (versions.put(subject, commit.link().version()) != null) {
        found.add(subject + " applied twice");
      }
    }
    for (Attempt attempt : attempts) {
      CompletableFuture<Long> result = attempt.result();
      Long version = versions.get(attempt.subject());
      if (!result.isDone()
          || IntStream.of(attempt.shards()).noneMatch(shard -> shard == shardOf(name))) {
        continue;
      }
      boolean kept =
          result.isCompletedExceptionally()
              ? version == null
                  || HindsightException.of(result.exceptionNow()).code()
                      == ErrorCode.WRITE_OUTCOME_UNKNOWN
              : result.join().equals(version);
      if (!kept) {
        found.add(attempt.subject() + " was answered " + result + " but has version " + version);
      }
    }
  }

  private CompletableFuture<byte[]> deliver(String name, int shard, ReplicaRequest request) {
    assertEquals(shardOf(name), shard);
    Node node = nodes.get(name);
    if (without == Rule.HANDING_OVER_WHILE_RECOVERING
        && request instanceof ReplicaRequest.Pull
        && !isServing(name)) {
      return CompletableFuture.failedFuture(new HindsightException(ErrorCode.NOT_READY, "busy"));
    }
    if (without == Rule.LINKS_BETWEEN_COMMITS
        && request instanceof ReplicaRequest.Notice(Link link, WritePart batch, long era)) {
      Link unlinked = new Link(link.version(), node.disk.applied(), link.id());
      return ReplicaServer.handle(node.replica, new ReplicaRequest.Notice(unlinked, batch, era));
    }
    return ReplicaServer.handle(node.replica, request);
  }

  private CompletableFuture<Outcome> execute(Command command) {
    Command run = command;
    if (without == Rule.INCARNATION_CHECK && command instanceof Command.Commit commit) {
      List<Holder> anyLife =
          commit.holders().stream().map(holder -> lives.get(holder.node())).toList();
      run =
          new Command.Commit(
              commit.record(), commit.epoch(), anyLife, commit.reads(), commit.idempotencyKey());
    }
    Outcome outcome = ledger.submit(run).join();
    if (command instanceof Command.Incarnate start && outcome instanceof Outcome.Incarnation life) {
      lives.put(start.node(), new Holder(start.shard(), start.node(), life.incarnation()));
    }
    if (without == Rule.TRUNCATION_AFTER_APPLY && outcome instanceof Outcome.Committed done) {
      lives.values().forEach(life -> ledger.submit(new Command.Applied(life, done.version())));
    }
    if (command instanceof Command.Commit commit
        && commit.isUnstaged()
        && outcome instanceof Outcome.Committed done) {
      unstagedCommits++;
      if (route == Route.FROM_LEADER) {
        return courier
            .deliver(
                ledger.latest().layout(), List.of(new Courier.Parcel(commit.record(), done, 0)))
            .getFirst()
            .whenComplete((answer, _) -> deliveries += answer instanceof Outcome.Delivered ? 1 : 0);
      }
    }
    return CompletableFuture.completedFuture(outcome);
  }

  private Network network(Host host) {
    return new SimulatedNetwork(simulator, host, 2_000, false, this::deliver);
  }

  private final class Remote extends SimulatedClient {
    Remote(Host host) {
      super(simulator, host);
    }

    private <T> CompletableFuture<T> lookUp(Supplier<CompletableFuture<T>> handler) {
      return lookUp(500, handler);
    }

    @Override
    public CompletableFuture<Catalog> snapshot() {
      return lookUp(ledger::snapshot).thenApply(catalog -> latest = catalog);
    }

    @Override
    public CompletableFuture<Outcome> submit(Command command) {
      Executor delay =
          command instanceof Command.Commit && commitDelayMillis > 0
              ? task -> simulator.host(LEDGER).after(commitDelayMillis, task)
              : Runnable::run;
      return send(
          command,
          500 + commitDelayMillis,
          () ->
              CompletableFuture.completedFuture(command)
                  .thenComposeAsync(SimulatedCluster.this::execute, delay));
    }

    @Override
    public CompletableFuture<ShardCommits> commits(int shard, long after, long epoch, long wait) {
      return lookUp(() -> ledger.commits(shard, after, epoch, wait));
    }

    @Override
    public CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
      return lookUp(() -> ledger.layout(-1, 0));
    }

    @Override
    public CompletableFuture<Dossier> dossier(Dossier.Request request) {
      return lookUp(() -> ledger.dossier(request));
    }

    @Override
    public void listen(CommitListener listener) {
      ledger.listen(listener);
    }
  }
}
