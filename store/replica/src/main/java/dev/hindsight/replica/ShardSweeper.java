package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.replica.history.ChangeLog;
import dev.hindsight.replica.history.ChangeParts;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over, stops and deletes the shards that a node has lost, or that were split. That can take
 * seconds for each, so it has a thread of its own, and new shards start meanwhile. It works on a
 * shard only while it has {@linkplain Hosting#claim claimed} it. Its lock is taken before that of
 * the {@link Hosting}.
 */
final class ShardSweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSweeper.class);

  private final ReplicaContext world;
  private final ShardFolders folders;
  private final Hosting hosting;
  private final SplitParents parents;
  private final Semaphore due = new Semaphore(0);
  private volatile boolean closed;

  ShardSweeper(ReplicaContext world, ShardFolders folders, Hosting hosting) {
    this.world = world;
    this.folders = folders;
    this.hosting = hosting;
    parents = new SplitParents(world.timers()::nowMillis);
  }

  void start() {
    Thread.ofPlatform().daemon().name("shard-sweeper").start(this::run);
  }

  /** Has it look at all shards once more. It does not block. */
  void wake() {
    due.release();
  }

  /** Keeps what running requests read at these versions for another minute. It does not block. */
  void keep(List<Long> versions) {
    parents.keep(versions);
    hosting
        .all()
        .flatMap(hosted -> Stream.ofNullable(hosted.life()))
        .forEach(life -> versions.forEach(life.disk().store()::keep));
  }

  /** Keeps a shard for another minute, if it has been split. It does not block. */
  void keepForLoad(int shard) {
    parents.keepForLoad(shard);
  }

  private void run() {
    while (true) {
      due.acquireUninterruptibly();
      due.drainPermits();
      if (closed) {
        return;
      }
      try {
        sweep();
      } catch (HindsightException unreachable) {
        LOG.debug("no folder is deleted yet: {}", unreachable.getMessage());
      } catch (IOException | RuntimeException failure) {
        LOG.warn("a dropped shard's folder stays for now: {}", failure.toString());
      }
    }
  }

  private void sweep() throws IOException {
    for (int shard : folders.ids()) {
      if (hosting.get(shard) == null) {
        setAsideIfLost(shard);
      }
    }
    Layout layout = hosting.layout();
    Catalog catalog = null;
    for (Shard shard : layout.shards().stream().filter(each -> isUnwanted(layout, each)).toList()) {
      if (catalog == null || catalog.layout().epoch() != hosting.layout().epoch()) {
        catalog = Fiber.await(world.ledger().snapshot());
      }
      if (hosting.claim(shard.id(), catalog.layout())) {
        try {
          evict(catalog.layout().shard(shard.id()), catalog);
        } finally {
          hosting.release();
        }
      }
    }
    if (hosting.awaited().isEmpty()) {
      unlessClosed(folders::deleteObsoleteFiles);
    }
  }

  /** See {@link LostShard}. A shard that is hosted makes this check as it opens. */
  private void setAsideIfLost(int shard) throws IOException {
    ShardFolder folder = folders.of(shard);
    Provenance found = folder.provenance();
    KeeperMetadata notes = world.notes().get();
    if (found == null
        || notes == null
        || found.history() != notes.ancestry().name()
        || found.shard().isIn(hosting.layout())) {
      return;
    }
    Catalog catalog = Fiber.await(world.ledger().snapshot());
    LostShard lost = LostShard.in(folder, catalog.layout(), catalog.timeline());
    if (lost != null && found.equals(folder.provenance()) && !lost.awaitsSalvage(catalog)) {
      Fiber.await(lost.fence(world.ledger(), catalog.layout()));
      unlessClosed(
          () ->
              hosting.unlessHosted(
                  shard,
                  () -> {
                    if (found.equals(folder.provenance())) {
                      folders.setAside(shard);
                    }
                  }));
    }
  }

  private boolean isUnwanted(Layout layout, Shard shard) {
    return (hosting.get(shard.id()) != null || folders.has(shard.id()))
        && (!hosting.isHere(shard) || isPastGrace(layout, shard));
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
        && Hosting.childrenOf(layout, shard)
            .filter(hosting::isHere)
            .allMatch(child -> hosting.isServing(child.id()) || isSuperseded(layout, child));
  }

  private void evict(Shard shard, Catalog catalog) throws IOException {
    if (!isUnwanted(catalog.layout(), shard)) {
      return;
    }
    Blocking.Step stop = () -> hosting.stop(shard.id()).join();
    if (!hosting.isHere(shard)) {
      unlessClosed(stop);
      if (LostShard.in(folders.of(shard.id()), catalog.layout(), catalog.timeline()) != null
          || (!shard.isDropped() && LostCommits.awaitSalvage(catalog, shard.store()))) {
        return;
      }
      fenceForLostCommits(shard, catalog);
    }
    if (handOver(shard, catalog)) {
      unlessClosed(stop);
      if (folders.has(shard.id())) {
        dispose(shard, catalog);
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
    if (hosting.epoch() < catalog.layout().epoch()) {
      return false;
    }
    for (Shard shard : catalog.layout().shards()) {
      if ((shard.retired() || !hosting.isHere(shard))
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
    // A crash leaves the last changes in a file that is not listed.
    unlessClosed(
        () ->
            hosting.unlessHosted(
                shard.id(),
                () ->
                    ChangeParts.sealIn(
                        ChangeLog.folderIn(
                            folders.of(shard.id()).path(), catalog.timeline().name()))));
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
    if (!closed) {
      step.run();
    }
  }

  /** Waits until it touches no folder any more. */
  @Override
  public synchronized void close() {
    closed = true;
    wake();
  }
}
