package dev.hindsight.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/**
 * Memory outside the heap, in huge pages, which spare random reads most TLB misses. An arena's own
 * would be touched before those can be asked for.
 */
final class NativeMemory {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final Libc ALIGNED_ALLOC =
      Libc.function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final Libc MADVISE =
      Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final Libc FREE = Libc.function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private NativeMemory() {}

  /** It is not cleared, takes room only once it is written, and lasts as long as the arena. */
  static MemorySegment allocate(long bytes, Arena arena) {
    long inHugePages = bytes - bytes % HUGE_PAGE_BYTES;
    long alignment = inHugePages > 0 ? HUGE_PAGE_BYTES : 64;
    MemorySegment start =
        (MemorySegment) ALIGNED_ALLOC.call(alignment, Math.ceilDiv(bytes, alignment) * alignment);
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes outside the heap");
    }
    MADVISE.call(start, inHugePages, MADV_HUGEPAGE);
    return start.reinterpret(bytes, arena, memory -> FREE.call(memory));
  }

  /** Frees the room that whole pages take. They can still be read, and written again. */
  static void discard(MemorySegment pages) {
    MADVISE.call(pages, pages.byteSize() - pages.byteSize() % HUGE_PAGE_BYTES, MADV_DONTNEED);
  }
}
