package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.Keeper;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the layout on a thread of its own, and starts the shards that it gives this node. A
 * {@link ShardSweeper} ends those that it has lost.
 */
final class Hosting implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Hosting.class);
  private static final long LAYOUT_WAIT_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 100;

  private record Claim(int shard, long epoch) {}

  private final ReplicaContext world;
  private final ShardFolders folders;
  private final Keeper keeper;

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** By shard id. Replaced, never changed, so that readers need no lock. */
  private volatile @Nullable HostedShard[] shards = new HostedShard[0];

  private volatile int[] ids = {};
  private volatile @Nullable Layout followed;

  /** Ends the running wait for a new layout, if that is a long one. */
  private volatile CompletableFuture<Boolean> doubt = new CompletableFuture<>();

  /** Guarded by this object's lock. */
  private @Nullable Claim claim;

  Hosting(ReplicaContext world, ShardFolders folders, Keeper keeper) {
    this.world = world;
    this.folders = folders;
    this.keeper = keeper;
  }

  /** The listener hears of each look at the layout, at least every ten seconds or so. */
  void start(Runnable listener) {
    Thread.ofPlatform().daemon().name("layout-watch").start(() -> run(listener));
  }

  /** What it waits for, or nothing once all its shards serve and its keeper counts. */
  String awaited() {
    Layout layout = followed;
    KeeperMetadata metadata = keeper.metadata();
    if (layout == null || metadata == null) {
      return "the ledger";
    }
    List<String> awaited = new ArrayList<>();
    for (Shard shard : layout.shardsOn(world.network().self())) {
      HostedShard hosted = get(shard.id());
      if (hosted != null && !shard.retired() && !isServing(shard.id()) && !isBeingBorn(shard)) {
        awaited.add("shard %s (%s)".formatted(layout.nameOf(shard), hosted.status().state()));
      } else if (hosted != null && !shard.retired() && hosted.isRefilling()) {
        // It serves already, but whoever replaces nodes in turn must not go on to the next yet.
        awaited.add("the history of shard " + layout.nameOf(shard));
      }
    }
    if (awaited.isEmpty()
        && metadata.logState() != LogState.CURRENT
        && Roster.of(layout, 0).keepers().values().stream()
            .anyMatch(keepers -> keepers.contains(world.network().self()))) {
      return "the ledger's log, which it keeps";
    }
    return String.join(", ", awaited);
  }

  /**
   * Whether it is a half of a shard that this node has served up to the split, and still answers
   * from. Such a node has missed nothing, and a run of splits would otherwise keep it from ever
   * being ready.
   */
  private boolean isBeingBorn(Shard half) {
    HostedShard hosted = get(half.id());
    return hosted != null && hosted.isNewborn() && isServing(half.parent());
  }

  /** The one that it follows. */
  Layout layout() {
    return requireNonNullElse(followed, Layout.EMPTY);
  }

  long epoch() {
    Layout layout = followed;
    return layout == null ? -1 : layout.epoch();
  }

  @Nullable HostedShard get(int shard) {
    @Nullable HostedShard[] known = shards;
    return shard >= 0 && shard < known.length ? known[shard] : null;
  }

  /** Any shard of the layout that it follows. */
  @Nullable Shard find(int shard) {
    Layout layout = followed;
    return layout != null && shard >= 0 && shard < layout.shards().size()
        ? layout.shard(shard)
        : null;
  }

  /** Whether a shard was split or dropped, and is no longer here to be read. */
  boolean hasLetGo(int shard) {
    Shard known = find(shard);
    return get(shard) == null && known != null && known.retired();
  }

  /**
   * Hears of a request for a shard that it does not host. The member at which it waits for a new
   * layout may be paused, so it asks anew. It does not block.
   */
  void doubtLayout() {
    doubt.complete(true);
  }

  private Layout awaitLayout(long waitMillis) {
    CompletableFuture<Boolean> doubted = new CompletableFuture<>();
    doubt = doubted;
    CompletableFuture<Layout> answer = world.ledger().layout(epoch(), waitMillis);
    if (waitMillis > RETRY_MILLIS) {
      Fiber.await(CompletableFuture.anyOf(answer, doubted));
      answer = answer.isDone() ? answer : world.ledger().layout(epoch(), 0);
    }
    return Fiber.await(answer);
  }

  /** Of the shards that it hosts, and perhaps of some that it has stopped. Not to be changed. */
  int[] ids() {
    return ids;
  }

  Stream<HostedShard> all() {
    return Arrays.stream(ids).boxed().flatMap(id -> Stream.ofNullable(get(id)));
  }

  private void run(Runnable listener) {
    long waitMillis = LAYOUT_WAIT_MILLIS;
    for (long pause = 0; !Blocking.completes(closed, pause); pause = RETRY_MILLIS) {
      try {
        Layout layout = awaitLayout(waitMillis);
        // A store mostly holds a change a moment after it is made, and then folders can go.
        waitMillis =
            layout.epoch() > epoch() || doubt.isDone()
                ? RETRY_MILLIS
                : Math.min(4 * waitMillis, LAYOUT_WAIT_MILLIS);
        if (keeper.metadata() == null) {
          Fiber.await(keeper.open());
        }
        if (layout.epoch() < epoch()) {
          // Either that member lags, or the ledger has gone back to another history.
          layout = Fiber.await(world.ledger().snapshot()).layout();
        }
        host(layout);
        listener.run();
      } catch (HindsightException unreachable) {
        LOG.debug("no layout yet: {}", unreachable.getMessage());
      } catch (RuntimeException failure) {
        LOG.warn("the layout was not followed: {}", failure.toString());
      }
    }
  }

  private synchronized void host(Layout layout) {
    if (closed.isDone() || layout.epoch() == epoch()) {
      return;
    }
    Layout before = layout();
    for (Shard old : before.shards()) {
      if (get(old.id()) != null && !Provenance.Identity.of(before, old.id()).isIn(layout)) {
        stop(old.id()).join();
      }
    }
    place(layout, before);
  }

  private void place(Layout layout, Layout before) {
    @Nullable HostedShard[] next = Arrays.copyOf(shards, layout.shards().size());
    for (Shard shard : layout.shardsOn(world.network().self())) {
      HostedShard hosted = next[shard.id()];
      if (hosted != null) {
        hosted.place(layout);
      } else if ((claim == null || claim.shard() != shard.id())
          && (!shard.retired() || folders.has(shard.id()) || isSourceOfHeirs(layout, shard))) {
        hosted =
            new HostedShard(
                world,
                folders,
                keeper::firstEra,
                () -> otherHalfGoesFirst(layout, shard),
                layout,
                shard.id());
        if (isServing(shard.parent()) && shard.id() >= before.shards().size()) {
          hosted.noteBirth();
        }
        hosted.start();
        next[shard.id()] = hosted;
      }
    }
    shards = next;

    ids = IntStream.range(0, next.length).filter(id -> next[id] != null).toArray();
    followed = layout;
  }

  /**
   * All replicas rewrite the halves of a split in the same order. Where only one fits, it can then
   * be moved away to make room for the other.
   */
  private boolean otherHalfGoesFirst(Layout layout, Shard half) {
    return childrenOf(layout, layout.shard(half.parent()))
        .filter(other -> other.id() < half.id())
        .flatMap(other -> Stream.ofNullable(get(other.id())))
        .anyMatch(
            other -> {
              HostedShard.Life life = other.life();
              return life == null || life.disk().data().awaitsFirstRewrite();
            });
  }

  /** A split shard still names the nodes that its heirs have left. */
  private boolean isSourceOfHeirs(Layout layout, Shard shard) {
    return layout.heirsOf(shard).stream().anyMatch(this::isHere) && !hasHeirHere(layout, shard);
  }

  private boolean hasHeirHere(Layout layout, Shard shard) {
    return childrenOf(layout, shard)
        .anyMatch(child -> folders.has(child.id()) || hasHeirHere(layout, child));
  }

  static Stream<Shard> childrenOf(Layout layout, Shard shard) {
    return layout.shards().stream().filter(child -> child.parent() == shard.id());
  }

  boolean isHere(Shard shard) {
    return shard.nodes().contains(world.network().self());
  }

  boolean isServing(int shard) {
    HostedShard hosted = get(shard);
    return hosted != null && hosted.status().isServing();
  }

  /**
   * Keeps one shard from being started until {@link #release}, so that its folder can be deleted.
   * False unless the caller's layout is the one that it follows.
   */
  synchronized boolean claim(int shard, Layout known) {
    if (closed.isDone() || known.epoch() != epoch() || shard >= known.shards().size()) {
      doubtLayout();
      return false;
    }
    claim = new Claim(shard, known.epoch());
    return true;
  }

  /** Starts the claimed shard, if a layout that came meanwhile calls for that. */
  synchronized void release() {
    boolean outdated = requireNonNull(claim).epoch() != epoch();
    claim = null;
    if (outdated && !closed.isDone()) {
      place(layout(), layout());
    }
  }

  /** Runs a step on the folder of a shard that is not hosted, and cannot start meanwhile. */
  synchronized void unlessHosted(int shard, Blocking.Step step) throws IOException {
    if (get(shard) == null) {
      step.run();
    }
  }

  /** Stops a shard if it is hosted, runs a step on its folder, and starts it again. */
  synchronized void whileStopped(int shard, Blocking.Step step) throws IOException {
    if (closed.isDone() || (claim != null && claim.shard() == shard)) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "the folder of shard id %d on %s is in use; try again"
              .formatted(shard, world.network().self()));
    }
    boolean hosted = get(shard) != null;
    stop(shard).join();
    try {
      step.run();
    } finally {
      if (hosted) {
        place(layout(), layout());
      }
    }
  }

  /** Completes once the shard's folder is closed. */
  synchronized CompletableFuture<?> stop(int shard) {
    HostedShard hosted = get(shard);
    if (hosted == null) {
      return CompletableFuture.completedFuture(true);
    }
    @Nullable HostedShard[] next = shards.clone();
    next[shard] = null;
    shards = next;
    return hosted.stop();
  }

  @Override
  public synchronized void close() {
    closed.complete(true);
    all().map(HostedShard::stop).toList().forEach(CompletableFuture::join);
  }
}
