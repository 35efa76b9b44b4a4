package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Strays;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.storage.LoadStatistics;
import dev.hindsight.storage.SegmentBuilder;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.Timers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One atomic write of any number of quads. Threads add quads through inlets of their own; segments
 * are built and sent to replicas meanwhile; nothing shows until {@link #commit}.
 *
 * <p>A load takes its write id only when it commits, so it may run for as long as it likes.
 */
public final class BulkLoad {
  /** How long a store has to regain its majority. */
  public static final long PATIENCE_MILLIS = 60_000;

  private static final int BLOCK_BYTES = 128 << 10;
  private static final int INLET_BYTES = 2 << 20;

  /** What a builder needs for each quad of usual data. Longer terms make more segments of a run. */
  private static final int BUILDER_BYTES_PER_QUAD = 128;

  private static final long KEEP_ALIVE_MILLIS = 10_000;

  /** A voter answers once it has fetched and prepared the files, after any loads before them. */
  private static final long PREPARING_MILLIS = 1_800_000;

  /** The inserts, or the deletes, of one shard. Guarded by itself. */
  private static final class Lane {
    final Shard shard;
    final boolean deleting;
    long spilledQuads;

    @Nullable SpilledQuads run;

    Lane(Shard shard, boolean deleting) {
      this.shard = shard;
      this.deleting = deleting;
    }
  }

  private record LaneKey(int shard, boolean deleting) {}

  private final LoadWorkshop workshop;
  private final Committer committer;
  private final Layout layout;
  private final Write rest;
  private final LoadGraphs graphs;
  private final LoadLimits limits;
  private final Map<LoadContents.Side, LoadStatistics> statistics = new ConcurrentHashMap<>();
  private final Path folder;
  private final Uploads uploads;
  private final Semaphore runSlots;
  private final Map<LaneKey, Lane> lanes = new ConcurrentHashMap<>();
  private final Set<GraphHomes.Claim> kept = ConcurrentHashMap.newKeySet();
  private final Set<Term> homeless = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<Void>> building = ConcurrentHashMap.newKeySet();
  private final AtomicInteger runs = new AtomicInteger();
  private final AtomicInteger openInlets = new AtomicInteger();
  private final AtomicBoolean ending = new AtomicBoolean();
  private final AtomicReference<@Nullable HindsightException> failure = new AtomicReference<>();
  private volatile boolean over;
  private volatile @Nullable Consumer<SplitWrite> finished;

  BulkLoad(
      LoadWorkshop workshop,
      Committer committer,
      PrefixClaims claims,
      Catalog catalog,
      Write rest) {
    long id = ThreadLocalRandom.current().nextLong();
    this.workshop = workshop;
    this.committer = committer;
    this.rest = rest;
    layout = catalog.layout();
    graphs = new LoadGraphs(claims, catalog, rest);
    limits = new LoadLimits(catalog, graphs);
    uploads =
        new Uploads(
            workshop.network(),
            workshop.waiters(),
            committer.catalogs(),
            committer.laggards(),
            file -> file.toFile().getUsableSpace(),
            id);
    runSlots = workshop.runSlots();
    folder = workshop.enter(this, id);
    keepAlive();
  }

  /** A new inlet for quads to insert. */
  public Inlet inserter() {
    return new Inlet(false);
  }

  /** Inserts all that a shard held at a kept version. It blocks, and stops if the check throws. */
  public void insertKept(Shard shard, long version, Catalog now, Runnable check) {
    try {
      Path file = Files.createDirectories(folder).resolve("kept-" + shard.id());
      new KeptReader(workshop.network(), shard, version, now, check).fetchInto(file);
      if (Files.size(file) == 0) {
        return;
      }
      Predicate<Term> taken = Strays.takenSince(now, shard.store(), version);
      KeptRows rows = KeptRows.survey(file, layout.store(shard.store()), taken, graphs);
      if (!rows.newNames().isEmpty()) {
        try (Inlet inlet = inserter()) {
          rows.readRenamed(inlet::add, check);
        }
        return;
      }
      LoadStatistics held = rows.statistics();
      held.predicates().keySet().forEach(name -> limits.predicate(shard.store(), name, false));
      ship(laneOf(shard, false), new SegmentBuilder.Built(List.of(file), held));
    } catch (IOException | UncheckedIOException cause) {
      throw Committer.notApplied(cause);
    }
  }

  private Lane laneOf(Shard shard, boolean deleting) {
    return lanes.computeIfAbsent(new LaneKey(shard.id(), deleting), _ -> new Lane(shard, deleting));
  }

  /** The mask of the stores that it writes to. Ask once every inlet is closed. */
  public long stores() {
    return lanes.values().stream()
        .mapToLong(lane -> 1L << lane.shard.store())
        .reduce(0, (a, b) -> a | b);
  }

  /** The mask of those for which it has enough quads to be a bulk write. Ask at the same time. */
  public long largeStores() {
    Map<Integer, Long> quads = new HashMap<>();
    lanes.values().forEach(lane -> quads.merge(lane.shard.store(), lane.spilledQuads, Long::sum));
    quads.values().removeIf(count -> count < Write.LEAST_BULK_QUADS);
    return quads.keySet().stream().mapToLong(store -> 1L << store).sum();
  }

  /** The graphs that it adds to; of those under a claim, maybe not all. Ask at the same time. */
  public List<Term> filledGraphs() {
    return graphs.filled();
  }

  /** A new inlet for quads to delete. Deletes take effect before inserts. */
  public Inlet deleter() {
    return new Inlet(true);
  }

  /**
   * Takes quads from one thread, which it blocks while the builders are behind: never use it on an
   * event loop. Once the load has failed or was aborted, its methods throw the cause.
   */
  public final class Inlet implements AutoCloseable {
    private final boolean deleting;
    private Layout routes = layout;
    private SpilledQuads.@Nullable Block[] blocks = new SpilledQuads.Block[layout.shards().size()];
    private final Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};

    /** By store, the predicates that the limits have heard of. */
    private final @Nullable TermTable[] predicates = new TermTable[layout.stores().size()];

    private byte[] lastGraph = {};
    private int lastStore;
    private int heldBytes;
    private boolean closed;

    private Inlet(boolean deleting) {
      this.deleting = deleting;
      openInlets.incrementAndGet();
    }

    public void add(Quad quad) {
      add(
          terms[0].set(quad.subject()),
          terms[1].set(quad.predicate()),
          terms[2].set(quad.object()),
          terms[3].set(quad.graph()));
    }

    /** Copies a quad of encoded terms. */
    public void add(Slice subject, Slice predicate, Slice object, Slice graph) {
      if (!Arrays.equals(
          lastGraph, 0, lastGraph.length, graph.array(), graph.offset(), graph.end())) {
        enter(graph.toTerm());
      }
      if (lastStore == Homes.NONE) {
        return;
      }
      count(predicate);
      List<Shard> shards = routes.shardsOf(lastStore);
      int shard =
          (shards.size() == 1 ? shards.getFirst() : routes.shardFor(lastStore, subject.hash()))
              .id();
      SpilledQuads.Block block = blocks[shard];
      if (block == null) {
        block = new SpilledQuads.Block();
        blocks[shard] = block;
      }
      heldBytes -= block.size();
      block.add(subject, predicate, object, graph);
      boolean full = block.size() >= BLOCK_BYTES;
      if (full) {
        spill(routes.shard(shard), deleting, block);
      }
      heldBytes += block.size();
      if (heldBytes >= INLET_BYTES) {
        spillAll();
        reroute();
      } else if (full) {
        reroute();
      }
    }

    /** Goes on with the halves of shards that were split, so that later files need no cutting. */
    private void reroute() {
      Layout latest = committer.catalogs().layout();
      if (latest.shards().size() > blocks.length) {
        spillAll();
        routes = latest;
        blocks = new SpilledQuads.Block[latest.shards().size()];
      }
    }

    private void count(Slice predicate) {
      TermTable known = predicates[lastStore];
      if (known == null) {
        known = new TermTable();
        predicates[lastStore] = known;
      }
      int before = known.size();
      if (known.intern(predicate.array(), predicate.offset(), predicate.length()) > before) {
        limits.predicate(lastStore, predicate.toTerm(), deleting);
      }
    }

    private void enter(Term graph) {
      lastStore = graphs.enter(graph, deleting);
      lastGraph = graph.bytes();
      if (lastStore == Homes.NONE) {
        homeless.add(graph);
      }
    }

    private void spillAll() {
      for (int shard = 0; shard < blocks.length; shard++) {
        SpilledQuads.Block block = blocks[shard];
        blocks[shard] = null;
        if (block != null && block.size() > 0) {
          spill(routes.shard(shard), deleting, block);
        }
      }
      heldBytes = 0;
    }

    /** Passes on what is still buffered. Every inlet must be closed before the commit. */
    @Override
    public void close() {
      if (!closed && failure.get() == null) {
        spillAll();
        closed = true;
        openInlets.decrementAndGet();
      }
    }
  }

  private void spill(Shard shard, boolean deleting, SpilledQuads.Block block) {
    check();
    Lane lane = laneOf(shard, deleting);
    SpilledQuads full = null;
    try {
      synchronized (lane) {
        SpilledQuads run = lane.run;
        if (run == null) {
          run =
              new SpilledQuads(
                  Files.createDirectories(folder).resolve("run-" + runs.incrementAndGet()));
          lane.run = run;
        }
        long before = run.quads();
        run.append(block);
        lane.spilledQuads += run.quads() - before;
        if (run.quads() >= workshop.builderBytes() / BUILDER_BYTES_PER_QUAD) {
          full = run;
          lane.run = null;
        }
      }
    } catch (IOException cause) {
      fail(cause);
    }
    check();
    if (full != null) {
      process(lane, full);
    }
  }

  private void process(Lane lane, SpilledQuads run) {
    CompletableFuture<Void> done =
        workshop
            .process(runSlots, () -> build(run), built -> ship(lane, built))
            .exceptionally(
                cause -> {
                  fail(cause);
                  return null;
                });
    building.removeIf(CompletableFuture::isDone);
    building.add(done);
  }

  private SegmentBuilder.Built build(SpilledQuads run) {
    check();
    try (SegmentBuilder builder = new SegmentBuilder(folder, workshop.builderBytes())) {
      run.drainTo(builder);
      return builder.finish();
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  private void ship(Lane lane, SegmentBuilder.Built built) {
    for (Path path : built.files()) {
      while (committer.brake.holds(lane.shard) && uploads.mayWait()) {
        // A split shard that stays for this load's files may have the room that it waits for.
        uploads.followSplits(committer.catalogs().layout());
        Fiber.sleepNanos(LoadBrake.PAUSE_NANOS);
      }
      uploads.send(lane.shard.id(), lane.deleting, path);
    }
    uploads.followSplits(committer.catalogs().layout());
    statistics.compute(
        new LoadContents.Side(lane.shard.store(), lane.deleting),
        (_, known) ->
            (known == null ? built.statistics() : known.plus(built.statistics()))
                .detailing(LoadContents.DETAILED_PREDICATES));
  }

  /**
   * Builds and sends what is left, commits, and gives the version. It does not block. It fails like
   * {@link Writer#write}, and cleans up either way.
   */
  public CompletableFuture<Long> commit() {
    return commit(rest, Integer.MAX_VALUE);
  }

  /**
   * Like {@link #commit()}, but stops waiting for replicas once so much time has passed. The write
   * replaces the one that the load began with, and must give graphs the same homes. So its key can
   * cover the content. If it fails as {@link ReadsChanged}, the load stays open, to be committed
   * again or aborted.
   */
  public CompletableFuture<Long> commit(Write last, long limitMillis) {
    long endMillis = Timers.SYSTEM.nowMillis() + Math.min(limitMillis, Integer.MAX_VALUE);
    uploads.insistUntil(endMillis);
    if (!ending.compareAndSet(false, true)) {
      return CompletableFuture.failedFuture(
          Objects.requireNonNullElseGet(
              failure.get(), () -> new IllegalStateException("the load was already committed")));
    }
    return CompletableFuture.supplyAsync(
            () -> {
              finished = finished == null ? finish() : finished;
              // If the ledger is away, the commit will wait for it.
              committer.catalogs().awaitLayout();
              uploads.follow(committer.catalogs().layout());
              uploads.awaitStragglers();
              return finished;
            },
            workshop.waiters())
        .exceptionally(
            cause -> {
              throw Committer.notApplied(cause);
            })
        .thenCompose(
            addition ->
                committer.commit(
                    last,
                    addition,
                    Math.min(PATIENCE_MILLIS, endMillis - Timers.SYSTEM.nowMillis()),
                    Math.min(PREPARING_MILLIS, endMillis - Timers.SYSTEM.nowMillis()),
                    workshop.waiters()))
        .whenComplete(
            (_, cause) -> {
              HindsightException failed = cause == null ? null : HindsightException.of(cause);
              if (failed instanceof ReadsChanged) {
                ending.set(false);
              } else {
                cleanUp(failed != null && failed.code() != ErrorCode.WRITE_OUTCOME_UNKNOWN);
              }
            });
  }

  private Consumer<SplitWrite> finish() {
    check();
    if (openInlets.get() != 0) {
      throw new IllegalStateException("an inlet was not closed");
    }
    for (Lane lane : lanes.values()) {
      if (lane.run != null) {
        process(lane, lane.run);
      }
    }
    awaitBuilders();
    check();
    graphs.settle(committer.catalogs().latest());
    LoadContents contents = new LoadContents(statistics, graphs);
    declare(contents);
    Map<Integer, Long> quads = new HashMap<>();
    statistics.forEach((side, held) -> quads.merge(side.store(), held.quads(), Long::sum));
    return split -> {
      uploads.addTo(split);
      graphs.place(split);
      split.describe(contents::describe);
      split.describe((_, record) -> kept.forEach(record::claim));
      homeless.forEach(split::requireHomeless);
      split.loaded(quads);
    };
  }

  /** Has a store that the load empties keep a prefix, even if no quad's graph is under it. */
  public void keep(GraphHomes.Claim claim) {
    kept.add(claim);
  }

  private void declare(LoadContents contents) {
    var declarations = contents.declarations(committer.catalogs().latest());
    for (Consumer<CommitRecordBuilder> names : declarations) {
      committer.describe(Write.EMPTY, names, workshop.waiters()).join();
    }
    if (!declarations.isEmpty()) {
      // On an older catalog, the load's own record would list them all again.
      committer.catalogs().snapshot().join();
    }
  }

  /** Ends the load without a trace. It does not block, and does nothing after {@link #commit}. */
  public void abort() {
    if (ending.compareAndSet(false, true)) {
      fail(new HindsightException(ErrorCode.CANCELLED, "the load was aborted"));
      cleanUp(true);
    }
  }

  private void cleanUp(boolean neverCommits) {
    over = true;
    workshop
        .waiters()
        .execute(
            () -> {
              if (neverCommits) {
                uploads.stop();
              }
              awaitBuilders();
              uploads.settled().join();
              if (neverCommits) {
                uploads.tell(false);
              }
              Uploads.delete(folder);
              workshop.leave(this);
            });
  }

  private void awaitBuilders() {
    List.copyOf(building).forEach(CompletableFuture::join);
  }

  private void keepAlive() {
    if (!over) {
      uploads.tell(true);
      Timers.SYSTEM.after(KEEP_ALIVE_MILLIS, this::keepAlive);
    }
  }

  private void fail(Throwable cause) {
    failure.compareAndSet(null, Committer.notApplied(cause));
  }

  private void check() {
    HindsightException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }
}
