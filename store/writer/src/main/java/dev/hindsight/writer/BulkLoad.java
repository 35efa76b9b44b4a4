package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.storage.LoadStatistics;
import dev.hindsight.wire.LoopClock;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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

  private static final long KEEP_ALIVE_MILLIS = 10_000;

  /** A voter answers once it has fetched and prepared the files, after any loads before them. */
  private static final long PREPARING_MILLIS = 1_800_000;

  private final LoadResources workshop;
  private final Committer committer;
  private final Catalog began;
  private final Write rest;
  private final LoadGraphs graphs;
  private final AnnouncedGraphs announced;
  private final Path folder;
  private final Uploads uploads;
  private final LoadSegments segments;
  private final List<BiConsumer<Catalog, CommitRecordBuilder>> descriptions =
      new CopyOnWriteArrayList<>();
  private final AtomicBoolean ending = new AtomicBoolean();
  private volatile boolean over;
  private volatile @Nullable Map<Term, Long> triplesLeft;
  private volatile Consumer<SplitWrite> marking = _ -> {};
  private volatile @Nullable Consumer<SplitWrite> finished;

  BulkLoad(
      LoadResources workshop,
      Committer committer,
      PrefixClaims claims,
      Catalog catalog,
      Write rest) {
    long id = ThreadLocalRandom.current().nextLong();
    this.workshop = workshop;
    this.committer = committer;
    this.rest = rest;
    began = catalog;
    graphs = new LoadGraphs(claims, catalog, rest);
    announced = new AnnouncedGraphs(id);
    uploads =
        new Uploads(
            workshop.network(),
            workshop.waiters(),
            committer.catalogs(),
            committer.slowVoters(),
            file -> file.toFile().getUsableSpace(),
            id);
    folder = workshop.folderOf(id);
    segments = new LoadSegments(workshop, committer, catalog, graphs, uploads, folder);
    workshop.enter(this);
    keepAlive();
  }

  /**
   * Bounds its waits for replicas and for room, until the commit. The check ends it by throwing.
   */
  public void limit(long millis, Runnable check) {
    insistFor(millis);
    segments.endIf(check);
  }

  /** Gives the time at which that ends. */
  private long insistFor(long millis) {
    long endMillis = LoopClock.CALLERS.nowMillis() + Math.min(millis, Integer.MAX_VALUE);
    uploads.insistUntil(endMillis);
    return endMillis;
  }

  /** A new inlet for quads to insert. */
  public LoadInput inserter() {
    return segments.inlet(false);
  }

  /** Inserts all that a shard held at a kept version. It blocks, and stops if the check throws. */
  public void insertKept(Shard shard, long version, Catalog now, Runnable check) {
    segments.insertKept(shard, version, now, check);
  }

  /** The mask of the stores that it writes to. Ask once every inlet is closed. */
  public long stores() {
    return segments.stores();
  }

  /** The mask of those for which it has enough quads to be a bulk write. Ask at the same time. */
  public long largeStores() {
    return segments.largeStores();
  }

  /** The graphs that it adds to; of those under a claim, maybe not all. Ask at the same time. */
  public List<Term> filledGraphs() {
    return graphs.filled();
  }

  /** The {@link #filledGraphs}, and the graphs that it deletes from. */
  public Set<Term> graphs() {
    return graphs.names().keySet();
  }

  public boolean knowsAllGraphs() {
    return graphs.isComplete();
  }

  /** How many quads it was given to delete, or to insert. Ask once every inlet is closed. */
  public long quads(boolean deleted) {
    return segments.quads(deleted);
  }

  /** A new inlet for quads to delete. Deletes take effect before inserts. */
  public LoadInput deleter() {
    return segments.inlet(true);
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
    long endMillis = insistFor(limitMillis);
    if (!ending.compareAndSet(false, true)) {
      return CompletableFuture.failedFuture(
          Objects.requireNonNullElseGet(
              segments.failure(),
              () -> new IllegalStateException("the load was already committed")));
    }
    return CompletableFuture.supplyAsync(
            () -> {
              finished = finished == null ? finish() : finished;
              // If the ledger is away, the commit will wait for it.
              committer.catalogs().awaitLayout();
              uploads.follow(committer.catalogs().layout());
              uploads.awaitStragglers();
              // So a voter is never further behind than the loads that run side by side.
              committer
                  .laggingVoters
                  .await(began, uploads.largeShards(began.layout()), uploads::mayWait)
                  .join();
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
                    Math.min(PATIENCE_MILLIS, endMillis - LoopClock.CALLERS.nowMillis()),
                    Math.min(PREPARING_MILLIS, endMillis - LoopClock.CALLERS.nowMillis()),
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
    Map<LoadContents.Side, LoadStatistics> statistics = segments.finish();
    graphs.settle(committer.catalogs().latest());
    LoadContents contents = new LoadContents(statistics, graphs, announced, triplesLeft);
    declare(contents);
    Map<Integer, Long> quads = new HashMap<>();
    statistics.forEach((side, held) -> quads.merge(side.store(), held.quads(), Long::sum));
    return split -> {
      uploads.addTo(split);
      graphs.place(split);
      split.describe((now, record) -> contents.describe(graphs.withClaims(now), record));
      descriptions.forEach(split::describe);
      segments.homeless().forEach(split::requireHomeless);
      split.unplaced.addAll(segments.unplaced.build());
      split.loaded(quads);
      marking.accept(split);
    };
  }

  /**
   * Says that it is the difference to a replacement, which makes it a bulk write. From level 3.
   *
   * @param graph the one that is replaced, or {@code ShardChange.EVERY_GRAPH}
   */
  public void replaces(int store, Term graph) {
    marking = split -> split.replaces(store, graph);
  }

  /**
   * Says how many triples of each predicate its one store will have. Its own quads do not tell, if
   * other graphs have the same triples.
   */
  public void leaves(Map<Term, Long> triples) {
    triplesLeft = triples;
  }

  /** Adds to the record of each try to commit, or fails the load by throwing. */
  public void describe(BiConsumer<Catalog, CommitRecordBuilder> description) {
    descriptions.add(description);
  }

  private void declare(LoadContents contents) {
    var declarations = contents.declarations(graphs.withClaims(committer.catalogs().latest()));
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
      segments.fail(new HindsightException(ErrorCode.CANCELLED, "the load was aborted"));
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
              segments.awaitBuilders();
              segments.release();
              uploads.settled().join();
              if (neverCommits) {
                uploads.tell(false);
                withdrawGraphs();
              }
              Folders.deleteOrWarn(folder);
              workshop.leave(this);
            });
  }

  /** If this fails, their names take memory until the catalog needs the room. */
  private void withdrawGraphs() {
    if (!announced.isEmpty()) {
      committer.describe(Write.EMPTY, announced::withdraw, workshop.waiters());
    }
  }

  private void keepAlive() {
    if (!over) {
      uploads.tell(true);
      LoopClock.CALLERS.afterMillis(KEEP_ALIVE_MILLIS, this::keepAlive);
    }
  }
}
