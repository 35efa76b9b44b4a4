package dev.hindsight.replica;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.replica.folder.PullResponse;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * One incarnation of one replica of a shard. Its methods are for any thread.
 *
 * <pre>
 * CATCHING_UP --durably at the start of its incarnation--> SERVING
 *    either --stop, damage, a newer incarnation, a fence, or another history--> ENDED
 * </pre>
 *
 * <p>It answers only its own history, and peers also while it catches up. A start or a repair makes
 * a new object.
 */
final class Replica {
  enum State {
    CATCHING_UP,
    SERVING,
    ENDED
  }

  /** The ledger holds 8 MiB of a shard's writes until they are reported, and then refuses more. */
  private static final long REPORTED_EVERY_BYTES = 1 << 20;

  /** A commit goes unheard only if its delivery was lost, and no other has followed. */
  private static final int TICKS_PER_POLL = 5;

  /** Fewer cost less if each fetches its commits than if every commit is delivered at once. */
  private static final int MANY_READS_PER_TICK = 16;

  private static final long BACKLOG_POLL_MILLIS = 200;

  private final ReplicaContext world;
  private final int shard;
  private final ShardDisk disk;
  private final SerialExecutor serial =
      new SerialExecutor(failure -> end(HindsightException.of(failure)));
  private final PendingCommits pendingCommits;
  private final Evictions evictions;
  private final ShardCatchUp catchUp;
  private final String store;
  private final boolean mirror;
  private final CommitWaits waits = new CommitWaits(this::notReady);
  private final CompletableFuture<HindsightException> ended = new CompletableFuture<>();

  /** A commit that is known to be synced. Writers ask after it again, and need no further sync. */
  private final AtomicLong durable = new AtomicLong();

  private final long incarnation;
  private final long servesFrom;
  private final Ancestry ancestry;
  private long reportedBytes;
  private long reported = -1;
  private long ticks;
  private long appliedAtTick = -1;
  private boolean doubtedSinceTick;
  private boolean reporting;
  private boolean syncing;
  private boolean getsBatches;
  private boolean skippedReport;

  /** Counted only up to many, so that readers do not contend for it. */
  private final AtomicInteger reads = new AtomicInteger();

  private volatile boolean wasOftenRead;
  private volatile State state = State.CATCHING_UP;
  private volatile boolean votes;

  /** The last commit applied while serving, and otherwise -1. */
  private volatile long readable = -1;

  /** See {@link OpenPermission} for the incarnation, and {@code Provenance} for the disk. */
  Replica(
      ReplicaContext world, Layout layout, int shard, ShardDisk disk, Outcome.Incarnation granted) {
    this.world = world;
    this.shard = shard;
    this.disk = disk;
    incarnation = granted.incarnation();
    servesFrom = granted.lastCommit();
    ancestry = granted.timeline().ancestry();
    Shard placed = layout.shard(shard);
    store = layout.store(placed.store()).name();
    mirror = placed.isMirror(world.network().self());
    votes = placed.voters().contains(world.network().self());
    pendingCommits = new PendingCommits(disk, world.timers());
    pendingCommits.allow(mirror ? Long.MAX_VALUE : 0);
    evictions = new Evictions(world, pendingCommits, serial, () -> passBarrier(placed.store()));
    catchUp =
        new ShardCatchUp(
            world, layout, shard, history(), disk, pendingCommits, serial, new Progress());
  }

  private final class Progress implements ShardCatchUp.Listener {
    @Override
    public void progressed() {
      publish();
    }

    @Override
    public boolean believes(ShardCommits answer) {
      if (answer.floor() == 0 || answer.lastCommit() < reported) {
        // Its store may be out of service, or the ledger have lost data. A report finds out.
        reported = -1;
      }
      return answers(answer.history());
    }

    @Override
    public void orphaned(WriteId id) {
      evictions.condemn(id);
    }
  }

  void start() {
    whileAlive(
        () -> {
          if (pendingCommits.applied() > servesFrom) {
            end(
                new HindsightException(
                    ErrorCode.UNSUPPORTED,
                    "it holds commit %d, but the ledger's last is %d: its folder is of another cluster, or the ledger and its keepers have lost data"
                        .formatted(pendingCommits.applied(), servesFrom)));
            return;
          }
          pendingCommits.heardOf(servesFrom);
          publish();
          catchUp.poll();
          catchUp.advance(true);
        });
  }

  long history() {
    return ancestry.name();
  }

  /**
   * Whether it may act on the word of a history. It ends if the node has left its own, or if the
   * other is not one that its own has replaced. It takes no lock.
   */
  boolean answers(long other) {
    String objection = OpenPermission.objection(world.notes().get(), store, history());
    if (!objection.isEmpty()) {
      stop(new HindsightException(ErrorCode.NOT_READY, objection));
    } else if (other != history() && !ancestry.replaced().contains(other)) {
      stop(new HindsightException(ErrorCode.NOT_READY, "a forced start has begun another history"));
    }
    return objection.isEmpty() && other == history();
  }

  /** Fails as {@code NOT_READY} unless it {@link #answers} a history. */
  void require(long other) {
    if (!answers(other)) {
      throw new HindsightException(
          ErrorCode.NOT_READY, describe() + " is of another history than the request");
    }
  }

  /** Fails if its data may now hold more than the borrower may have. */
  void requireLendable(ReplicaRequest.Borrow request) {
    require(request.history());
    if (mirror && disk.applied() > request.held()) {
      throw new HindsightException(
          ErrorCode.NOT_READY, describe() + " is a mirror, and ahead of its store");
    }
  }

  /** It takes no lock. */
  boolean isServing() {
    return readable >= 0 && answers(history());
  }

  /**
   * A write that commits while most replicas lag is neither confirmed nor refused. It takes no
   * lock.
   */
  boolean takesWrites() {
    return hasApplied(waits.overdue()) && isServing();
  }

  State state() {
    return state;
  }

  /** Completes with the reason once this incarnation is over. */
  CompletableFuture<HindsightException> ended() {
    return ended;
  }

  /**
   * Only the history that gave an incarnation takes its report, so the barrier was not another's.
   */
  private CompletableFuture<Boolean> passBarrier(int storeId) {
    return world
        .barriers()
        .pass(storeId)
        .thenCompose(_ -> submitApplied(0))
        .thenApply(outcome -> outcome instanceof Outcome.Done && state != State.ENDED);
  }

  private CompletableFuture<Outcome> submitApplied(long version) {
    return world
        .ledger()
        .submit(
            new Command.Applied(new Holder(shard, world.network().self(), incarnation), version));
  }

  private void publish() {
    if (state == State.CATCHING_UP && pendingCommits.applied() >= servesFrom && !syncing) {
      // Once this replica serves, another may fail: what it fetched must outlive a power cut by
      // then.
      syncing = true;
      serial.when(disk.syncCaughtUp(catchUp.peers()), _ -> serve(), _ -> syncing = false);
    }
    if (state == State.SERVING) {
      readable = pendingCommits.applied();
      waits.applied(pendingCommits.applied());
      if (catchUp.carriedBytes() - reportedBytes >= REPORTED_EVERY_BYTES) {
        report();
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

  /** It takes no lock. */
  void noteRead() {
    if (reads.get() < MANY_READS_PER_TICK) {
      reads.incrementAndGet();
    }
  }

  /** It takes no lock. */
  boolean isOftenRead() {
    return wasOftenRead || reads.get() >= MANY_READS_PER_TICK;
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
    serial.execute(() -> await(commit, caughtUp));
    return caughtUp;
  }

  private void await(long commit, CompletableFuture<Void> caughtUp) {
    if (state != State.SERVING || waits.isFull()) {
      caughtUp.completeExceptionally(notReady());
    } else if (pendingCommits.applied() >= commit) {
      caughtUp.complete(null);
    } else {
      waits.add(commit, world.timers().nowMillis(), caughtUp);
      pendingCommits.heardOf(commit);
      catchUp.advance(getsBatches);
    }
  }

  /** Takes a step once a commit is applied, and then gives the incarnation. */
  private CompletableFuture<Long> after(long commit, Supplier<CompletableFuture<Void>> step) {
    CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    CompletableFuture<Long> done =
        caughtUp.thenComposeAsync(_ -> step.get(), serial).thenApply(_ -> incarnation);
    serial.execute(() -> await(commit, caughtUp));
    return done;
  }

  /** Gives the incarnation, once the batch is durable. */
  CompletableFuture<Long> stage(ReplicaRequest.Stage request) {
    require(request.history());
    return after(
        0,
        () -> {
          CompletableFuture<Void> room = evictions.makeRoom();
          return room.isDone() ? hold(request) : room.thenComposeAsync(_ -> hold(request), serial);
        });
  }

  private CompletableFuture<Void> hold(ReplicaRequest.Stage request) {
    boolean isLoad = request.batch().hasFiles();
    if (state != State.SERVING || !(hasApplied(waits.overdue()) || (isLoad && hasBacklog()))) {
      throw notReady();
    }
    if (pendingCommits.isFull()) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, describe() + " holds too many uncommitted writes");
    }
    pendingCommits.hold(request.id(), request.batch());
    CompletableFuture<Void> held = disk.stage(request.id(), request.batch(), catchUp.peers());
    disk.sync();
    catchUp.advance(false);
    return isLoad ? held.thenCompose(_ -> endOfBacklog(new CompletableFuture<>())) : held;
  }

  /** Whether it is late only because earlier commits take long. A load then waits its turn. */
  private boolean hasBacklog() {
    return state == State.SERVING && !hasApplied(waits.overdue()) && catchUp.isBusy();
  }

  private CompletableFuture<Void> endOfBacklog(CompletableFuture<Void> end) {
    serial.execute(
        () -> {
          if (hasBacklog()) {
            world.timers().afterMillis(BACKLOG_POLL_MILLIS, () -> endOfBacklog(end));
          } else {
            end.complete(null);
          }
        });
    return end;
  }

  /** Gives the incarnation, once this commit is applied and that is durable. */
  CompletableFuture<Long> confirm(ReplicaRequest.Confirm request) {
    require(request.history());
    return confirm(request.version());
  }

  private CompletableFuture<Long> confirm(long commit) {
    return after(
        commit,
        () -> {
          if (state != State.SERVING) {
            throw notReady();
          }
          return commit <= durable.get() ? CompletableFuture.completedFuture(null) : sync();
        });
  }

  private CompletableFuture<Void> sync() {
    long applied = pendingCommits.applied();
    return disk.sync().thenRun(() -> durable.accumulateAndGet(applied, Math::max));
  }

  /** Takes some of its shard's commits, in order. Their history must be one that it answers. */
  void deliver(List<Delivery.Item> items, boolean batched) {
    whileAlive(
        () -> {
          getsBatches = batched;
          catchUp.take(items);
        });
  }

  /**
   * Gives whether it has applied and synced a commit. Nobody waits for a follower, so that says no.
   */
  CompletableFuture<Boolean> secure(long commit) {
    return votes
        ? confirm(commit).handle((_, failure) -> failure == null)
        : CompletableFuture.completedFuture(false);
  }

  void discard(ReplicaRequest.Discard request) {
    require(request.history());
    whileAlive(
        () -> {
          evictions.condemn(request.id());
          // The write may have been refused because this incarnation is over: a report finds out.
          reported = -1;
          if (state == State.SERVING && !doubtedSinceTick) {
            doubtedSinceTick = true;
            report();
          }
        });
  }

  CompletableFuture<PullResponse> pull(ReplicaRequest.Pull pull) {
    require(pull.history());
    return CompletableFuture.supplyAsync(
            () -> {
              if (state == State.ENDED) {
                throw notReady();
              }
              return new PullResponse(
                  pendingCommits.applied(), mirror, List.of(), pendingCommits.find(pull.wanted()));
            },
            serial)
        .thenCompose(
            known ->
                known.applied() <= pull.afterVersion()
                    ? CompletableFuture.completedFuture(known)
                    : disk.history(pull.afterVersion())
                        .thenApply(
                            commits ->
                                new PullResponse(
                                    known.applied(), mirror, commits, known.staged())));
  }

  void place(Layout layout) {
    whileAlive(
        () -> {
          Shard placed = layout.shard(shard);
          String self = world.network().self();
          if (placed.nodes().contains(self) && placed.isMirror(self) != mirror) {
            end(
                new HindsightException(
                    ErrorCode.NOT_READY, "it has become, or ceased to be, a mirror"));
            return;
          }
          votes = placed.voters().contains(self);
          catchUp.place(layout);
          reported = -1;
        });
  }

  /** The periodic duties. Call it every second or two. */
  void tick() {
    whileAlive(
        () -> {
          waits.failLate(world.timers().nowMillis());
          doubtedSinceTick = false;
          wasOftenRead = reads.getAndSet(0) >= MANY_READS_PER_TICK;
          if (answers(history())) {
            publish();
            evictions.sweep();
            boolean stalled =
                appliedAtTick == pendingCommits.applied() && pendingCommits.holdsBatches();
            boolean streaming =
                getsBatches && appliedAtTick != pendingCommits.applied() && reported >= 0;
            appliedAtTick = pendingCommits.applied();
            // A report costs a sync and a command. A busy shard also reports by its bytes.
            skippedReport = streaming && !skippedReport;
            if (!skippedReport) {
              report();
            }
            if (stalled || ticks++ % TICKS_PER_POLL == 0) {
              catchUp.poll();
            }
          }
        });
  }

  private void report() {
    long version = pendingCommits.applied();
    if (reporting || version == reported) {
      return;
    }
    reporting = true;
    reportedBytes = catchUp.carriedBytes();
    serial.when(
        sync().thenCompose(_ -> submitApplied(version)),
        outcome -> {
          reporting = false;
          if (!(outcome instanceof Outcome.Refused refused)) {
            reported = version;
          } else if (refused.reason() != Outcome.Reason.UNAVAILABLE) {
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
    waits.failAll();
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

  private HindsightException notReady() {
    return new HindsightException(ErrorCode.NOT_READY, describe() + " has not caught up");
  }

  private String describe() {
    return "shard id " + shard + " of store " + store + " on " + world.network().self();
  }
}
