package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.storage.LoadStatistics;
import dev.hindsight.storage.SegmentBuilder;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The building of a {@link BulkLoad}: its inlets' quads are spilled in runs, and each run becomes
 * segments that are sent to the replicas. It ends at the first failure. Thread-safe.
 */
final class LoadSegments {
  /** What a builder needs for each quad of usual data. Longer terms make more segments of a run. */
  private static final int BUILDER_BYTES_PER_QUAD = 128;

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

  private final LoadResources workshop;
  private final Committer committer;
  private final Layout layout;
  private final LoadGraphs graphs;
  private final LoadLimits limits;
  private final Map<LoadContents.Side, LoadStatistics> statistics = new ConcurrentHashMap<>();
  private final Path folder;
  private final Uploads uploads;
  private final LoadThrottle.Waits waits;
  private final Semaphore runSlots;
  private final Map<LaneKey, Lane> lanes = new ConcurrentHashMap<>();
  private final Set<Term> homeless = ConcurrentHashMap.newKeySet();
  final UnplacedDeletes.Builder unplaced = new UnplacedDeletes.Builder();

  /** It throws once nobody waits for the load any more. */
  private volatile Runnable wanted = () -> {};

  private final Set<CompletableFuture<Void>> building = ConcurrentHashMap.newKeySet();
  private final Set<SpilledQuads> unbuilt = ConcurrentHashMap.newKeySet();
  private volatile boolean released;
  private final AtomicInteger runs = new AtomicInteger();
  private final AtomicLong keptQuads = new AtomicLong();
  private final AtomicInteger openInlets = new AtomicInteger();
  private final AtomicReference<@Nullable HindsightException> failure = new AtomicReference<>();

  LoadSegments(
      LoadResources workshop,
      Committer committer,
      Catalog catalog,
      LoadGraphs graphs,
      Uploads uploads,
      Path folder) {
    this.workshop = workshop;
    this.committer = committer;
    this.graphs = graphs;
    this.uploads = uploads;
    this.folder = folder;
    layout = catalog.layout();
    limits = new LoadLimits(catalog, graphs);
    runSlots = workshop.runSlots();
    waits = committer.brake.new Waits();
  }

  LoadInput inlet(boolean deleting) {
    openInlets.incrementAndGet();
    return new LoadInput(this, layout, graphs, limits, deleting);
  }

  void inletClosed() {
    openInlets.decrementAndGet();
  }

  Layout latestLayout() {
    return committer.catalogs().layout();
  }

  /** The graph's quads were passed over, so it must still have no home at the commit. */
  void noteHomeless(Term graph) {
    homeless.add(graph);
  }

  Set<Term> homeless() {
    return homeless;
  }

  /** Builds and sends what is left, and says what the segments hold. It blocks. */
  Map<LoadContents.Side, LoadStatistics> finish() {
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
    return statistics;
  }

  /** See {@link BulkLoad#insertKept}. */
  void insertKept(Shard shard, long version, Catalog now, Runnable check) {
    try {
      Path file = Files.createDirectories(folder).resolve("kept-" + shard.id());
      if (!new CheckpointReader(workshop.network(), shard, version, now, check).fetchInto(file)) {
        return;
      }
      Predicate<Term> taken = LegacyStrayGraphs.takenSince(now, shard.store(), version);
      CheckpointRows rows = CheckpointRows.survey(file, layout.store(shard.store()), taken, graphs);
      if (!rows.newNames().isEmpty()) {
        try (LoadInput loadInput = inlet(false)) {
          rows.readRenamed(loadInput::add, check);
        }
        return;
      }
      LoadStatistics held = rows.statistics();
      held.predicates().keySet().forEach(name -> limits.predicate(shard.store(), name, false));
      keptQuads.addAndGet(held.quads());
      ship(laneOf(shard, false), new SegmentBuilder.Built(List.of(file), held));
    } catch (IOException | UncheckedIOException cause) {
      throw Committer.notApplied(cause);
    }
  }

  private Lane laneOf(Shard shard, boolean deleting) {
    return lanes.computeIfAbsent(new LaneKey(shard.id(), deleting), _ -> new Lane(shard, deleting));
  }

  long stores() {
    return lanes.values().stream()
        .mapToLong(lane -> 1L << lane.shard.store())
        .reduce(0, (a, b) -> a | b);
  }

  long quads(boolean deleting) {
    return (deleting ? 0 : keptQuads.get())
        + lanes.values().stream()
            .filter(lane -> lane.deleting == deleting)
            .mapToLong(lane -> lane.spilledQuads)
            .sum();
  }

  long largeStores() {
    Map<Integer, Long> quads = new HashMap<>();
    lanes.values().forEach(lane -> quads.merge(lane.shard.store(), lane.spilledQuads, Long::sum));
    quads.values().removeIf(count -> count < Write.LEAST_BULK_QUADS);
    return quads.keySet().stream().mapToLong(store -> 1L << store).sum();
  }

  void spill(Shard shard, boolean deleting, SpilledQuads.Block block) {
    check();
    Lane lane = laneOf(shard, deleting);
    SpilledQuads full = null;
    try {
      synchronized (lane) {
        SpilledQuads run = lane.run;
        if (run == null) {
          run =
              new SpilledQuads(
                  Files.createDirectories(folder).resolve("run-" + runs.incrementAndGet()),
                  workshop.heldRoom());
          lane.run = run;
          unbuilt.add(run);
          if (released) {
            run.release();
          }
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
      unbuilt.remove(run);
      return builder.finish();
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  private void ship(Lane lane, SegmentBuilder.Built built) {
    for (Path path : built.files()) {
      while (waits.holds(lane.shard, path.toFile().length()) && uploads.mayWait()) {
        wanted.run();
        // A split shard that stays for this load's files may have the room that it waits for.
        uploads.followSplits(committer.catalogs().layout());
        Fiber.sleepNanos(LoadThrottle.PAUSE_NANOS);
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

  void endIf(Runnable check) {
    wanted = check;
  }

  void awaitBuilders() {
    List.copyOf(building).forEach(CompletableFuture::join);
  }

  /** Gives back the heap of the runs that will never be built. */
  void release() {
    released = true;
    unbuilt.forEach(SpilledQuads::release);
  }

  void fail(Throwable cause) {
    failure.compareAndSet(null, Committer.notApplied(cause));
  }

  @Nullable HindsightException failure() {
    return failure.get();
  }

  private void check() {
    HindsightException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }
}
