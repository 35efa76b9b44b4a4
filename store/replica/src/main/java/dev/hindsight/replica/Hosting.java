package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final String PREFIX = "shard-";
  private static final long LAYOUT_WAIT_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 100;

  private final Surroundings world;
  private final Path folder;
  private final LayoutFile layouts;
  private final DossierFiles dossier;
  private final DossierKeeper keeper;
  private final SplitParents parents;

  private final Set<Integer> kept = new HashSet<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** By shard id. Replaced, never changed, so that readers need no lock. */
  private volatile @Nullable HostedShard[] shards = new HostedShard[0];

  private volatile long epoch = -1;

  Hosting(Surroundings world, Path folder) {
    this.world = world;
    this.folder = folder;
    parents = new SplitParents(world.timers()::nowMillis);
    layouts = new LayoutFile(folder);
    dossier = new DossierFiles(folder);
    keeper = new DossierKeeper(world, dossier, this::testimony);
  }

  void start() {
    keeper.start();
    Thread.ofPlatform().daemon().name("layout-watch").start(this::run);
  }

  boolean knowsLayout() {
    return epoch >= 0;
  }

  @Nullable HostedShard get(int shard) {
    @Nullable HostedShard[] known = shards;
    return shard >= 0 && shard < known.length ? known[shard] : null;
  }

  Stream<HostedShard> all() {
    return IntStream.range(0, shards.length).boxed().flatMap(id -> Stream.ofNullable(get(id)));
  }

  /** Keeps what running requests read at these versions for another minute. It does not block. */
  void keep(List<Long> versions) {
    parents.keep(versions);
    all()
        .flatMap(hosted -> Stream.ofNullable(hosted.life()))
        .forEach(life -> versions.forEach(life.disk().store()::keep));
  }

  private void run() {
    for (long pause = 0; !HostedShard.completes(closed, pause); pause = RETRY_MILLIS) {
      try {
        Layout layout = Fiber.await(world.ledger().layout(epoch, LAYOUT_WAIT_MILLIS));
        // An older layout than the noted one is of a member that lags, or of a lost ledger.
        if (layout.epoch() >= layouts.newest().epoch()) {
          host(layout);
          if (!unwanted(layout).isEmpty()) {
            // That layout may be old, and a folder may hold the only proof of a commit. But a
            // disk that is too full to note that needs the room.
            Fiber.await(keeper.renew().exceptionally(_ -> false));
            evict(Fiber.await(world.ledger().snapshot()));
          }
        }
      } catch (HindsightException unreachable) {
        LOG.debug("no layout yet: {}", unreachable.getMessage());
      } catch (IOException | RuntimeException failure) {
        LOG.warn("a dropped shard's folder stays for now: {}", failure.toString());
      }
    }
  }

  private synchronized void host(Layout layout) {
    if (closed.isDone() || layout.epoch() <= epoch) {
      return;
    }
    layouts.note(layout);
    @Nullable HostedShard[] next = Arrays.copyOf(shards, layout.shards().size());
    for (Shard shard : layout.shardsOn(world.network().self())) {
      HostedShard hosted = next[shard.id()];
      if (hosted != null) {
        hosted.place(layout);
      } else if (!shard.retired()
          || Files.exists(folderOf(shard.id()))
          || !hasHeirHere(layout, shard)) {
        hosted = new HostedShard(world, folderOf(shard.id()), layout, shard.id());
        hosted.start();

        next[shard.id()] = hosted;
      }
    }
    shards = next;

    epoch = layout.epoch();
    keeper.renew();
  }

  private boolean hasHeirHere(Layout layout, Shard shard) {
    return childrenOf(layout, shard)
        .anyMatch(child -> Files.exists(folderOf(child.id())) || hasHeirHere(layout, child));
  }

  private static Stream<Shard> childrenOf(Layout layout, Shard shard) {
    return layout.shards().stream().filter(child -> child.parent() == shard.id());
  }

  private List<Shard> unwanted(Layout layout) {
    return layout.shards().stream()
        .filter(shard -> get(shard.id()) != null || Files.exists(folderOf(shard.id())))
        .filter(shard -> !kept.contains(shard.id()))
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
            .allMatch(child -> isServing(child) || isSuperseded(layout, child));
  }

  private boolean isServing(Shard shard) {
    HostedShard hosted = get(shard.id());
    return hosted != null && hosted.status().isServing();
  }

  /** Nothing is deleted on the word of another history. */
  private synchronized void evict(Catalog catalog) throws IOException {
    Layout layout = catalog.layout();
    if (layout.epoch() < layouts.newest().epoch()
        || !Eras.of(catalog).includes(dossier.furthest(), catalog.version())) {
      return;
    }
    host(layout);
    for (Shard shard : closed.isDone() ? List.<Shard>of() : unwanted(layout)) {
      boolean succeeded = new Successors(world.network(), layout).hold(shard);
      if (!succeeded && isHere(shard)) {
        continue;
      }
      if (holdsLostCommits(shard.id())) {
        LOG.warn("shard {} is kept: it has commits that the ledger lacks", shard.id());
        kept.add(shard.id());
        continue;
      }
      HostedShard hosted = get(shard.id());
      if (hosted != null) {
        @Nullable HostedShard[] next = shards.clone();
        next[shard.id()] = null;
        shards = next;
        hosted.stop().join();
      }
      if (succeeded) {
        LOG.info("deleting shard {}, which this node no longer holds", shard.id());
        Folders.delete(folderOf(shard.id()));
      }
    }
  }

  /** A ledger that has lost everything starts from its first layout. That must delete no data. */
  private boolean holdsLostCommits(int shard) throws IOException {
    long applied =
        inventory(shard, new ReplicaRequest.Survey(false, false, List.of())).report().applied();
    return applied > Fiber.await(world.ledger().snapshot()).lastCommit(shard);
  }

  /** It does not block. */
  Testimony testimony() {
    Map<Integer, Long> applied = new HashMap<>();
    Set<Integer> filling = new HashSet<>();
    for (int shard = 0; shard < shards.length; shard++) {
      HostedShard hosted = get(shard);
      if (hosted != null && hosted.furthest() >= 0) {
        applied.put(shard, hosted.furthest());
        if (hosted.isFilling()) {
          filling.add(shard);
        }
      }
    }
    return new Testimony(layouts.newest().epoch(), dossier.furthest(), applied, filling);
  }

  CompletableFuture<Testimony> testify(long leastFact) {
    return keeper.reach(leastFact).thenApply(_ -> testimony());
  }

  /** See {@link Replica#doubt}. */
  CompletableFuture<Testimony> answerRoll() {
    return CompletableFuture.allOf(
            all()
                .flatMap(hosted -> Stream.ofNullable(hosted.life()))
                .map(life -> life.replica().doubt())
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> testimony());
  }

  DossierFiles dossier() {
    return dossier;
  }

  /** Describes every shard's folder, hosted or not. It blocks. */
  synchronized LedgerRebuild.Answer survey(ReplicaRequest.Survey survey) throws IOException {
    if (survey.fence()) {
      all().forEach(HostedShard::fence);
    }
    List<Inventory> found = new ArrayList<>();
    for (Path path : Folders.list(Folders.create(folder))) {
      String name = path.getFileName().toString();
      if (name.matches(PREFIX + "\\d{1,9}")) {
        found.add(inventory(Integer.parseInt(name.substring(PREFIX.length())), survey));
      }
    }
    return new LedgerRebuild.Answer(layouts.newest(), dossier.summary(), found);
  }

  private Inventory inventory(int shard, ReplicaRequest.Survey survey) throws IOException {
    HostedShard hosted = get(shard);
    return hosted == null
        ? Inventory.ofFolder(folderOf(shard), shard, world.network(), survey)
        : hosted.inventory(survey);
  }

  private Path folderOf(int shard) {
    return folder.resolve(PREFIX + shard);
  }

  @Override
  public synchronized void close() {
    closed.complete(true);
    keeper.close();
    all().map(HostedShard::stop).toList().forEach(CompletableFuture::join);
  }
}
