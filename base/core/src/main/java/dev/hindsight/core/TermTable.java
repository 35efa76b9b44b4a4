package dev.hindsight.core;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Terms in one growing array, numbered densely from 1. Their text can {@linkplain #moveTextTo move
 * to disk}, and they keep their ids. For one thread at a time.
 */
public final class TermTable implements Terms {
  private static final int MAX_SPARE_BYTES = 128 << 10;

  /** Just under a power of two, or with its header a large array would take twice its regions. */
  private static final int FIRST_BYTES = 1000;

  /** With more, clearing takes long, and would keep much memory from other work. */
  private static final int MAX_CLEARED_TERMS = 1 << 18;

  /** Finding one term's bucket costs about as much as clearing so many in a row. */
  private static final int CLEARED_PER_TERM = 32;

  /** A larger array grows by half, and not to twice its size. */
  private static final int MAX_DOUBLED_BYTES = 8 << 20;

  /** Past so many terms, the table leaves the processor's cache. */
  private static final int MOST_CACHED_TERMS = 4096;

  private static final int USUAL_TERM_BYTES = 48;

  public static final ThreadLocalBuffers<TermTable> SPARES =
      new ThreadLocalBuffers<>(TermTable::new, TermTable::recycle);

  private byte[] arena = new byte[FIRST_BYTES];
  private int[] ends = new int[32];
  private long[] hashes = new long[32];
  private int[] buckets = new int[64];
  private int size;

  /** Keeps the compiler from dropping the reads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /** The text of the terms up to this id is not in the array. */
  private int moved;

  /** What has moved, by its first id. */
  private final NavigableMap<Integer, Piece> pieces = new TreeMap<>();

  /** A former array. The end of its last term is its length, since the next one starts at 0. */
  private record Piece(MovedText text, long position, int length, int lastId) {}

  @Override
  public int intern(byte[] array, int offset, int length) {
    return intern(Term.hash(array, offset, length), array, offset, length);
  }

  /** Interns a term whose {@link Term#hash} is known. */
  public int intern(long hash, byte[] array, int offset, int length) {
    int bucket = bucketOf(hash, array, offset, length);
    if (buckets[bucket] != UNBOUND) {
      return buckets[bucket];
    }
    int start = ends[size];
    if (length > arena.length - start) {
      arena = Arrays.copyOf(arena, grownLength(length));
    }
    System.arraycopy(array, offset, arena, start, length);
    int id = ++size;
    ends[id] = start + length;
    hashes[id] = hash;
    buckets[bucket] = id;
    if (size + 1 == ends.length) {
      grow();
    }
    return id;
  }

  /**
   * Brings into the processor's cache what interning terms with these hashes will need. One look-up
   * is a chain of cache misses; taken a link at a time over many terms, the misses overlap.
   *
   * @param ids has room for as many, and is overwritten
   */
  public void warm(long[] wanted, int count, int[] ids) {
    if (size < MOST_CACHED_TERMS) {
      return;
    }
    int mask = buckets.length - 1;
    for (int i = 0; i < count; i++) {
      ids[i] = buckets[(int) wanted[i] & mask];
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += (int) hashes[ids[i]];
      ids[i] = ids[i] > moved ? ends[ids[i] - 1] : 0;
    }
    for (int i = 0; i < count; i++) {
      sum += arena[ids[i]] + arena[Math.min(arena.length - 1, ids[i] + USUAL_TERM_BYTES)];
    }
    touched = sum;
  }

  /**
   * Grows now, if so many more terms and bytes would make it. That takes long for a large table.
   */
  public void makeRoom(int terms, int bytes) {
    if (bytes > arena.length - ends[size]) {
      arena = Arrays.copyOf(arena, grownLength(bytes));
    }
    while (size + terms + 1 >= ends.length) {
      grow();
    }
  }

  private int grownLength(int more) {
    int doubled = arena.length > MAX_DOUBLED_BYTES ? arena.length / 4 * 3 : arena.length;
    return Encoder.grownLength(doubled, (long) ends[size] + more);
  }

  /** The size of the arrays that it would make for so many more terms and bytes. */
  public long bytesToGrow(int terms, int bytes) {
    return (bytes > arena.length - ends[size] ? grownLength(bytes) : 0)
        + (size + terms + 1 >= ends.length ? 40L * ends.length : 0);
  }

  public boolean hasRoom(int terms, int bytes) {
    return bytes <= arena.length - ends[size] && size + terms + 1 < ends.length;
  }

  /** The id of a term, or {@link #UNBOUND} if it was never interned. */
  public int find(byte[] array, int offset, int length) {
    return buckets[bucketOf(Term.hash(array, offset, length), array, offset, length)];
  }

  @Override
  public void read(int id, Slice into) {
    if (id > moved) {
      into.set(arena, ends[id - 1], ends[id] - ends[id - 1]);
    } else {
      readMoved(id, into);
    }
  }

  private Slice readMoved(int id, Slice into) {
    Piece piece = requireNonNull(pieces.floorEntry(id)).getValue();
    int length = (id == piece.lastId ? piece.length : ends[id]) - ends[id - 1];
    piece.text.read(piece.position + ends[id - 1], into.reserve(length), length);
    if (into.hash() != hashes[id]) {
      throw new HindsightException(ErrorCode.CORRUPT, "a temporary file of terms is damaged");
    }
    return into;
  }

  /** The text that is in memory. */
  public int textBytes() {
    return ends[size];
  }

  /** Frees the memory of all text so far. Slices that point at it stay valid. */
  public void moveTextTo(MovedText text) {
    pieces.put(moved + 1, new Piece(text, text.append(arena, ends[size]), ends[size], size));
    moved = size;
    ends[size] = 0;
    arena = new byte[FIRST_BYTES];
  }

  /** The term's {@link Term#hash}. */
  public long hash(int id) {
    return hashes[id];
  }

  /** The number of terms, which is also the highest id. */
  public int size() {
    return size;
  }

  public long bytesUsed() {
    return ends[size] + 20L * size;
  }

  /** With the room that it has for more. */
  public long bytesHeld() {
    return arena.length + 20L * ends.length;
  }

  /**
   * Forgets every term but the first {@code kept}. Their ids will be given out again. Terms whose
   * text has moved go only if all do.
   */
  public void truncate(int kept) {
    if (kept == 0
        && (moved > 0 || size > MAX_CLEARED_TERMS || arena.length > 2 * MAX_DOUBLED_BYTES)) {
      arena = new byte[FIRST_BYTES];
      ends = new int[32];
      hashes = new long[32];
      buckets = new int[64];
      size = 0;
      moved = 0;
      pieces.clear();
    }
    if (kept == 0 && size > buckets.length / CLEARED_PER_TERM) {
      Arrays.fill(buckets, UNBOUND);
      size = 0;
    }
    int mask = buckets.length - 1;
    // Newest first: no older term's probe sequence passes over a newer term's bucket.
    for (; size > Math.max(kept, moved); size--) {
      int bucket = (int) hashes[size] & mask;
      while (buckets[bucket] != size) {
        bucket = (bucket + 1) & mask;
      }
      buckets[bucket] = UNBOUND;
    }
  }

  private boolean recycle() {
    if (arena.length > MAX_SPARE_BYTES || 20L * ends.length > MAX_SPARE_BYTES) {
      return false;
    }
    truncate(0);
    return true;
  }

  private int bucketOf(long hash, byte[] array, int offset, int length) {
    int mask = buckets.length - 1;
    for (int bucket = (int) hash & mask; ; bucket = (bucket + 1) & mask) {
      int id = buckets[bucket];
      if (id == UNBOUND || (hashes[id] == hash && hasText(id, array, offset, length))) {
        return bucket;
      }
    }
  }

  private boolean hasText(int id, byte[] array, int offset, int length) {
    return id > moved
        ? Arrays.equals(arena, ends[id - 1], ends[id], array, offset, offset + length)
        : Slice.compare(readMoved(id, new Slice()), new Slice().set(array, offset, length)) == 0;
  }

  private void grow() {
    ends = Arrays.copyOf(ends, 2 * ends.length);
    hashes = Arrays.copyOf(hashes, ends.length);
    buckets = new int[2 * ends.length];
    int mask = buckets.length - 1;
    for (int id = 1; id <= size; id++) {
      int bucket = (int) hashes[id] & mask;
      while (buckets[bucket] != UNBOUND) {
        bucket = (bucket + 1) & mask;
      }
      buckets[bucket] = id;
    }
  }
}
