package dev.hindsight.replica;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.replica.LossStorm.Rule;
import dev.hindsight.replica.SimulatedDisk.Platter;
import dev.hindsight.replica.Simulator.Host;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A replica node's folders and dossier in memory, kept as {@link Hosting} keeps them on disk. */
final class SimulatedNode {

  /** One shard's, with its last incarnation. That runs in a host of its own, to end by itself. */
  static final class Folder {
    final Platter platter = Platter.blank();
    boolean filling = true;
    Host host;
    SimulatedDisk disk;
    Replica replica;

    boolean isServing() {
      return host != null && !host.dead && replica.state() == Replica.State.SERVING;
    }

    void close() {
      filling &= !isServing();
      if (host != null) {
        host.dead = true;
      }
    }
  }

  final Map<Integer, Folder> folders = new TreeMap<>();
  private final LossStorm storm;
  private final Simulator simulator;
  private final String name;
  private Layout layout = Layout.EMPTY;
  private Mark furthest = Mark.NONE;
  private Dossier dossier = Dossier.EMPTY;
  private Host host;
  private LedgerClient ledger;
  private long hostedEpoch;

  SimulatedNode(LossStorm storm, String name) {
    this.storm = storm;
    this.name = name;
    simulator = storm.simulator;
  }

  Layout layout() {
    return layout;
  }

  long noted() {
    return dossier.mark().version();
  }

  boolean isUp() {
    return host != null && !host.dead;
  }

  void kill() {
    host.dead = true;
    folders.values().forEach(Folder::close);
  }

  void start() {
    host = simulator.boot(name);
    ledger = storm.ledger.new Client(host);
    hostedEpoch = -1;
    host.after(0, this::watch);
    host.every(200, this::watch);
    host.every(10_000, () -> note(0, true));
  }

  private void watch() {
    ledger.layout(hostedEpoch, 0).thenAccept(this::host);
  }

  private void host(Layout next) {
    if (next.epoch() < layout.epoch()) {
      note(0, true);
    } else if (next.epoch() > hostedEpoch) {
      layout = next;
      hostedEpoch = next.epoch();
      for (Shard shard : next.shardsOn(name)) {
        Folder folder =
            shard.retired()
                ? folders.get(shard.id())
                : folders.computeIfAbsent(shard.id(), _ -> new Folder());
        if (folder != null && (folder.host == null || folder.host.dead)) {
          open(shard.id(), folder);
        } else if (folder != null) {
          folder.replica.place(next);
        }
      }
      note(0, true);
    }
  }

  private void open(int shard, Folder folder) {
    folder.close();
    if (shard >= layout.shards().size()
        || !layout.shard(shard).nodes().contains(name)
        || hostedEpoch < 0) {
      return;
    }
    Host own = simulator.new Host(name);
    folder.host = own;
    folder.disk = new SimulatedDisk(simulator, own, folder.platter, storm::lender);
    LedgerClient client = storm.ledger.new Client(own);
    folder.replica =
        new Replica(
            new Surroundings(storm.network(own), client, own),
            layout,
            shard,
            folder.disk,
            simulator.random.nextLong());
    folder
        .replica
        .ended()
        .thenAccept(
            cause -> {
              long applied = folder.disk.applied();
              closed(folder);
              if (cause.code() == ErrorCode.UNSUPPORTED) {
                client
                    .commits(shard, applied, 0, 0)
                    .thenAccept(
                        commits -> {
                          if (commits.gaps().stream().anyMatch(gap -> gap.holds(applied))) {
                            folder.platter.flushed().clear();
                            folder.platter.log().clear();
                            folder.filling = true;
                          }
                        });
              }
              own.after(300, () -> open(shard, folder));
            });
    folder.replica.start();
    own.every(
        1_000,
        () -> {
          folder.filling &= !folder.isServing();
          folder.replica.tick();
        });
  }

  /** An orderly end syncs the log. */
  private static void closed(Folder folder) {
    folder.disk.syncsAtOnce = true;
    folder.disk.sync();
  }

  /** Forgets a log once the ledger says that no other shard needs its proofs. */
  void trim(int shard) {
    Folder folder = folders.get(shard);
    SimulatedDisk disk = folder.disk;
    long applied = folder.isServing() ? disk.applied() : 0;
    if (applied > 0) {
      ledger
          .submit(new Command.Settled(shard, 1, applied))
          .thenCompose(outcome -> ledger.amend(Dossier.PROVE).thenApply(_ -> outcome))
          .thenAccept(
              outcome -> {
                if ((outcome instanceof Outcome.Done || !storm.keeps(Rule.KEPT_LOGS))
                    && folder.disk == disk
                    && folder.isServing()
                    && disk.applied() == applied) {
                  disk.compact();
                }
              });
    }
  }

  /** Deletes the folders of shards that it has given up, or that were split, once others serve. */
  void evict() {
    note(0, true)
        .thenCompose(_ -> ledger.snapshot())
        .thenAccept(
            catalog -> {
              if (catalog.layout().epoch() == hostedEpoch) {
                folders
                    .entrySet()
                    .removeIf(
                        folder -> {
                          Shard shard = layout.shard(folder.getKey());
                          boolean gone =
                              (shard.retired() || !shard.nodes().contains(name))
                                  && layout.heirsOf(shard).stream().allMatch(storm::isServed);
                          if (gone) {
                            folder.getValue().close();
                          }
                          return gone;
                        });
              }
            });
  }

  private CompletableFuture<Void> note(long fact, boolean proofs) {
    Mark had = dossier.mark();
    return ledger
        .dossier(new Dossier.Request(name, testimony(), had, fact, proofs, Mark.NONE))
        .thenAccept(
            answer -> {
              if (!dossier.mark().equals(had)
                  && answer.mark().version() <= dossier.mark().version()) {
                return;
              }
              Dossier.Proofs old = requireNonNullElse(dossier.proofs(), Dossier.Proofs.NONE);
              Dossier.Proofs kept =
                  answer.proofs() == null
                          || answer.proofs().version() < old.version()
                          || !storm.keeps(Rule.PROOFS)
                      ? old
                      : answer.hasWaivers()
                          ? answer.proofs().and(old, answer.layout().epoch())
                          : answer.proofs();
              boolean all = answer.allHomes().length > 0;
              dossier =
                  answer
                      .succeeding(dossier)
                      .with(
                          all ? answer.allHomes() : dossier.allHomes(),
                          all
                              ? List.of()
                              : Stream.concat(
                                      dossier.moreHomes().stream(), answer.moreHomes().stream())
                                  .toList(),
                          kept)
                      .with(answer.keys() == null ? dossier.keys() : answer.keys());
              reach(answer.mark());
            });
  }

  private void reach(Mark mark) {
    furthest = mark.version() >= furthest.version() ? mark : furthest;
  }

  private Testimony testimony() {
    Map<Integer, Long> applied = new TreeMap<>();
    Set<Integer> filling = new TreeSet<>();
    folders.forEach(
        (shard, folder) -> {
          if (hostedEpoch >= 0 && folder.disk != null) {
            applied.put(
                shard, folder.host.dead ? reopened(folder).applied() : folder.replica.furthest());
          }
          if (folder.filling && !folder.isServing() && storm.keeps(Rule.FILLING)) {
            filling.add(shard);
          }
        });
    return new Testimony(layout.epoch(), furthest, applied, filling);
  }

  private SimulatedDisk reopened(Folder folder) {
    SimulatedDisk disk = new SimulatedDisk(simulator, host, folder.platter, storm::lender);
    disk.syncsAtOnce = true;
    return disk;
  }

  private byte[] survey(ReplicaRequest.Survey survey) {
    List<Inventory> found = new ArrayList<>();
    folders.forEach(
        (shard, folder) -> {
          boolean open = folder.host != null && !folder.host.dead;
          if (open && survey.fence()) {
            folder.close();
            closed(folder);
          }
          try {
            found.add(
                Inventory.take(
                    shard, open && !survey.fence() ? folder.disk : reopened(folder), survey));
          } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
          }
          if (open && survey.fence()) {
            open(shard, folder);
          }
        });
    return new LedgerRebuild.Answer(
            layout,
            DossierSummary.of(
                dossier,
                dossier.allHomes().length > 0,
                furthest.version(),
                requireNonNullElse(dossier.proofs(), Dossier.Proofs.NONE).version(),
                requireNonNullElse(dossier.keys(), KeyTable.NONE).through().version()),
            found)
        .encode();
  }

  CompletableFuture<byte[]> handle(int shard, ReplicaRequest request) {
    Folder folder = folders.get(shard);
    if (request instanceof ReplicaRequest.Confirm(long version, boolean patient, WriteId id)
        && id != null
        && !storm.keeps(Rule.CONFIRMED_ID)) {
      return handle(shard, new ReplicaRequest.Confirm(version, patient));
    }
    return switch (request) {
      case ReplicaRequest.Survey survey -> CompletableFuture.completedFuture(survey(survey));
      case ReplicaRequest.Testify(long fact) ->
          (dossier.mark().version() >= fact
                  ? CompletableFuture.completedFuture(null)
                  : note(fact, false))
              .thenApply(_ -> testimony().encode(new Encoder()).toBytes());
      case ReplicaRequest.AnswerRoll _ -> {
        folders.values().stream()
            .filter(open -> open.replica != null)
            .forEach(open -> open.replica.doubt());
        yield handle(shard, new ReplicaRequest.Testify(0));
      }
      case ReplicaRequest.Note(Mark mark, Dossier.Proofs proofs) -> {
        if (!proofs.links().isEmpty()) {
          dossier =
              dossier.with(dossier.allHomes(), dossier.moreHomes(), proofs).with(dossier.keys());
        }
        reach(mark);
        yield CompletableFuture.completedFuture(new byte[0]);
      }
      case ReplicaRequest.ReadDossier _ ->
          CompletableFuture.completedFuture(dossier.encode(new Encoder()).toBytes());
      default ->
          folder == null || folder.host == null || folder.host.dead
              ? CompletableFuture.failedFuture(
                  new HindsightException(ErrorCode.NOT_READY, "it is not open"))
              : ReplicaServer.handle(folder.replica, request);
    };
  }
}
