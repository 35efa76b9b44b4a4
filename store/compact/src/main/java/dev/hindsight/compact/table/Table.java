package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One predicate in one direction. Each chunk is for the pairs from its fence to the next, so a long
 * list may lie in several. Immutable, but for the changes that its chunks take.
 */
public final class Table {
  private static final int KEYS_AT_A_TIME = 1024;

  /** Neighbouring chunks, each with its fence. */
  public record Span(long[] fences, Chunk[] chunks) {
    /** Writes new chunks for another node, and frees them. */
    public void moveTo(Encoder out, Allocator allocator) {
      out.number(chunks.length);
      for (int at = 0; at < chunks.length; at++) {
        chunks[at].blob.encode(out.number(fences[at]));
        allocator.free(chunks[at].blob);
      }
    }

    public static Span decode(Decoder in, Allocator allocator) {
      long[] fences = new long[in.count()];
      Chunk[] chunks = new Chunk[fences.length];
      for (int at = 0; at < chunks.length; at++) {
        fences[at] = in.number();
        chunks[at] = new Chunk(Blob.decode(in, allocator));
      }
      return new Span(fences, chunks);
    }

    /** A whole table, from neighbouring spans of new chunks. Some may have no rows. */
    public static Span joined(Collection<Span> spans) {
      List<Span> filled = spans.stream().filter(span -> span.chunks[0].rows > 0).toList();
      if (filled.isEmpty()) {
        return spans.iterator().next();
      }
      long[] fences = filled.stream().flatMapToLong(span -> Arrays.stream(span.fences)).toArray();
      fences[0] = 0;
      return new Span(
          fences,
          filled.stream().flatMap(span -> Arrays.stream(span.chunks)).toArray(Chunk[]::new));
    }
  }

  public final int predicate;

  /** What all forms of a table share. */
  private static final class Shared {
    final ReentrantLock rewriting = new ReentrantLock();
    final AtomicLong changesTaken = new AtomicLong();
  }

  /** Whoever replaces chunks holds it. */
  final ReentrantLock rewriting;

  final long[] fences;
  final Chunk[] chunks;

  /** The mask of the stores that its chunks' rows are in. */
  final long stores;

  private final Shared shared;
  private final long changesFolded;
  private final long[] rowsBefore;

  Table(int predicate, Span all) {
    this(predicate, all, new Shared(), 0);
  }

  private Table(int predicate, Span all, Shared shared, long changesFolded) {
    this.predicate = predicate;
    this.shared = shared;
    this.changesFolded = changesFolded;
    rewriting = shared.rewriting;
    fences = all.fences;
    chunks = all.chunks;
    rowsBefore = new long[chunks.length + 1];
    long mask = 0;
    for (int i = 0; i < chunks.length; i++) {
      rowsBefore[i + 1] = rowsBefore[i] + chunks[i].rows;
      mask |= chunks[i].rowSources.stores();
    }
    stores = mask;
  }

  /** Takes a change. For one thread at a time, and only for the newest form. */
  void change(long pair, long time, int source, Sources sources) {
    shared.changesTaken.incrementAndGet();
    chunks[indexOf(pair)].change(pair, time, source, sources);
  }

  /** Takes many changes, which are sorted. It may keep them. */
  void change(Entries run) {
    shared.changesTaken.addAndGet(run.size);
    for (int from = 0, to; from < run.size; from = to) {
      int index = indexOf(run.pairs[from]);
      to = endIn(index, run.pairs, run.size);
      chunks[index].change(run.slice(from, to));
    }
  }

  /** Where a chunk's part of some sorted pairs ends. */
  int endIn(int index, long[] pairs, int size) {
    return index + 1 == fences.length ? size : Pairs.lowerBound(pairs, size, fences[index + 1]);
  }

  /** No fewer than the rows and the changes of the chunks from one and before another. */
  long mostRows(int from, int to) {
    return rowsBefore[to] - rowsBefore[from] + shared.changesTaken.get() - changesFolded;
  }

  int indexOf(long pair) {
    int low = 0;
    for (int size = fences.length; size > 1; size -= size >>> 1) {
      low += (size >>> 1) & (int) ((fences[low + (size >>> 1)] - pair - 1) >> 63);
    }
    return low;
  }

  /** Whether a key's list may go on after a chunk. */
  boolean continues(int index, int key) {
    return index + 1 < fences.length && Pairs.key(fences[index + 1]) == key;
  }

  /** Whether a chunk has all that is left of the lists up to a key. */
  boolean reaches(int index, int key) {
    return index + 1 == fences.length || Pairs.key(fences[index + 1]) > key;
  }

  /** With others, or none, in the place of one chunk. */
  Table with(int index, Span span) {
    int count = span.chunks.length;
    long[] newFences = new long[fences.length - 1 + count];
    Chunk[] newChunks = Arrays.copyOf(chunks, newFences.length);
    System.arraycopy(fences, 0, newFences, 0, index);
    System.arraycopy(span.fences, 0, newFences, index, count);
    System.arraycopy(span.chunks, 0, newChunks, index, count);
    System.arraycopy(fences, index + 1, newFences, index + count, fences.length - index - 1);
    System.arraycopy(chunks, index + 1, newChunks, index + count, fences.length - index - 1);
    newFences[0] = 0;
    long folded =
        chunks[index].changeCount()
            - Arrays.stream(span.chunks).mapToLong(Chunk::changeCount).sum();
    return new Table(predicate, new Span(newFences, newChunks), shared, changesFolded + folded);
  }

  public long bytes() {
    return Arrays.stream(chunks).mapToLong(chunk -> chunk.blob.bytes()).sum();
  }

  /**
   * Passes the key of every row and change in some stores, at any version. Some come more than
   * once.
   */
  public void forEachKey(long wanted, Sources sources, IntConsumer action) {
    int[] keys = new int[KEYS_AT_A_TIME];
    int[] unused = new int[KEYS_AT_A_TIME];
    int[] codes = new int[KEYS_AT_A_TIME];
    for (Chunk chunk : chunks) {
      ChunkRows rows = new ChunkRows(chunk);
      rows.seek(chunk, 0, Integer.MAX_VALUE);
      boolean isAllWanted = (chunk.stores & ~wanted) == 0;
      for (int count;
          (count =
                  isAllWanted
                      ? rows.readKeys(keys, unused, 0)
                      : rows.read(keys, unused, codes, 0, keys.length))
              > 0; ) {
        IntStream.range(0, count)
            .filter(row -> isAllWanted || isIn(chunk.rowSources, codes[row], wanted, sources))
            .forEach(row -> action.accept(keys[row]));
      }
      chunk.forEachChange(
          0,
          Long.MAX_VALUE,
          (pair, _, source) -> {
            if (sources.isIn(source, wanted)) {
              action.accept(Pairs.key(pair));
            }
          });
    }
  }

  private static boolean isIn(RowSources rowSources, int code, long wanted, Sources sources) {
    int member = rowSources.codes().number(code);
    return IntStream.range(0, rowSources.size(member))
        .anyMatch(at -> sources.isIn(rowSources.source(member, at), wanted));
  }

  /** Without the rows of chunks that have none of some stores. */
  public long rowsAndChanges(long wanted) {
    long count = 0;
    for (Chunk chunk : chunks) {
      count += ((chunk.stores & wanted) == 0 ? 0 : chunk.rows) + chunk.loud.size();
    }
    return count;
  }

  public long rows() {
    return rowsBefore[chunks.length];
  }
}
