package dev.hindsight.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Makes tables with a number for each term. Large ones lie outside the heap until this is closed,
 * so that the heap that a shard needs does not grow with its loads. One thread makes them.
 */
final class Tables implements AutoCloseable {
  private static final int MOST_IN_HEAP = 1 << 16;

  /** An array of ints, at first all 0. */
  static final class Ints {
    final int length;
    private final int @Nullable [] inHeap;
    private final MemorySegment outside;

    private Ints(int length, int @Nullable [] inHeap, MemorySegment outside) {
      this.length = length;
      this.inHeap = inHeap;
      this.outside = outside;
    }

    int get(int index) {
      return inHeap != null ? inHeap[index] : outside.getAtIndex(ValueLayout.JAVA_INT, index);
    }

    /** Gets the numbers at some indexes. */
    void lookUp(int[] indexes, int[] into, int count) {
      for (int i = 0; i < count; i++) {
        into[i] = get(indexes[i]);
      }
    }

    void set(int index, int value) {
      if (inHeap != null) {
        inHeap[index] = value;
      } else {
        outside.setAtIndex(ValueLayout.JAVA_INT, index, value);
      }
    }
  }

  private @Nullable Arena arena;

  @SuppressWarnings("MustBeClosedChecker") // Closing this closes the arena.
  Ints ints(int length) {
    if (length <= MOST_IN_HEAP) {
      return new Ints(length, new int[length], MemorySegment.NULL);
    }
    if (arena == null) {
      arena = Arena.ofShared();
    }
    MemorySegment memory = SegmentMemory.allocateTable((long) Integer.BYTES * length, arena);
    return new Ints(length, null, memory.fill((byte) 0));
  }

  @Override
  public void close() {
    if (arena != null) {
      // Freeing stops every thread briefly, and the caller may be an event loop.
      StorageThreads.THREADS.execute(arena::close);
    }
  }
}
