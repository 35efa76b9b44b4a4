package dev.hindsight.compact.memory;

import dev.hindsight.core.NativeMemory;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gives out blobs from slabs of huge pages, by best fit. The C library would map each by itself, in
 * small pages, and a random read would then miss the TLB too. For any thread.
 */
public final class Allocator implements AutoCloseable {
  /** Blobs start on one, and fill whole ones. */
  public static final int LINE_BYTES = 64;

  private static final long LEAST_SLAB_BYTES = 256 << 10;
  private static final long MOST_SLAB_BYTES = 256 << 20;

  private record Extent(long address, long bytes) {
    long end() {
      return address + bytes;
    }
  }

  private final List<Arena> slabs = new ArrayList<>();
  private final NavigableMap<Long, Extent> byAddress = new TreeMap<>();
  private final NavigableSet<Extent> bySize =
      new TreeSet<>(Comparator.comparingLong(Extent::bytes).thenComparingLong(Extent::address));
  private volatile long usedBytes;

  /** Its content is undefined. */
  public synchronized Blob allocate(int bytes, long name) {
    long size = sizeOf(bytes);
    Extent free = bySize.ceiling(new Extent(0, size));
    if (free == null) {
      free = newSlab(size);
    }
    remove(free);
    if (free.bytes > size) {
      add(new Extent(free.address + size, free.bytes - size));
    }
    usedBytes = usedBytes + size;
    return new Blob(free.address, bytes, name);
  }

  @SuppressWarnings("MustBeClosedChecker") // Closing this closes the arenas.
  private Extent newSlab(long least) {
    long bytes = Math.max(least, Math.clamp(sizeOf(usedBytes), LEAST_SLAB_BYTES, MOST_SLAB_BYTES));
    slabs.add(Arena.ofShared());
    // The unused line keeps extents of two slabs from joining.
    return new Extent(NativeMemory.allocate(bytes + LINE_BYTES, slabs.getLast()).address(), bytes);
  }

  /** Nothing may read it any more. */
  public synchronized void free(Blob blob) {
    assert spoil(blob);
    long start = blob.address();
    long end = start + sizeOf(blob.bytes());
    usedBytes = usedBytes - (end - start);
    Map.Entry<Long, Extent> before = byAddress.lowerEntry(start);
    if (before != null && before.getValue().end() == start) {
      start = remove(before.getValue()).address;
    }
    Extent after = byAddress.get(end);
    if (after != null) {
      end = remove(after).end();
    }
    add(new Extent(start, end - start));
    // Its neighbours have given back their own whole pages.
    long page = NativeMemory.HUGE_PAGE_BYTES;
    long from = Math.max(Math.ceilDiv(start, page), blob.address() / page) * page;
    long to = Math.min(end / page, Math.ceilDiv(blob.address() + blob.bytes(), page)) * page;
    if (from < to) {
      NativeMemory.discard(Memory.ALL.asSlice(from, to - from));
    }
  }

  /** Where assertions are on, a read of what was freed gives a wrong answer at once. */
  private static boolean spoil(Blob blob) {
    Memory.ALL.asSlice(blob.address(), blob.bytes()).fill((byte) 0);
    return true;
  }

  /** What its blobs take. */
  public long bytes() {
    return usedBytes;
  }

  private void add(Extent extent) {
    byAddress.put(extent.address, extent);
    bySize.add(extent);
  }

  private Extent remove(Extent extent) {
    byAddress.remove(extent.address);
    bySize.remove(extent);
    return extent;
  }

  private static long sizeOf(long bytes) {
    return Math.ceilDiv(bytes, LINE_BYTES) * LINE_BYTES;
  }

  /** Frees every blob. It stops all threads for a moment. */
  @Override
  public synchronized void close() {
    slabs.forEach(Arena::close);
    slabs.clear();
    byAddress.clear();
    bySize.clear();
    usedBytes = 0;
  }
}
