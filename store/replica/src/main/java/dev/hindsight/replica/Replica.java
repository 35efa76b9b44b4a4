package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One incarnation of one copy of a shard. Its methods are for any thread.
 *
 * <pre>
 * JOINING --incarnation--> CATCHING_UP --durably that far--> SERVING
 *    any state --stop, damage, or a newer incarnation--> ENDED
 * </pre>
 *
 * <p>It answers peers in every state but the last. A start or a repair makes a new object.
 */
final class Replica {
  enum State {
    JOINING,
    CATCHING_UP,
    SERVING,
    ENDED
  }

  private static final long JOIN_RETRY_MILLIS = 100;
  private static final long READER_WAIT_MILLIS = 5_000;
  private static final int MAX_READERS = 16_384;

  /**
   * Unless a batch waits here while nothing is applied, a commit goes unheard only if both its
   * batch and its hint were lost.
   */
  private static final int TICKS_PER_POLL = 5;

  private record Reader(long commit, long deadlineMillis, CompletableFuture<Void> caughtUp) {}

  private final Surroundings world;
  private final int shard;
  private final ShardDisk disk;
  private final Serial serial = new Serial(failure -> end(HindsightException.of(failure)));
  private final Backlog backlog;
  private final Evictions evictions;
  private final ShardCatchUp catchUp;
  private final SharedSyncs syncs;
  private final PriorityQueue<Reader> readers =
      new PriorityQueue<>(Comparator.comparingLong(Reader::commit));
  private final CompletableFuture<HindsightException> ended = new CompletableFuture<>();

  /** A commit that is known to be synced. Readers ask after it again, and need no further sync. */
  private final AtomicLong durable = new AtomicLong();

  private final long nonce;
  private final long appliedAtStart;
  private long incarnation;
  private long servesFrom;

  /** What gateways say of versions below this is not believed. */
  private long floor = Long.MAX_VALUE;

  private long reported = -1;
  private long ticks;
  private long appliedAtTick = -1;
  private boolean doubtedSinceTick;
  private boolean reporting;
  private boolean syncing;
  private volatile State state = State.JOINING;

  /** The last commit applied while serving, and otherwise -1. */
  private volatile long readable = -1;

  /** The nonce must be random. */
  Replica(Surroundings world, Layout layout, int shard, ShardDisk disk, long nonce) {
    this.world = world;
    this.shard = shard;
    this.disk = disk;
    this.nonce = nonce;
    appliedAtStart = disk.applied();
    backlog = new Backlog(disk, world.timers());
    evictions = new Evictions(world, backlog, serial);
    syncs = new SharedSyncs(disk, world.timers(), serial);
    catchUp = new ShardCatchUp(world, layout, shard, disk, backlog, serial, this::publish);
  }

  void start() {
    serial.execute(this::join);
  }

  State state() {
    return state;
  }

  /** Completes with the reason once this incarnation is over. */
  CompletableFuture<HindsightException> ended() {
    return ended;
  }

  private void join() {
    if (state == State.JOINING) {
      serial.when(
          world.ledger().submit(new Command.Incarnate(shard, world.network().self(), nonce)),
          this::joined,
          _ -> world.timers().after(JOIN_RETRY_MILLIS, this::start));
    }
  }

  private void joined(Outcome outcome) {
    if (state != State.JOINING) {
      return;
    }
    if (!(outcome instanceof Outcome.Incarnation(long number, long lastCommit, long lowest))) {
      end(new HindsightException(ErrorCode.NOT_READY, "the ledger answered " + outcome));
    } else if (appliedAtStart > lastCommit) {
      incarnation = number;
      objectTo(lastCommit);
    } else {
      incarnation = number;
      servesFrom = lastCommit;
      floor = lowest;
      state = State.CATCHING_UP;
      catchUp.endsAt(lastCommit, lowest);
      publish();
      catchUp.poll();
      catchUp.advance(true);
    }
  }

  /** Tells a ledger that lacks this folder's commits, so that it stops serving an empty store. */
  private void objectTo(long lastCommit) {
    HindsightException reason =
        new HindsightException(
            ErrorCode.UNSUPPORTED,
            "it holds commit %d, but the ledger's last is %d: rebuild the ledger if it has lost data"
                .formatted(appliedAtStart, lastCommit));
    serial.when(submitApplied(appliedAtStart), _ -> end(reason), _ -> end(reason));
  }

  private CompletableFuture<Outcome> submitApplied(long version) {
    return world
        .ledger()
        .submitPatiently(
            new Command.Applied(new Holder(shard, world.network().self(), incarnation), version));
  }

  private void publish() {
    if (state == State.CATCHING_UP && backlog.applied() >= servesFrom && !syncing) {
      // Once this replica serves, another may fail: what it fetched must outlive a power cut by
      // then.
      syncing = true;
      serial.when(disk.syncCaughtUp(catchUp.peers()), _ -> serve(), _ -> syncing = false);
    }
    if (state == State.SERVING) {
      readable = backlog.applied();
      while (!readers.isEmpty() && readers.element().commit() <= backlog.applied()) {
        readers.remove().caughtUp().complete(null);
      }
    }
  }

  private void serve() {
    if (state == State.CATCHING_UP) {
      state = State.SERVING;
      publish();
      report();
    }
  }

  /**
   * The last commit that it has applied, or will apply without asking once it has those before. A
   * ledger that lacks it must not give that version out again.
   */
  long furthest() {
    return Math.max(disk.applied(), state == State.ENDED ? 0 : backlog.lastLinked());
  }

  /**
   * For a roll call: from its completion on, {@link #furthest} grows only by commits of the ledger
   * as it is now.
   */
  CompletableFuture<Void> doubt() {
    return CompletableFuture.runAsync(catchUp::doubt, serial);
  }

  /** Whether a query that needs this commit can be answered now. It takes no lock. */
  boolean hasApplied(long commit) {
    return readable >= commit;
  }

  /** Gives the last commit applied, or fails as {@code NOT_READY} if it is not serving. */
  CompletableFuture<Long> probe() {
    long commit = readable;
    return commit < 0
        ? CompletableFuture.failedFuture(notReady())
        : CompletableFuture.completedFuture(commit);
  }

  /** Completes once a commit is applied. It fails as {@code NOT_READY} if that takes long. */
  CompletableFuture<Void> awaitApplied(long commit) {
    CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    serial.execute(() -> await(commit, true, caughtUp));
    return caughtUp;
  }

  private void await(long commit, boolean urgent, CompletableFuture<Void> caughtUp) {
    if (state != State.SERVING || readers.size() >= MAX_READERS) {
      caughtUp.completeExceptionally(notReady());
    } else if (backlog.applied() >= commit) {
      caughtUp.complete(null);
    } else {
      readers.add(new Reader(commit, world.timers().nowMillis() + READER_WAIT_MILLIS, caughtUp));
      backlog.heardOf(commit);
      catchUp.advance(urgent && catchUp.mayHurry());
    }
  }

  /** Takes a step once a commit is applied, and then gives the incarnation. */
  private CompletableFuture<Long> after(long commit, Supplier<CompletableFuture<Void>> step) {
    CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    CompletableFuture<Long> done =
        caughtUp.thenComposeAsync(_ -> step.get(), serial).thenApply(_ -> incarnation);
    serial.execute(() -> await(commit, false, caughtUp));
    return done;
  }

  /** Gives the incarnation, once the batch is durable. */
  CompletableFuture<Long> stage(ReplicaRequest.Stage request) {
    return after(
        request.buildsOn(),
        () -> {
          CompletableFuture<Void> room = evictions.makeRoom();
          return room.isDone() ? hold(request) : room.thenComposeAsync(_ -> hold(request), serial);
        });
  }

  private CompletableFuture<Void> hold(ReplicaRequest.Stage request) {
    if (state != State.SERVING) {
      throw notReady();
    }
    if (backlog.isFull()) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, describe() + " holds too many uncommitted writes");
    }
    backlog.hold(request.id(), request.batch());
    CompletableFuture<Void> held = disk.stage(request.id(), request.batch(), catchUp.peers());
    syncs.forBatch(request.patient());
    catchUp.advance(false);
    return held;
  }

  /** Gives the incarnation, once this commit is applied and that is durable. */
  CompletableFuture<Long> confirm(ReplicaRequest.Confirm request) {
    long commit = request.version();
    return after(
        commit,
        () -> {
          if (state != State.SERVING
              || commit < floor
              || !backlog.mayHaveApplied(commit, request.id())) {
            throw notReady();
          }
          if (commit <= durable.get()) {
            return CompletableFuture.completedFuture(null);
          }
          long applied = backlog.applied();
          CompletableFuture<Void> synced = disk.nextSync();
          synced.thenRun(() -> durable.accumulateAndGet(applied, Math::max));
          syncs.forCommit(request.patient());
          return synced;
        });
  }

  void notice(ReplicaRequest.Notice notice) {
    whileAlive(
        () -> {
          if (notice.link().version() >= floor) {
            catchUp.hear(notice);
          }
        });
  }

  void discard(WriteId id) {
    whileAlive(
        () -> {
          backlog.drop(id);
          // The write may have been refused because this incarnation is over: a report finds out.
          reported = -1;
          if (state == State.SERVING && !doubtedSinceTick) {
            doubtedSinceTick = true;
            report();
          }
        });
  }

  CompletableFuture<Pulled> pull(ReplicaRequest.Pull pull) {
    return CompletableFuture.supplyAsync(
            () -> {
              if (state == State.ENDED) {
                throw notReady();
              }
              return new Pulled(backlog.applied(), List.of(), backlog.find(pull.wanted()));
            },
            serial)
        .thenCompose(
            known ->
                known.applied() <= pull.afterVersion()
                    ? CompletableFuture.completedFuture(known)
                    : disk.history(pull.afterVersion())
                        .thenApply(
                            commits -> new Pulled(known.applied(), commits, known.staged())));
  }

  void place(Layout layout) {
    whileAlive(
        () -> {
          catchUp.place(layout);
          reported = -1;
        });
  }

  /** The periodic duties. Call it every second or two. */
  void tick() {
    whileAlive(
        () -> {
          long now = world.timers().nowMillis();
          failReaders(reader -> reader.deadlineMillis() <= now);
          doubtedSinceTick = false;
          if (state != State.JOINING) {
            publish();
            if (catchUp.ledgerSeemsBehind()) {
              // Mostly a lagging member. If the ledger has lost data, it will refuse the report.
              reported = -1;
            }
            boolean stalled = appliedAtTick == backlog.applied() && backlog.holdsBatches();
            appliedAtTick = backlog.applied();
            report();
            if (stalled || catchUp.isDoubting() || ticks++ % TICKS_PER_POLL == 0) {
              catchUp.poll();
            }
          }
        });
  }

  private void report() {
    long version = backlog.applied();
    if (reporting || version == reported) {
      return;
    }
    reporting = true;

    serial.when(
        syncs.now().thenCompose(_ -> submitApplied(version)),
        outcome -> {
          reporting = false;
          reported = version;
          if (outcome instanceof Outcome.Refused refused) {
            end(new HindsightException(ErrorCode.NOT_READY, refused.message()));
          }
        },
        _ -> reporting = false);
  }

  /** Ends this incarnation. Readers are turned away from this call on. */
  void stop(HindsightException reason) {
    readable = -1;
    serial.execute(() -> end(reason));
  }

  private void end(HindsightException reason) {
    state = State.ENDED;
    readable = -1;
    catchUp.stop();
    failReaders(_ -> true);
    ended.complete(reason);
  }

  private void whileAlive(Runnable task) {
    serial.execute(
        () -> {
          if (state != State.ENDED) {
            task.run();
          }
        });
  }

  private void failReaders(Predicate<Reader> which) {
    List<Reader> failed = readers.stream().filter(which).toList();
    readers.removeIf(which);
    failed.forEach(reader -> reader.caughtUp().completeExceptionally(notReady()));
  }

  private HindsightException notReady() {
    return new HindsightException(ErrorCode.NOT_READY, describe() + " has not caught up");
  }

  private String describe() {
    return "shard " + shard + " on " + world.network().self();
  }
}
