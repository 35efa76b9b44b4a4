package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one shard running on this node. Its thread gets an incarnation, opens the folder, does the
 * periodic duties, and starts all over after damage or any other failure: a repair is a start.
 * Without an incarnation it leaves the folder untouched.
 */
final class HostedShard {
  private static final Logger LOG = LoggerFactory.getLogger(HostedShard.class);
  private static final long ROUND_MILLIS = 2_000;
  private static final long FIRST_JOIN_RETRY_MILLIS = 20;
  private static final long LAST_JOIN_RETRY_MILLIS = 400;
  private static final long FIRST_BACK_OFF_MILLIS = 50;
  private static final long LAST_BACK_OFF_MILLIS = 5_000;

  /** A half that does not serve by then is in trouble, which its node's state should show. */
  private static final long LONGEST_BIRTH_MILLIS = 30_000;

  /** One incarnation and its open folder. */
  record Life(Replica replica, LocalShard disk) {}

  private final ReplicaContext world;
  private final ShardFolders folders;
  private final LongSupplier keepersFirstEra;
  private final BooleanSupplier otherHalfGoesFirst;
  private final int shard;
  private final CompletableFuture<HindsightException> stopping = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  private Layout layout;
  private volatile @Nullable Life life;
  private volatile String trouble = "joining";
  private volatile long newbornUntilMillis = Long.MIN_VALUE;

  /**
   * Only below {@link LostCommits#SET_ASIDE_LEVEL}. If it then gets another incarnation, an
   * operator has chosen to go on without its commits.
   */
  private boolean hasFenced;

  private long eraOfLastLife;

  HostedShard(
      ReplicaContext world,
      ShardFolders folders,
      LongSupplier keepersFirstEra,
      BooleanSupplier otherHalfGoesFirst,
      Layout layout,
      int shard) {
    this.world = world;
    this.folders = folders;
    this.keepersFirstEra = keepersFirstEra;
    this.otherHalfGoesFirst = otherHalfGoesFirst;
    this.layout = layout;
    this.shard = shard;
  }

  void start() {
    Thread.ofPlatform().daemon().name("shard-" + shard).start(this::run);
  }

  /** Notes that it has just been split off from a shard that serves on this node. */
  void noteBirth() {
    newbornUntilMillis = world.timers().nowMillis() + LONGEST_BIRTH_MILLIS;
  }

  /** Whether that was a short while ago, and it has not failed since. */
  boolean isNewborn() {
    return world.timers().nowMillis() < newbornUntilMillis;
  }

  /** Null while the folder is being opened. */
  @Nullable Life life() {
    return life;
  }

  synchronized void place(Layout next) {
    layout = next;
    Life current = life;
    if (current != null) {
      current.replica().place(next);
    }
  }

  /** Completes once the folder is closed. */
  synchronized CompletableFuture<Boolean> stop() {
    stopping.complete(new HindsightException(ErrorCode.NOT_READY, "the replica is stopping"));
    Life current = life;
    if (current != null) {
      current.replica().stop(stopping.join());
    }
    return stopped;
  }

  /** Whether it has been split, so that only old snapshots and its children still read it. */
  boolean isRetired() {
    return layout().shard(shard).retired();
  }

  /** See {@code HistoryBackfill.isRefilling}. */
  boolean isRefilling() {
    Life current = life;
    return current != null && current.disk().past().backfill.isRefilling();
  }

  ShardStatus status() {
    Life current = life;
    if (current == null) {
      return new ShardStatus(shard, trouble, 0, 0);
    }
    String state =
        switch (current.replica().state()) {
          case CATCHING_UP -> "catching up";
          case SERVING -> ShardStatus.SERVING;
          case ENDED -> "opening";
        };
    return new ShardStatus(
        shard, state, current.disk().applied(), current.disk().store().diskBytes());
  }

  private void run() {
    long backOffMillis = 0;
    while (!Blocking.completes(stopping, backOffMillis)) {
      long began = world.timers().nowMillis();
      HindsightException cause;
      try {
        cause = live();
      } catch (IOException | RuntimeException | Error failure) {
        cause = HindsightException.of(failure);
      }
      newbornUntilMillis = Long.MIN_VALUE;
      if (!stopping.isDone()) {
        trouble = "failed: " + cause.getMessage();
        LOG.warn("shard id {} starts again: {}", shard, cause.getMessage(), cause.getCause());
      }
      boolean lasted = world.timers().nowMillis() - began > LAST_BACK_OFF_MILLIS;
      backOffMillis =
          lasted ? 0 : Math.clamp(2 * backOffMillis, FIRST_BACK_OFF_MILLIS, LAST_BACK_OFF_MILLIS);
    }
    stopped.complete(true);
  }

  /** Waits for an incarnation. It throws if the shard is stopped first. */
  private Outcome.Incarnation join(long nonce) {
    long restMillis = 0;
    while (!Blocking.completes(stopping, restMillis)) {
      try {
        return unlessStopped(OpenPermission.ask(world, layout(), shard, nonce));
      } catch (HindsightException refusal) {
        if (refusal.code() == ErrorCode.CONFLICT) {
          throw refusal;
        }
        trouble = "joining: " + refusal.getMessage();
      }
      restMillis = Math.clamp(restMillis * 5 / 4, FIRST_JOIN_RETRY_MILLIS, LAST_JOIN_RETRY_MILLIS);
    }
    throw stopping.join();
  }

  private <T> T unlessStopped(CompletableFuture<T> answer) {
    CompletableFuture<Boolean> over = answer.handle((_, _) -> true);
    while (!Blocking.completes(over, FIRST_BACK_OFF_MILLIS)) {
      if (stopping.isDone()) {
        throw stopping.join();
      }
    }
    return Fiber.await(answer);
  }

  /** Sees to it that the folder holds nothing but what this life may serve. */
  private void claimFolder(Layout known, Outcome.Incarnation granted) throws IOException {
    Timeline timeline = granted.timeline();
    Provenance wanted = Provenance.of(known, shard, world.network().self(), timeline);
    long keepers = keepersFirstEra.getAsLong();
    if (FirstEra.differ(keepers, timeline.firstEra())) {
      // A folder that names no cluster came with the keeper's files.
      label(keepers);
    }
    folders.setAsideIfForeign(shard, timeline.firstEra());
    if (holdsLegacyDroppedCommit()) {
      folders.setAside(shard);
    }
    LostShard lost = LostShard.in(folders.of(shard), known, timeline);
    if (lost != null) {
      unlessStopped(lost.fence(world.ledger(), known));
      folders.setAside(shard);
      throw new HindsightException(
          ErrorCode.NOT_READY, "its folder was of a shard that the ledger has lost");
    }
    long shared = lastSharedCommit(timeline);
    if (folders.isLeftBehind(shard, known, timeline)
        || (shared < Long.MAX_VALUE && shared < folders.lastCommit(shard))) {
      // A layout does not say which history it is of.
      Catalog catalog = unlessStopped(world.ledger().snapshot());
      if (catalog.timeline().name() != timeline.name()
          || catalog.layout().epoch() != known.epoch()) {
        throw new HindsightException(ErrorCode.NOT_READY, "the layout has changed");
      }
      folders.rewind(shard, known, timeline, shared);
    } else if (shared == Long.MAX_VALUE && folders.has(shard)) {
      requireNoLostCommit(known.shard(shard), granted);
    }
    hasFenced = false;
    Provenance found = folders.of(shard).provenance();
    if (found != null && found.mirror() && !wanted.mirror()) {
      unlessStopped(world.barriers().pass(known.shard(shard).store()));
    }
    if (!wanted.equals(found)) {
      folders.of(shard).note(wanted);
    }
  }

  /**
   * A commit that the ledger lacks may have been acknowledged, so it fences the store, unless the
   * folder may be another cluster's. A folder that is only ahead stays in place for the salvage.
   */
  private void requireNoLostCommit(Shard placed, Outcome.Incarnation granted) throws IOException {
    Timeline timeline = granted.timeline();
    long firstEra = folders.of(shard).firstEra();
    boolean isOwn = firstEra != FirstEra.UNKNOWN && firstEra == timeline.firstEra();
    boolean ahead = folders.lastCommit(shard) > granted.lastCommit();
    // The parts of a split shard have gone on from its last commit.
    boolean diverged =
        (ahead && isOwn && placed.retired() && !placed.isDropped())
            || (ahead && LostCommits.skip(folders.of(shard).links(), granted.lastCommit()))
            || hasDiverged(placed, timeline, isOwn);
    // Only a cold start can lose a commit. Without one, some file is not this folder's own.
    boolean mayHaveLost = timeline.eras().size() > 1;
    boolean fences =
        (diverged || ahead) && isOwn && mayHaveLost && !hasFenced && !placed.isDropped();
    if (fences) {
      unlessStopped(LostCommits.fence(world.ledger(), placed));
    }
    if (diverged || (ahead && isOwn && (hasFenced || !mayHaveLost))) {
      folders.setAside(shard);
    }
    hasFenced = fences && world.network().level() < LostCommits.SET_ASIDE_LEVEL;
    if (fences) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "it holds commits that the ledger and its keepers have lost, and has fenced its store");
    }
  }

  private boolean hasDiverged(Shard placed, Timeline timeline, boolean isOwn) {
    List<ShardCommits.Link> own = folders.of(shard).links();
    if (own.isEmpty()) {
      return false;
    }
    long last = own.getLast().version();
    long forgotten =
        unlessStopped(world.ledger().commits(shard, last, Long.MAX_VALUE, 0)).truncatedThrough();
    LostCommits commits = new LostCommits(placed, timeline, own);
    if (last > forgotten) {
      ShardCommits known =
          unlessStopped(world.ledger().commits(shard, forgotten, Long.MAX_VALUE, 0));
      if (known.history() == timeline.name() && commits.differFrom(known)) {
        return true;
      }
    }
    boolean ranThroughAColdStart = eraOfLastLife != 0 && eraOfLastLife != timeline.era();
    return (last < forgotten || !isOwn || ranThroughAColdStart)
        && commits.differFrom(new PeerFiles(world.network()));
  }

  private void label(long firstEra) throws IOException {
    if (world.network().level() >= FirstEra.LEVEL) {
      folders.label(shard, firstEra);
    }
  }

  /** Past all, unless the folder is of another history. */
  private long lastSharedCommit(Timeline timeline) {
    ShardFolder folder = folders.of(shard);
    Provenance found = folder.provenance();
    if (found == null || found.history() == timeline.name()) {
      return Long.MAX_VALUE;
    }
    return unlessStopped(
        new CommonPast(world.ledger(), shard, timeline, folder.flushedVersion(), found.mirror())
            .end(folder.links()));
  }

  /** An earlier release's folder may end in a commit that its ledger went on without. */
  private boolean holdsLegacyDroppedCommit() {
    return folders.has(shard)
        && folders.of(shard).provenance() == null
        && !unlessStopped(world.ledger().snapshot())
            .gapsAround(shard, folders.lastCommit(shard))
            .isEmpty();
  }

  /** Runs one incarnation, and returns what ended it. */
  private HindsightException live() throws IOException {
    long nonce = new SecureRandom().nextLong();
    Outcome.Incarnation granted = join(nonce);
    trouble = "opening";
    Layout known = layout();
    claimFolder(known, granted);
    eraOfLastLife = granted.timeline().era();
    try (LocalShard disk =
        new LocalShard(
            folders.of(shard).path(),
            known.shard(shard),
            granted.timeline().name(),
            world.network())) {
      if (disk.applied() <= granted.lastCommit()) {
        tidy(() -> label(granted.timeline().firstEra()));
      }
      Replica replica = begin(new Replica(world, known, shard, disk, granted), disk);
      try {
        ColdStartWatch watch =
            new ColdStartWatch(
                world,
                shard,
                folders.of(shard),
                new Life(replica, disk),
                nonce,
                granted.timeline().era());
        // Replicas that start together would otherwise all call on the ledger at once.
        long wait = ThreadLocalRandom.current().nextLong(ROUND_MILLIS);
        for (; !Blocking.completes(replica.ended(), wait); wait = ROUND_MILLIS) {
          replica.tick();
          watch.tick(layout());
          maintain(disk, replica);
          tidy(() -> label(granted.timeline().firstEra()));
        }
        return disk.failure().getNow(replica.ended().join());
      } finally {
        life = null;
        replica.stop(new HindsightException(ErrorCode.NOT_READY, "the replica is starting again"));
        replica.ended().join();
      }
    } finally {
      folders.changed(shard);
    }
  }

  private synchronized Layout layout() {
    return layout;
  }

  private synchronized Replica begin(Replica replica, LocalShard disk) {
    disk.failure().thenAccept(replica::stop);
    life = new Life(replica, disk);
    if (stopping.isDone()) {
      replica.stop(stopping.join());
    }
    replica.place(layout);
    replica.start();
    return replica;
  }

  private void maintain(LocalShard disk, Replica replica) {
    boolean caughtUp = replica.state() == Replica.State.SERVING;
    tidy(() -> disk.past().maintain(caughtUp, layout()));
    tidy(() -> disk.maintain(caughtUp));
    if (caughtUp && !disk.isInRange()) {
      disk.data().rewriteIfDue(otherHalfGoesFirst.getAsBoolean());
    }
  }

  private void tidy(Blocking.Step step) {
    try {
      step.run();
    } catch (IOException | HindsightException failure) {
      LOG.warn("shard id {} could not tidy its folder: {}", shard, failure.getMessage());
    }
  }
}
