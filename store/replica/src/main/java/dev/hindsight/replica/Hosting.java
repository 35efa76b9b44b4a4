package dev.hindsight.replica;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.Keeper;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.LogState;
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
 * Follows the layout on a thread of its own: starts shards, and stops and deletes those it lost.
 */
final class Hosting implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Hosting.class);
  private static final long LAYOUT_WAIT_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 100;

  private final ReplicaContext world;
  private final ShardFolders folders;
  private final Keeper keeper;
  private final SplitParents parents;

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** By shard id. Replaced, never changed, so that readers need no lock. */
  private volatile @Nullable HostedShard[] shards = new HostedShard[0];

  private volatile int[] ids = {};
  private volatile @Nullable Layout followed;

  /** Ends the running wait for a new layout, if that is a long one. */
  private volatile CompletableFuture<Boolean> doubt = new CompletableFuture<>();

  Hosting(ReplicaContext world, ShardFolders folders, Keeper keeper) {
    this.world = world;
    this.folders = folders;
    this.keeper = keeper;
    parents = new SplitParents(world.timers()::nowMillis);
  }

  void start() {
    Thread.ofPlatform().daemon().name("layout-watch").start(this::run);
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

  private long epoch() {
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

  /** Keeps what running requests read at these versions for another minute. It does not block. */
  void keep(List<Long> versions) {
    parents.keep(versions);
    all()
        .flatMap(hosted -> Stream.ofNullable(hosted.life()))
        .forEach(life -> versions.forEach(life.disk().store()::keep));
  }

  /** Keeps a shard for another minute, if it has been split. It does not block. */
  void keepForLoad(int shard) {
    parents.keepForLoad(shard);
  }

  private void run() {
    long waitMillis = LAYOUT_WAIT_MILLIS;
    for (long pause = 0; !HostedShard.completes(closed, pause); pause = RETRY_MILLIS) {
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
        if (!unwanted(layout).isEmpty()) {
          evict(Fiber.await(world.ledger().snapshot()));
        }
        if (awaited().isEmpty()) {
          unlessClosed(folders::deleteObsoleteFiles);
        }
      } catch (HindsightException unreachable) {
        LOG.debug("no layout yet: {}", unreachable.getMessage());
      } catch (IOException | RuntimeException failure) {
        LOG.warn("a dropped shard's folder stays for now: {}", failure.toString());
      }
    }
  }

  private synchronized void host(Layout layout) {
    if (closed.isDone() || layout.epoch() == epoch()) {
      return;
    }
    Layout before = requireNonNullElse(followed, Layout.EMPTY);
    for (Shard old : before.shards()) {
      if (get(old.id()) != null && !Provenance.Identity.of(before, old.id()).isIn(layout)) {
        stop(old.id());
      }
    }
    @Nullable HostedShard[] next = Arrays.copyOf(shards, layout.shards().size());
    for (Shard shard : layout.shardsOn(world.network().self())) {
      HostedShard hosted = next[shard.id()];
      if (hosted != null) {
        hosted.place(layout);
      } else if (!shard.retired() || folders.has(shard.id()) || isSourceOfHeirs(layout, shard)) {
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

  private static Stream<Shard> childrenOf(Layout layout, Shard shard) {
    return layout.shards().stream().filter(child -> child.parent() == shard.id());
  }

  private List<Shard> unwanted(Layout layout) {
    return layout.shards().stream()
        .filter(shard -> get(shard.id()) != null || folders.has(shard.id()))
        .filter(shard -> !isHere(shard) || isPastGrace(layout, shard))
        .toList();
  }

  private boolean isHere(Shard shard) {
    return shard.nodes().contains(world.network().self());
  }

  private boolean isPastGrace(Layout layout, Shard shard) {
    if (!isSuperseded(layout, shard)) {
      parents.forget(shard.id());
      return false;
    }
    return parents.isPastGrace(shard.id(), () -> Fiber.await(world.ledger().snapshot()).version());
  }

  /** Whether a split shard's content is durable here in all the children that this node has. */
  private boolean isSuperseded(Layout layout, Shard shard) {
    return shard.retired()
        && childrenOf(layout, shard)
            .filter(this::isHere)
            .allMatch(child -> isServing(child.id()) || isSuperseded(layout, child));
  }

  private boolean isServing(int shard) {
    HostedShard hosted = get(shard);
    return hosted != null && hosted.status().isServing();
  }

  private void evict(Catalog catalog) throws IOException {
    host(catalog.layout());
    for (Shard shard : closed.isDone() ? List.<Shard>of() : unwanted(catalog.layout())) {
      if (!isHere(shard)) {
        stop(shard.id());
        fenceForLostCommits(shard, catalog);
      }
      if (handOver(shard, catalog)) {
        stop(shard.id());
        if (folders.has(shard.id())) {
          dispose(shard, catalog);
        }
      }
    }
  }

  /** A shard that is still here makes this check as it opens. */
  private void fenceForLostCommits(Shard shard, Catalog catalog) throws IOException {
    ShardFolder folder = folders.of(shard.id());
    if (hasHistory(shard, catalog)
        && new Disposal(world, catalog, shard, folder.provenance()).holdsLostCommits(folder)) {
      Fiber.await(LostCommits.fence(world.ledger(), shard));
      unlessClosed(() -> folders.setAside(shard.id()));
    }
  }

  /**
   * Whether others have taken over all that it has of shards which have moved or split. It blocks.
   */
  boolean handOver() throws IOException {
    Catalog catalog = Fiber.await(world.ledger().snapshot());
    if (epoch() < catalog.layout().epoch()) {
      return false;
    }
    for (Shard shard : catalog.layout().shards()) {
      if ((shard.retired() || !isHere(shard))
          && hasHistory(shard, catalog)
          && !catalog.outages().covers(shard.store())
          && !handOver(shard, catalog)) {
        return false;
      }
    }
    return true;
  }

  /** Offers a shard's history to its successors, and says whether they hold it and the data. */
  private boolean handOver(Shard shard, Catalog catalog) throws IOException {
    Successors successors = new Successors(world.network(), catalog);
    if (!hasHistory(shard, catalog)) {
      return successors.hold(shard);
    }
    unlessClosed(
        () -> {
          if (get(shard.id()) == null) {
            // A crash leaves the last changes in a file that is not listed.
            ChangeParts.sealIn(
                ChangeLog.folderIn(folders.of(shard.id()).path(), catalog.timeline().name()));
          }
        });
    return successors.takeOver(shard);
  }

  /** Whether a shard's folder is of the catalog's own cluster and history. */
  private boolean hasHistory(Shard shard, Catalog catalog) {
    Provenance found = folders.of(shard.id()).provenance();
    return found != null
        && found.history() == catalog.timeline().name()
        && found.shard().isIn(catalog.layout())
        && !folders.isForeign(shard.id(), catalog.timeline().firstEra());
  }

  private synchronized void stop(int shard) {
    HostedShard hosted = get(shard);
    if (hosted != null) {
      @Nullable HostedShard[] next = shards.clone();
      next[shard] = null;
      shards = next;
      hosted.stop().join();
    }
  }

  private void dispose(Shard shard, Catalog catalog) throws IOException {
    int id = shard.id();
    if (folders.isForeign(id, catalog.timeline().firstEra())) {
      unlessClosed(() -> folders.setAsideIfForeign(id, catalog.timeline().firstEra()));
      return;
    }
    Disposal disposal = new Disposal(world, catalog, shard, folders.of(id).provenance());
    if (!disposal.mayTouch()) {
      return;
    }
    // The shard ran on after the catalog was read, so a later commit waits for a later catalog.
    long commit = folders.lastCommit(id);
    boolean covered = commit <= catalog.version();
    if (shard.isSalvaged()
        || folders.isLeftBehind(id, catalog.layout(), catalog.timeline())
        || (covered && commit > catalog.lastCommit(id))) {
      unlessClosed(() -> folders.setAside(id));
    } else if (covered && Fiber.await(disposal.mayDelete())) {
      LOG.info("deleting shard id {}, which this node no longer holds", id);
      unlessClosed(() -> folders.delete(id));
    }
  }

  private synchronized void unlessClosed(Blocking.Step step) throws IOException {
    if (!closed.isDone()) {
      step.run();
    }
  }

  @Override
  public synchronized void close() {
    closed.complete(true);
    all().map(HostedShard::stop).toList().forEach(CompletableFuture::join);
  }
}
