package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's serving copy, and the successor that is built beside it when its scope has changed or
 * it is worn. Nothing is built, fetched or prepared unless queries are coming.
 */
public final class ServingCopies implements ServingCopy, CommitListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ServingCopies.class);

  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_REVIEW = 10;
  private static final int TICKS_PER_SAVE = 200;

  /** For this long after a query, the copy is looked after. */
  private static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Queries whose snapshots are from before a new copy was current have started by then. */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MOST_REST_SECONDS = 64;

  /**
   * What a gateway holds.
   *
   * @param lagging the mask of the stores for which it is behind
   * @param building the scope of the copy that is being built, if one is
   */
  public record Status(
      CopyScope scope,
      long bytes,
      long lagging,
      @Nullable CopyScope building,
      String reason,
      long builds) {}

  /** One of the ways in which a copy gets its base. */
  private interface Founding {
    void lay() throws IOException;
  }

  /** A copy, and what works on it. */
  private record Kept(Copy copy, Base base, CopyCatchUp catchUp) {}

  private final LedgerClient ledger;
  private final CopySettings settings;
  private final ScopeAssigner placement;
  private final Path folder;
  private final ReplicaClient replicas;
  private final Network network;
  private final Lending lending = new Lending();
  private final LoadNotices notices;
  private final Sizes sizes = new Sizes();
  private final ExecutorService threads = BlockingWork.threads("copy");
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("copies").factory());

  private volatile @Nullable Kept current;
  private volatile @Nullable Kept next;
  private volatile ScopeAssigner.@Nullable Assignment assigned;
  private volatile boolean asked;
  private volatile boolean wanted;
  private volatile long builds;
  private volatile boolean lastBuildFailed;
  private @Nullable Catalog heard;

  // The timer's own.
  private long askedNanos = System.nanoTime() - WANTED_NANOS;
  private long restUntilNanos = System.nanoTime();
  private long restSeconds;
  private boolean begun;
  private long ticks;

  private ServingCopies(
      Network network,
      LedgerClient ledger,
      List<String> gateways,
      CopySettings settings,
      ScopeAssigner placement,
      Path folder) {
    this.ledger = ledger;
    this.settings = settings;
    this.placement = placement;
    this.folder = folder;
    replicas = new ReplicaClient(network);
    this.network = network;
    notices = new LoadNotices(network, gateways, settings);
  }

  /**
   * Starts with the copy that an earlier run left, once that has caught up, or else with none.
   *
   * @param gateways the names of all gateways, this one too
   * @param folder for it alone
   */
  public static ServingCopies start(
      Network network,
      LedgerClient ledger,
      List<String> gateways,
      CopySettings settings,
      ScopeAssigner placement,
      Path folder) {
    ServingCopies copies =
        new ServingCopies(network, ledger, gateways, settings, placement, folder);
    if (settings.limitBytes() > 0) {
      ShardStore.expectResident();
    }
    network.serve(Service.COPY, copies::handle);
    ledger.listen(copies);
    copies.timer.scheduleWithFixedDelay(
        copies::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    return copies;
  }

  /** For this gateway's writer. */
  public CopyHolders holders() {
    return notices;
  }

  public Sizes sizes() {
    return sizes;
  }

  public Status status() {
    Kept serving = current;
    Kept building = next;
    ScopeAssigner.Assignment share = assigned;
    return new Status(
        serving == null ? CopyScope.NOTHING : serving.copy.scope,
        serving == null ? 0 : serving.copy.bytes(),
        serving == null ? 0 : serving.copy.lagging(),
        building == null ? null : building.copy.scope,
        share == null ? "no query has come yet" : share.reason(),
        builds);
  }

  @Override
  public State at(Catalog catalog) {
    if (!asked) {
      asked = true;
    }
    Kept serving = current;
    return serving == null ? State.NONE : serving.copy.at(catalog.version());
  }

  @Override
  public synchronized void changed(dev.hindsight.catalog.Change change, Catalog after) {
    heard = after;
    for (Kept kept : all()) {
      kept.copy.changed(change, after);
    }
  }

  @Override
  public synchronized void jumped(Catalog to) {
    heard = to;
    all().forEach(kept -> kept.copy.jumped(to));
  }

  private synchronized List<Kept> all() {
    Kept serving = current;
    Kept building = next;
    if (serving == null || building == null) {
      return serving != null ? List.of(serving) : building != null ? List.of(building) : List.of();
    }
    return List.of(serving, building);
  }

  private void tick() {
    try {
      if (!begun && ledger.latest() == null) {
        return;
      }
      if (!begun) {
        begun = true;
        reopen();
      }
      boolean woken = asked && !wanted;
      if (asked) {
        asked = false;
        askedNanos = System.nanoTime();
      }
      boolean active = System.nanoTime() - askedNanos < WANTED_NANOS;
      if (++ticks % TICKS_PER_REVIEW == 0 || woken) {
        tidy();
        if (active) {
          review();
        }
      }
      wanted = active;
      catchUp();
      if (ticks % TICKS_PER_SAVE == 0) {
        threads.execute(this::save);
      }
    } catch (IOException | RuntimeException failure) {
      LOG.warn("The serving copy was not looked after", failure);
    }
  }

  private void reopen() throws IOException {
    Path left = Bookmark.keepOne(folder);
    Bookmark bookmark = left == null ? null : Bookmark.read(left);
    if (left == null || bookmark == null) {
      return;
    }
    Layout layout = requireNonNull(ledger.latest()).layout();
    if ((bookmark.scope().anyStores() & ~settings.copiedStores(layout)) != 0
        || Base.bytesOf(Folders.list(left.resolve(Base.DATA))) > settings.limitBytes()) {
      Folders.delete(left);
      return;
    }
    Kept kept = begin(bookmark.scope(), left);
    threads.execute(() -> build(kept, () -> kept.base.reopen(bookmark), "it was on disk"));
  }

  private void save() {
    Kept serving = current;
    try {
      if (serving != null) {
        serving.copy.save();
      }
    } catch (IOException | HindsightException failure) {
      LOG.debug("The serving copy was not saved: {}", failure.toString());
    }
  }

  private void catchUp() {
    Kept serving = current;
    if (serving != null && wanted) {
      serving.catchUp.start();
    }
  }

  private void tidy() {
    lending.expire();
    all().forEach(kept -> kept.copy.loads.expire());
    Kept serving = current;
    if (serving == null) {
      return;
    }
    if (serving.copy.bytes() > settings.limitBytes()) {
      serving.copy.end("it has outgrown its memory");
    }
    if (serving.copy.hasEnded()) {
      retire(serving);
    } else {
      requireNonNull(serving.copy.store()).scrub();
    }
  }

  /** Starts or stops a build, if the copy that is wanted is not the one at hand. */
  private void review() {
    Catalog catalog = ledger.latest();
    if (catalog == null) {
      return;
    }
    ScopeAssigner.Assignment share = placement.assign(catalog, sizes);
    assigned = share;
    Kept serving = current;
    Kept building = next;
    if (building != null) {
      if (!building.copy.scope.equals(share.scope())) {
        building.copy.end("its scope has changed");
      }
    } else if (share.scope().equals(CopyScope.NOTHING)) {
      if (serving != null) {
        retire(serving);
      }
    } else if (serving != null
        && serving.copy.scope.equals(share.scope())
        && serving.copy.wear() == null) {
      restSeconds = System.nanoTime() - restUntilNanos > WANTED_NANOS ? 0 : restSeconds;
    } else if (System.nanoTime() - restUntilNanos >= 0) {
      // Builds that follow one another, as when each fails, do so ever more slowly.
      restUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(restSeconds);
      restSeconds = Math.clamp(2 * restSeconds, 1, MOST_REST_SECONDS);
      String why =
          serving == null
              ? share.reason()
              : requireNonNullElse(serving.copy.wear(), share.reason());
      Kept kept = begin(share.scope(), folder.resolve(UUID.randomUUID().toString()));
      long expectedBytes = sizes.bytes(catalog, share.scope());
      PeerCopies peers = new PeerCopies(network, lending, kept.copy);
      threads.execute(
          () -> build(kept, () -> kept.base.build(peers, share.holders(), expectedBytes), why));
    }
  }

  private synchronized Kept begin(CopyScope scope, Path own) {
    Copy copy =
        new Copy(
            scope,
            own,
            new LoadFiles(scope, own, replicas, threads),
            requireNonNull(heard),
            () -> timer.execute(this::catchUp));
    Base base = new Base(copy, ledger, replicas, new Memory(), threads);
    Kept kept = new Kept(copy, base, new CopyCatchUp(copy, base, replicas, threads));
    next = kept;
    return kept;
  }

  private void build(Kept kept, Founding base, String why) {
    long start = System.nanoTime();
    try {
      Folders.create(kept.copy.folder);
      base.lay();
      Fiber.await(kept.catchUp.start());
      Fiber.sleepNanos(current == null ? 0 : HANDOVER_NANOS);
      kept.copy.checkOpen();
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      LOG.info(
          "No serving copy was built: {}",
          kept.copy.hasEnded() ? kept.copy.wear() : failure.toString());
      lastBuildFailed = !kept.copy.hasEnded();
      lending.end();
      retire(kept);
      return;
    }
    lending.end();
    Kept replaced;
    synchronized (this) {
      replaced = current;
      current = kept;
      next = null;
      builds = builds + 1;
      lastBuildFailed = false;
    }
    LOG.info(
        "A serving copy of {} MiB was built in {} ms: {}",
        kept.copy.bytes() >> 20,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start),
        why);
    if (replaced != null) {
      retire(replaced);
    }
    save();
  }

  /** Its memory is freed once the queries that are reading it have ended. */
  private void retire(Kept kept) {
    synchronized (this) {
      current = current == kept ? null : current;
      next = next == kept ? null : next;
    }
    kept.copy.end("it was replaced");
    ShardStore store = kept.copy.store();
    if (store != null) {
      store.close();
    }
    BlockingWork.delete(kept.copy.folder);
  }

  private final class Memory implements Base.Room {
    @Override
    public long limitBytes() {
      return settings.limitBytes();
    }

    @Override
    public Sizes sizes() {
      return sizes;
    }

    @Override
    public void makeFor(Copy copy, long bytes) {
      Kept serving = current;
      if (serving != null
          && serving.copy != copy
          && serving.copy.bytes() + copy.bytes() + bytes > settings.limitBytes()) {
        retire(serving);
      }
    }
  }

  private CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    return switch (in.natural()) {
      case LentFiles.READ ->
          BlockingWork.call(threads, () -> lending.read(LentFiles.Chunk.decode(in)));
      case LentFiles.RETURN -> BlockingWork.call(threads, () -> lending.takeBack(in.fixed()));
      case Lending.BORROW -> BlockingWork.call(threads, () -> lend(CopyScope.decode(in)));
      case LoadNotices.EXPECT ->
          expect(ShardBatch.decode(in.bytes()))
              .handle((_, _) -> new byte[0])
              .completeOnTimeout(new byte[1], LoadNotices.POLL_MILLIS, TimeUnit.MILLISECONDS);
      default -> throw Decoder.malformed("unknown request about a copy");
    };
  }

  /** A request for the copy counts as a query, so that a builder with no clients builds too. */
  private byte[] lend(CopyScope scope) throws IOException {
    asked = true;
    byte[] passed = lending.passOn(scope);
    if (passed != null) {
      return passed;
    }
    Kept building = next;
    if (building != null && building.copy.scope.equals(scope) && !lastBuildFailed) {
      return Lending.Answer.LATER.encode().toBytes();
    }
    Catalog catalog = Fiber.await(ledger.snapshot());
    Kept serving = current;
    if (serving != null && serving.copy.scope.equals(scope) && serving.copy.wear() == null) {
      return lending.lend(serving.copy);
    }
    // The borrower may have heard of a new placement before this gateway's next review.
    ScopeAssigner.Assignment share = placement.assign(catalog, sizes);
    boolean coming = !lastBuildFailed && (!wanted || share.scope().equals(scope));
    return (coming ? Lending.Answer.LATER : Lending.Answer.NO).encode().toBytes();
  }

  /** Fetches and prepares a load's files, so that its commit can be applied at once. */
  private CompletableFuture<?> expect(List<ShardBatch> load) {
    Catalog catalog = ledger.latest();
    if (!wanted || catalog == null) {
      return CompletableFuture.completedFuture(null);
    }
    List<CompletableFuture<?>> waits = new ArrayList<>();
    for (Kept kept : all()) {
      for (Store store : catalog.layout().stores()) {
        List<ShardBatch> own = Copy.batchesOf(load, catalog.layout(), store.id());
        if (!own.isEmpty()
            && (kept.copy.scope.anyStores() & store.mask()) != 0
            && kept.base.mayFollow(load)) {
          CompletableFuture<ShardChange> files =
              kept.copy.loads.fetch(catalog.layout(), store.id(), own, kept.copy::checkOpen);
          if (kept == current) {
            waits.add(files.thenAcceptAsync(requireNonNull(kept.copy.store())::prepare, threads));
          }
        }
      }
    }
    return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new));
  }

  @Override
  public void close() {
    timer.close();
    save();
    List<Kept> open = all();
    open.forEach(kept -> kept.copy.end("the gateway is stopping"));
    threads.close();
    open.stream()
        .map(kept -> kept.copy.store())
        .filter(Objects::nonNull)
        .forEach(ShardStore::close);
  }
}
