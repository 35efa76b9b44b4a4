package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.replica.SimulatedDisk.Platter;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.LogEntry;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.simulation.Simulator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Keeps one real {@link Replica} running, as a {@link HostedShard} does with a thread and files.
 */
final class SimulatedShard {
  private static final long RETRY_MICROS = 400_000;
  private static final long ROUND_MILLIS = 2_000;

  /** Null between two lives. */
  Replica replica;

  SimulatedDisk disk;
  private final SimulatedNode node;
  private final Simulator.Host host;
  private final ReplicaContext world;
  private final int id;
  private Layout layout;
  private boolean stopped;

  SimulatedShard(SimulatedNode node, ReplicaContext world, Layout layout, int id) {
    this.node = node;
    this.world = world;
    this.layout = layout;
    this.id = id;
    host = node.host();
    host.soon(() -> join(node.random().nextLong()));
    host.every(ROUND_MILLIS, () -> Optional.ofNullable(replica).ifPresent(Replica::tick));
  }

  void place(Layout next) {
    layout = next;
    if (replica != null) {
      replica.place(next);
    }
  }

  void stop() {
    stopped = true;
    if (replica != null) {
      replica.stop(new HindsightException(ErrorCode.NOT_READY, "the replica is stopping"));
    }
  }

  private void join(long nonce) {
    if (!stopped) {
      OpenPermission.ask(world, layout, id, nonce)
          .whenComplete(
              (granted, failure) -> {
                if (failure == null) {
                  Layout known = layout;
                  claim(known, granted.timeline())
                      .thenCompose(platter -> live(known, platter, granted))
                      .whenComplete((_, _) -> joinLater(node.random().nextLong()));
                } else {
                  joinLater(
                      HindsightException.of(failure).code() == ErrorCode.CONFLICT
                          ? node.random().nextLong()
                          : nonce);
                }
              });
    }
  }

  private void joinLater(long nonce) {
    host.afterMicros(RETRY_MICROS, () -> join(nonce));
  }

  private void require(boolean condition) {
    if (stopped || !condition) {
      throw new HindsightException(ErrorCode.NOT_READY, "the layout has changed");
    }
  }

  private Platter platter() {
    require(true);
    return node.platters().computeIfAbsent(id, _ -> new Platter());
  }

  private CompletableFuture<Platter> claim(Layout known, Timeline timeline) {
    Provenance wanted = Provenance.of(known, id, host.self(), timeline);
    CompletableFuture<?> own =
        CompletableFuture.completedFuture(timeline)
            .thenCompose(this::lastSharedCommit)
            .thenCompose(
                shared -> {
                  if (shared >= platter().lastCommit() && !node.isLeftBehind(id, known, timeline)) {
                    return CompletableFuture.completedFuture(null);
                  }
                  return world
                      .ledger()
                      .snapshot()
                      .thenAccept(
                          catalog -> {
                            require(
                                catalog.timeline().name() == timeline.name()
                                    && catalog.layout().epoch() == known.epoch());
                            rewind(
                                known,
                                timeline,
                                version -> version > shared || timeline.skipped(version));
                          });
                });
    return own.thenCompose(
            _ -> {
              Provenance found = platter().provenance;
              return found != null && found.mirror() && !wanted.mirror()
                  ? world.barriers().pass(known.shard(id).store())
                  : CompletableFuture.completedFuture(true);
            })
        .thenApply(
            _ -> {
              platter().provenance = wanted;
              return platter();
            });
  }

  private CompletableFuture<Long> lastSharedCommit(Timeline timeline) {
    Provenance found = platter().provenance;
    return found == null || found.history() == timeline.name()
        ? CompletableFuture.completedFuture(Long.MAX_VALUE)
        : new CommonPast(
                world.ledger(),
                id,
                timeline,
                SimulatedDisk.versionOf(platter().flushed),
                found.mirror())
            .end(platter().links());
  }

  private void rewind(Layout known, Timeline timeline, LongPredicate lost) {
    Platter old = node.platters().remove(id);
    if (!lost.test(SimulatedDisk.versionOf(old.flushed))
        && !Provenance.isOfAnotherShard(old.provenance, id, old.lastCommit(), known, timeline)) {
      old.log.removeIf(
          entry ->
              entry instanceof LogEntry.Applied(Commit commit)
                  && lost.test(commit.link().version()));
      old.provenance = null;
      node.platters().put(id, old);
    }
  }

  private CompletableFuture<?> live(Layout known, Platter platter, Outcome.Incarnation granted) {
    Shard placed = known.shard(id);
    disk =
        new SimulatedDisk(
            node,
            platter,
            commit -> {
              if (!placed.isMirror(host.self())) {
                node.observer().applies(known.store(placed.store()).name(), commit.link());
              }
            });
    Replica life = new Replica(world, known, id, disk, granted);
    replica = life;
    life.place(layout);
    life.start();
    return life.ended()
        .thenAccept(
            cause -> {
              replica = null;
              disk.close();
              if (cause.code() != ErrorCode.NOT_READY) {
                node.observer()
                    .failed(
                        "shard %d on %s stopped: %s"
                            .formatted(id, host.self(), cause.getMessage()));
              }
            });
  }
}
