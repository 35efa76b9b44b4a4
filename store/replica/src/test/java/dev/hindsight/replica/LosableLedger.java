package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Remains;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import dev.hindsight.ledger.client.StoppedLedger;
import dev.hindsight.ledger.member.SimulatedMember;
import dev.hindsight.ledger.protocol.Introduction;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.replica.LossStorm.Rule;
import dev.hindsight.replica.Simulator.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A simulated ledger whose disks can be emptied or put back, and its operator's commands. */
final class LosableLedger implements StoppedLedger {

  private static final long TIMEOUT_MILLIS = 3_000;

  /** A copy of the disks, with the command that took each version. */
  record Disks(byte[] state, Map<Long, Command> versions) {}

  /** What each write got when it committed. A rebuild may give it another. */
  final Map<WriteId, Long> firstVersions = new HashMap<>();

  private final LossStorm storm;
  private final Simulator simulator;
  private Map<Long, Command> versions = new HashMap<>();
  private LedgerState state = new LedgerState(Layout.EMPTY);
  private SimulatedMember member;

  LosableLedger(LossStorm storm) {
    this.storm = storm;
    simulator = storm.simulator;
    start(null);
  }

  Catalog catalog() {
    return state.catalog();
  }

  boolean isReady() {
    return member.isReady();
  }

  Disks copy() {
    Encoder out = new Encoder();
    state.encode(out);
    return new Disks(out.toBytes(), Map.copyOf(versions));
  }

  /** Starts again on these disks, or on empty ones for null. */
  void putBack(@Nullable Disks disks) {
    state =
        disks == null
            ? new LedgerState(Layout.EMPTY)
            : LedgerState.decode(new Decoder(disks.state));
    versions = new HashMap<>(disks == null ? Map.of() : disks.versions);
    start(null);
  }

  void override(List<String> waived) {
    start(new Command.Resume(simulator.random.nextLong() | 1, waived));
  }

  private void start(@Nullable Command ofOperator) {
    Host host = simulator.boot(SimulatedClient.LEDGER);
    execute(new Command.Open(storm.firstLayout));
    if (storm.keeps(Rule.ERAS)) {
      execute(new Command.Begin(simulator.random.nextLong() | 1));
    }
    if (ofOperator != null && execute(ofOperator) instanceof Outcome.Refused refused) {
      storm.broken.add(refused.message());
    }
    SimulatedMember life =
        new SimulatedMember(
            state,
            this::execute,
            ReplicaServer.witnesses(
                storm.network(host), storm.keeps(Rule.OUTSIDERS) ? LossStorm.NODES : List.of()),
            host,
            ofOperator);
    member = life;
    host.every(50, () -> life.step(storm.keeps(Rule.ROLL_CALL)));
    host.every(1_000, () -> execute(new Command.Tick()));
  }

  private Outcome execute(Command command) {
    long before = catalog().version();
    Outcome outcome =
        state.execute(
            switch (command) {
              case Command.Proceed proceed when !storm.keeps(Rule.HOLDS) ->
                  new Command.Proceed(proceed.readmitted(), List.of());
              default -> command;
            });
    if (catalog().version() > before) {
      versions.put(catalog().version(), command);
      if (command instanceof Command.Commit commit) {
        firstVersions.put(commit.record().id(), catalog().version());
      }
    }

    return outcome;
  }

  @Override
  public long stoppedAt(List<ReplicaReport> replicas) {
    if (isReady()) {
      throw new HindsightException(ErrorCode.CONFLICT, "the ledger is working");
    }
    return catalog().version();
  }

  @Override
  public Remains remains() {
    return state.remains();
  }

  @Override
  public Mark markAfter(long version) {
    return new Mark(
        simulator.random.nextLong() | 1, Math.max(version, catalog().version()) + Eras.GAP);
  }

  @Override
  public void rebuild(Command.Restore restore, List<ReplicaReport> replicas) {
    start(restore);
  }

  /** A client in one run of a process. */
  final class Client extends SimulatedClient {
    private final List<CommitListener> listeners = new ArrayList<>();
    private Command last;
    private Map<Long, Command> followed = Map.of();

    Client(Host host) {
      super(simulator, host);
    }

    private static <T> CompletableFuture<T> waiting() {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "it is waiting"));
    }

    private <T> CompletableFuture<T> lookUp(BooleanSupplier answers, Supplier<T> handler) {
      return lookUp(
          TIMEOUT_MILLIS,
          () ->
              answers.getAsBoolean()
                  ? CompletableFuture.supplyAsync(handler, Runnable::run)
                  : waiting());
    }

    @Override
    public CompletableFuture<Catalog> snapshot() {
      return lookUp(() -> isReady() && isBelieved(), () -> Map.entry(catalog(), versions))
          .thenApply(answer -> follow(answer.getKey(), answer.getValue()));
    }

    private boolean isBelieved() {
      if (latest == null
          || new Introduction(Eras.of(catalog()), catalog().version()).agreesWith(latest)) {
        return latest == null || catalog().version() >= latest.version();
      }
      member.hear(
          host.name, new Testimony(0, new Mark(Eras.of(latest).current(), latest.version())));
      return false;
    }

    private Catalog follow(Catalog catalog, Map<Long, Command> history) {
      if (latest == null || catalog.version() > latest.version()) {
        if (latest != null
            && catalog.version() - latest.version() < Eras.GAP / 2
            && !Objects.equals(last, history.get(latest.version()))) {
          storm.broken.add(
              host.name + " follows two histories through version " + latest.version());
        }
        latest = catalog;
        followed = history;
        last = history.get(catalog.version());
        listeners.forEach(listener -> listener.jumped(catalog));
      }
      return latest;
    }

    Command commandAt(long version) {
      return followed.get(version);
    }

    @Override
    public CompletableFuture<Outcome> submit(Command command) {
      if (command instanceof Command.Amend amend && latest != null) {
        Waivers.requireAllowed(latest, amend.change());
      }
      // The client's own choice of an id is not from the seed.
      Command seeded =
          command instanceof Command.Amend(WriteId id, Change change)
              ? new Command.Amend(new WriteId(id.begin(), simulator.random.nextLong(), 0), change)
              : command;
      return send(
          seeded,
          TIMEOUT_MILLIS,
          () -> isReady() ? member.submit(seeded, storm.keeps(Rule.NOTARY)) : waiting());
    }

    @Override
    public CompletableFuture<ShardCommits> commits(int shard, long after, long epoch, long wait) {
      return lookUp(LosableLedger.this::isReady, () -> state.commits(shard, after))
          .thenApply(commits -> storm.keeps(Rule.GAPS) ? commits : withoutGaps(commits));
    }

    private static ShardCommits withoutGaps(ShardCommits all) {
      return new ShardCommits(
          all.links(),
          all.lastCommit(),
          all.truncatedThrough(),
          all.layoutEpoch(),
          all.floor(),
          all.confirmed(),
          all.era(),
          List.of(),
          all.carried());
    }

    @Override
    public CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
      return lookUp(() -> true, () -> catalog().layout());
    }

    @Override
    public CompletableFuture<Dossier> dossier(Dossier.Request request) {
      return lookUp(
              () -> {
                member.hear(request.node(), request.testimony());
                return isReady() && catalog().version() >= request.leastVersion();
              },
              () -> state.dossier(request).get())
          .thenApply(dossier -> storm.keeps(Rule.KEYS) ? dossier : dossier.with(null));
    }

    @Override
    public void listen(CommitListener listener) {
      listeners.add(listener);
    }
  }
}
