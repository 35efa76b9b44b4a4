package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.ImageReader;
import dev.hindsight.compact.memory.ImageWriter;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Time;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The tables as they change. Writers take this object's lock, and hold it only briefly: a chunk is
 * rewritten beside it, and then takes the changes that came meanwhile. Readers hold a {@link Root}
 * and take no lock. A replaced chunk is freed once no root that has it is held.
 */
public final class Tables {
  /** The table from each indexed graph to its subjects, and perhaps to some that it has lost. */
  public static final int OF_GRAPHS = 0;

  public static final int FIRST_OF_PREDICATES = 2;
  public static final int USUAL_CHUNK_ROWS = 1 << 18;

  /** The heap that changes should take at most. */
  public static final long MOST_CHANGE_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final int HEAP_BYTES_PER_CHUNK = 400;

  /** A chunk is not rewritten for fewer rows of a load than one in so many. */
  private static final int ROWS_PER_DEFERRED = 64;

  /** So many rows may wait for their loads' commits even if changes have had their heap. */
  private static final int LEAST_DEFERRED = 1 << 13;

  /** They are applied while the feed waits, at about 20 ns each. */
  private static final int MOST_DEFERRED = 1 << 21;

  /** A blob of the roots from one epoch, and before another. */
  private record Retired(Blob blob, long from, long to) {}

  public final Sources sources;
  public final int chunkRows;
  public final Watchers watchers;

  private final Allocator allocator;

  /** What a new table has. It takes no memory of its own until it is first folded. */
  private final Blob empty;

  private volatile Root root = new Root();
  private volatile long applied;

  /** Chunks are folded up to this version. */
  private volatile long horizon;

  private volatile long changeCount;
  private volatile long deferredCount;
  private volatile long chunkCount;
  private volatile long largestChunkBytes;
  private final AtomicLong rewrittenBytes = new AtomicLong();

  /** New buffers for each fold would be nearly half of a gateway's garbage under many writes. */
  private final AtomicReference<@Nullable SoftReference<ChunkWriter.Buffers>> spareBuffers =
      new AtomicReference<>();

  // Under the lock.
  private final List<Root> olderRoots = new ArrayList<>();
  private final List<Retired> retired = new ArrayList<>();

  public Tables(Sources sources, int chunkRows, Allocator allocator) {
    this.sources = sources;
    watchers = new Watchers(sources);
    this.chunkRows = chunkRows;
    this.allocator = allocator;
    empty = writer(0, 0, chunkRows).finish().chunks()[0].blob;
    numberFor(0);
  }

  public Root current() {
    return root;
  }

  public long applied() {
    return applied;
  }

  /** Publishes the changes of a version. */
  public synchronized void reached(long version) {
    applied = version;
  }

  public long horizon() {
    return horizon;
  }

  /** From now on, versions below this one may cease to be readable. */
  public synchronized void advanceHorizon(long version) {
    horizon = Math.clamp(version, horizon, applied);
  }

  /** The oldest version that a reader may be at. */
  public synchronized long oldestInUse() {
    return olderRoots.isEmpty() ? root.floor : olderRoots.getFirst().floor;
  }

  /** A root that is right for an applied version, or null. The caller releases it. */
  public @Nullable Root hold(long version) {
    for (Root newest = root; version >= newest.floor; newest = root) {
      if (newest.tryRetain()) {
        return newest;
      }
    }
    return null;
  }

  /** The number of a predicate's forward table, which is new if it had none. */
  public synchronized int numberFor(int predicate) {
    int number = root.numberOf(predicate);
    if (number >= 0) {
      return number;
    }
    chunkCount = chunkCount + 2;
    publish(
        root.with(
            root.count(), 0, new Table(predicate, emptySpan()), new Table(predicate, emptySpan())));
    return root.count() - 2;
  }

  private Table.Span emptySpan() {
    return new Table.Span(new long[1], new Chunk[] {new Chunk(empty)});
  }

  /** Takes an insert or a delete of the next version. */
  public synchronized void change(int number, long pair, long time, int source) {
    root.table(number).change(pair, time, source, sources);
    root.keyFilters.add(number, Pairs.key(pair));
    changeCount = changeCount + 1;
    if (!ChangeOrder.isDelete(time)) {
      watchers.written(number, pair, source);
    }
  }

  /** Makes a load count from the next version on. */
  public synchronized void commit(Load load, long version) {
    load.commit(version);
    for (Load.Deferred deferred : takeDeferred(load)) {
      Entries run = deferred.run();
      for (int at = 0; at < run.size; at++) {
        boolean inserts = !ChangeOrder.isDelete(run.times[at]);
        run.times[at] = ChangeOrder.ofChange(version, inserts);
        if (inserts) {
          watchers.written(deferred.number(), run.pairs[at], run.sources[at]);
        }
      }
      root.table(deferred.number()).change(run);
      changeCount = changeCount + run.size;
    }
  }

  /** Its rows go as their chunks are folded. It does nothing once the load is applied. */
  public synchronized void discard(Load load) {
    load.discard();
    takeDeferred(load);
  }

  private synchronized List<Load.Deferred> takeDeferred(Load load) {
    List<Load.Deferred> taken = load.takeDeferred();
    deferredCount = deferredCount - taken.stream().mapToLong(each -> each.run().size).sum();
    return taken;
  }

  /** Keeps some of a table's rows for a load's commit, unless too many wait. */
  private boolean defer(Load load, int number, Rows rows, int from, int to) {
    synchronized (this) {
      long room = (MOST_CHANGE_BYTES - changeBytes()) / Entries.BYTES_EACH;
      if (deferredCount + to - from > Math.clamp(room, LEAST_DEFERRED, MOST_DEFERRED)) {
        return false;
      }
      deferredCount = deferredCount + to - from;
      for (int row = from; row < to; row++) {
        root.keyFilters.add(number, Pairs.key(rows.pairs[row]));
      }
    }
    Entries run = new Entries(to - from);
    for (int row = from; row < to; row++) {
      int source = rows.tags[row];
      run.set(
          run.size++,
          rows.pairs[row],
          ChangeOrder.ofChange(0, !sources.subtracts(source)),
          sources.plain(source));
    }
    load.defer(number, run);
    return true;
  }

  private ChunkWriter writer(long fence, long floor, int usualRows) {
    return new ChunkWriter(fence, floor, usualRows, sources, allocator, new ChunkWriter.Buffers());
  }

  /** Gives a table its first chunks, before anything is applied. */
  public synchronized void fill(int number, Table.Span span) {
    replace(number, 0, span, 0);
  }

  /**
   * Merges rows into a table, whose sources are plain only if nothing is applied yet. It sorts
   * them.
   *
   * @param betweenChunks may wait for room, or throw, since a few rows can replace many chunks
   */
  public void merge(int number, Rows rows, @Nullable Load load, Runnable betweenChunks) {
    rows.sort();
    ReentrantLock lock = root.table(number).rewriting;
    lock.lock();
    try {
      for (int from = 0, to; from < rows.size; from = to) {
        Table table = root.table(number);
        int index = table.indexOf(rows.pairs[from]);
        to = table.endIn(index, rows.pairs, rows.size);
        boolean few = (to - from) * (long) ROWS_PER_DEFERRED <= table.chunks[index].rows;
        if (load == null || !few || !defer(load, number, rows, from, to)) {
          if (from > 0) {
            betweenChunks.run();
          }
          rewrite(number, index, -1L, rows, from, to);
        }
      }
    } finally {
      lock.unlock();
    }
    // One that begins to watch later finds these rows in the chunks, or hears of them as changes.
    watchers.staged(number, rows);
  }

  /**
   * Folds a chunk up to the horizon, unless it has been replaced or its table is being rewritten.
   */
  void fold(int number, Chunk chunk) {
    ReentrantLock lock = root.table(number).rewriting;
    if (lock.tryLock()) {
      try {
        int index = Arrays.asList(root.table(number).chunks).indexOf(chunk);
        if (index >= 0) {
          rewrite(number, index, -1L, new Rows(), 0, 0);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void rewrite(int number, int index, long stores, Rows added, int from, int to) {
    int bytes = root.table(number).chunks[index].blob.bytes();
    rewrittenBytes.addAndGet(bytes);
    try {
      writeAnew(number, index, stores, added, from, to);
    } finally {
      rewrittenBytes.addAndGet(-bytes);
    }
  }

  /** What the chunks take whose successors are being written. */
  public long rewrittenBytes() {
    return rewrittenBytes.get();
  }

  private void writeAnew(int number, int index, long stores, Rows added, int from, int to) {
    Table table = root.table(number);
    Chunk old = table.chunks[index];
    long floor = horizon;
    // Parts of equal size, and none until it has grown well past the usual.
    int most = old.rows * old.sourcesPerRow + old.loud.size() + to - from + 1;
    int parts = Math.ceilDiv(most, chunkRows + chunkRows / 2);
    int usualRows = Math.max(chunkRows / 2, Math.ceilDiv(most, parts));
    ChunkWriter.Buffers buffers = takeBuffers();
    ChunkWriter out =
        new ChunkWriter(table.fences[index], floor, usualRows, sources, allocator, buffers);
    Table.Span span;
    try {
      new Compaction(old, new Visibility(sources, floor, stores), added, from, to, out).run();
      span = out.finish();
    } catch (RuntimeException | Error failure) {
      out.abandon();
      throw failure;
    }
    spareBuffers.set(new SoftReference<>(buffers));
    Table fresh = new Table(table.predicate, span);
    Changes.Visitor carry = (pair, time, source) -> fresh.change(pair, time, source, sources);
    long carried = ChangeOrder.after(applied);
    old.forEachChange(ChangeOrder.after(floor), carried, carry);
    synchronized (this) {
      old.forEachChange(carried, Long.MAX_VALUE, carry);
      Chunk first = span.chunks()[0];
      if (table.chunks.length > 1 && first.rows == 0 && first.changeCount() == 0) {
        allocator.free(first.blob);
        span = new Table.Span(new long[0], new Chunk[0]);
      }
      replace(number, index, span, floor);
    }
  }

  private ChunkWriter.Buffers takeBuffers() {
    SoftReference<ChunkWriter.Buffers> spare = spareBuffers.getAndSet(null);
    ChunkWriter.Buffers buffers = spare == null ? null : spare.get();
    return buffers == null ? new ChunkWriter.Buffers() : buffers;
  }

  private synchronized void replace(int number, int index, Table.Span span, long floor) {
    Table table = root.table(number);
    retire(table.chunks[index]);
    for (Chunk chunk : span.chunks()) {
      chunk.epoch = root.epoch + 1;
      root.keyFilters.add(number, chunk);
      changeCount = changeCount + chunk.changeCount();
      chunkCount = chunkCount + 1;
      largestChunkBytes = Math.max(largestChunkBytes, chunk.blob.bytes());
    }
    publish(root.with(number, floor, table.with(index, span)));
  }

  private synchronized void retire(Chunk chunk) {
    changeCount = changeCount - chunk.changeCount();
    chunkCount = chunkCount - 1;
    if (chunk.blob != empty) {
      retired.add(new Retired(chunk.blob, chunk.epoch, root.epoch + 1));
    }
  }

  /**
   * Removes a table's rows of a mask of stores, which have no change after a version.
   *
   * @param beforeChunk may wait for room, while loads and folds go on
   */
  public void drop(int number, long stores, long version, Runnable beforeChunk) {
    advanceHorizon(version);
    for (long pair = 0; pair >= 0; pair = dropAround(pair, number, stores)) {
      beforeChunk.run();
    }
  }

  /** Does so in the chunk of a pair, and gives the fence of the next, or -1. */
  private long dropAround(long pair, int number, long stores) {
    ReentrantLock lock = root.table(number).rewriting;
    lock.lock();
    try {
      Table table = root.table(number);
      int index = table.indexOf(pair);
      Chunk chunk = table.chunks[index];
      if ((chunk.rowSources.stores() & stores) != 0 || chunk.changeCount() > 0) {
        rewrite(number, index, ~stores, new Rows(), 0, 0);
      }
      return index + 1 < table.chunks.length ? table.fences[index + 1] : -1;
    } finally {
      lock.unlock();
    }
  }

  private void publish(Root next) {
    Root previous = root;
    root = next;
    if (!previous.release()) {
      previous.replacedNanos = Time.nanos();
      olderRoots.add(previous);
    }
    reclaim();
  }

  /** Frees the chunks that no reader can reach any more. */
  public synchronized void reclaim() {
    olderRoots.removeIf(each -> !each.isHeld());
    long[] held = olderRoots.stream().mapToLong(each -> each.epoch).toArray();
    retired.removeIf(
        each -> {
          int first = Pairs.lowerBound(held, held.length, each.from);
          boolean unreachable = first == held.length || held[first] >= each.to;
          if (unreachable) {
            allocator.free(each.blob);
          }
          return unreachable;
        });
  }

  /** Makes the present readers count for {@link #longestHeldNanos}. */
  public synchronized void turnOver() {
    publish(root.with(0, 0));
  }

  /** For how long readers have held a root since it was replaced, or -1 if they hold none. */
  public synchronized long longestHeldNanos() {
    reclaim();
    return olderRoots.isEmpty() ? -1 : Time.nanos() - olderRoots.getFirst().replacedNanos;
  }

  public long largestChunkBytes() {
    return largestChunkBytes;
  }

  /** What replaced chunks take until their readers have ended. */
  public synchronized long retiredBytes() {
    return retired.stream().mapToLong(each -> each.blob.bytes()).sum();
  }

  public long changeBytes() {
    return changeCount * Entries.BYTES_EACH;
  }

  public long heapBytes() {
    return changeBytes()
        + deferredCount * Entries.BYTES_EACH
        + chunkCount * HEAP_BYTES_PER_CHUNK
        + (long) root.count() * KeyFilters.BYTES_PER_TABLE
        + sources.heapBytes();
  }

  /** Saves a root that is held, as of a version that it is right for. */
  public void save(Root held, long version, Encoder itsSources, ImageWriter out) {
    out.record(itsSources);
    out.record(new Encoder().number(version).number(chunkRows).number(held.count()));
    for (int number = 0; number < held.count(); number++) {
      Table table = held.table(number);
      out.record(
          new Encoder()
              .number(table.predicate)
              .list(Arrays.stream(table.fences).boxed().toList(), Encoder::number));
      for (Chunk chunk : table.chunks) {
        out.blob(chunk.blob);
        Encoder changes = new Encoder();
        chunk.forEachChange(
            0,
            ChangeOrder.after(version),
            (pair, time, source) -> changes.fixed(pair).number(time).number(source));
        out.record(changes);
      }
    }
  }

  public static Tables open(ImageReader in, Allocator allocator) {
    Sources sources = Sources.decode(in.record());
    Decoder head = in.record();
    long version = head.number();
    Tables tables = new Tables(sources, head.natural(), allocator);
    for (int number = 0, count = head.natural(); number < count; number++) {
      Decoder table = in.record();
      tables.numberFor(table.natural());
      long[] fences = table.list(Decoder::number).stream().mapToLong(Long::longValue).toArray();
      Chunk[] chunks = new Chunk[fences.length];
      for (int i = 0; i < chunks.length; i++) {
        chunks[i] = new Chunk(in.blob());
        for (Decoder changes = in.record(); changes.hasMore(); ) {
          long pair = changes.fixed();
          tables.root.keyFilters.add(number, Pairs.key(pair));
          chunks[i].change(pair, changes.number(), changes.natural(), sources);
        }
      }
      tables.replace(number, 0, new Table.Span(fences, chunks), version);
    }
    tables.reached(version);
    tables.advanceHorizon(version);
    return tables;
  }
}
