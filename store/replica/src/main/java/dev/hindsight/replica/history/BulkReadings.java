package dev.hindsight.replica.history;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.QuadScan;
import dev.hindsight.replica.folder.RangeView;
import dev.hindsight.storage.FrozenSegments;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.writer.protocol.LoggedChange;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Hands out the quads of {@link BulkChanges} page by page. A few scans stay open between pages. Any
 * other is opened again at its place, so a reader may take as long as it likes. Methods block.
 */
final class BulkReadings implements AutoCloseable {
  private static final int MOST_OPEN = 32;
  private static final int PAGE_BYTES = 256 << 10;
  private static final long IDLE_MILLIS = 30_000;

  /** A quad is in the scan's buffers, in the page's, which doubles, and in the page itself. */
  private static final long COPIES = 4;

  /** Opening reads whole files, so a scan that is in use does not give way to another. */
  private static final long BUSY_MILLIS = 2_000;

  /** Large files take longer to check. An empty page then shows that the replica is alive. */
  private static final long OPENING_MILLIS = 500;

  /** Finds the graphs that a commit has cleared. */
  interface Cleared {
    List<Term> by(long version) throws IOException;
  }

  private record Place(long version, int source, long edition, long quads) {}

  private record Open(ShardView view, QuadScan scan) {}

  private record Waiting(Place place, CompletableFuture<Open> open, long sinceMillis) {}

  private final BulkChanges bulk;
  private final Shard shard;
  private final Cleared cleared;
  private final Executor threads;
  private final Semaphore places = new Semaphore(MOST_OPEN);

  /** The oldest first. Whoever removes one owns it. */
  private final Deque<Waiting> waiting = new ConcurrentLinkedDeque<>();

  BulkReadings(BulkChanges bulk, Shard shard, Cleared cleared, Executor threads) {
    this.bulk = bulk;
    this.shard = shard;
    this.cleared = cleared;
    this.threads = threads;
  }

  /** Damaged files are deleted, and fail as {@code CORRUPT}. Long quads are booked. */
  LoggedChange.Quads read(ReplicaRequest.ReadChangedQuads request, PagePermit turn)
      throws IOException {
    long edition = editionOf(request.version(), request.source());
    Place place =
        new Place(
            request.version(),
            request.source(),
            edition,
            edition == request.edition() ? request.after() : 0);
    CompletableFuture<Open> open = take(place);
    try {
      LoggedChange.Quads page =
          Blocking.completes(open.handle((_, _) -> true), OPENING_MILLIS) && turn.tryTake()
              ? next(Fiber.await(open).scan, place, turn)
              : new LoggedChange.Quads(edition, place.quads, true, new byte[0]);
      if (page.more()) {
        waiting.add(
            new Waiting(
                new Place(place.version, place.source, edition, page.reached()),
                open,
                LoopClock.CALLERS.nowMillis()));

      } else {
        release(open);
      }
      return page;
    } catch (RuntimeException failure) {
      release(open);
      if (HindsightException.of(failure).code() == ErrorCode.CORRUPT) {
        requireEdition(place);
        bulk.delete(place.version);
      }
      throw failure;
    }
  }

  /** A load's files are the same on every replica, but what holds cleared quads is not. */
  private long editionOf(long version, int source) throws IOException {
    Path file = bulk.pathOf(version).resolve(FrozenSegments.MANIFEST);
    if (source != LoggedChange.CLEARED || Files.notExists(file)) {
      return 0;
    }
    byte[] manifest = Files.readAllBytes(file);
    return Term.hash(manifest, 0, manifest.length);
  }

  private void requireEdition(Place place) throws IOException {
    if (editionOf(place.version, place.source) != place.edition) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "the cleared quads have just been rewritten");
    }
  }

  private CompletableFuture<Open> take(Place place) {
    for (Waiting each : List.copyOf(waiting)) {
      if (each.place.equals(place) && waiting.remove(each)) {
        return each.open;
      }
    }
    long now = LoopClock.CALLERS.nowMillis();
    closeIf(each -> places.availablePermits() == 0 && now - each.sinceMillis > BUSY_MILLIS);
    if (!places.tryAcquire()) {
      throw new HindsightException(ErrorCode.OVERLOADED, "too many are reading its large writes");
    }
    return Blocking.call(threads, () -> open(place));
  }

  private Open open(Place place) throws IOException {
    Path folder = bulk.pathOf(place.version);
    boolean clearing = place.source == LoggedChange.CLEARED;
    List<Term> graphs = clearing ? cleared.by(place.version) : List.of(ShardChange.EVERY_GRAPH);
    StoredView whole =
        clearing
            ? FrozenSegments.ofFolder(folder)
            : FrozenSegments.ofFile(folder.resolve(Integer.toString(place.source)));
    try {
      requireEdition(place);
      QuadScan scan = new QuadScan(RangeView.of(whole, shard), graphs);
      for (long left = place.quads; left > 0; left--) {
        scan.skip();
      }
      return new Open(whole, scan);
    } catch (IOException | RuntimeException failure) {
      whole.close();
      throw failure;
    }
  }

  private static LoggedChange.Quads next(QuadScan scan, Place place, PagePermit turn) {
    Encoder terms = new Encoder(PAGE_BYTES + 4096);
    long reached = place.quads;
    for (; terms.size() < PAGE_BYTES && scan.advance(); reached++) {
      if (scan.bytes() > PAGE_BYTES) {
        turn.book(COPIES * scan.bytes());
      }
      for (Slice term : scan.terms) {
        terms.slice(term);
      }
    }
    scan.shrink();
    return new LoggedChange.Quads(
        place.edition, reached, terms.size() >= PAGE_BYTES, terms.toBytes());
  }

  /** Closes idle scans, and those that would keep deleted files on the disk. */
  void expire() {
    long now = LoopClock.CALLERS.nowMillis();
    closeIf(each -> now - each.sinceMillis > IDLE_MILLIS || !bulk.has(each.place.version));
  }

  private void closeIf(Predicate<Waiting> unwanted) {
    for (Waiting each : List.copyOf(waiting)) {
      if (unwanted.test(each) && waiting.remove(each)) {
        release(each.open);
      }
    }
  }

  private void release(CompletableFuture<Open> open) {
    open.thenAccept(opened -> opened.view.close()).whenComplete((_, _) -> places.release());
  }

  @Override
  public void close() {
    closeIf(_ -> true);
  }
}
