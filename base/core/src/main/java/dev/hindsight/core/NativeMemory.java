package dev.hindsight.core;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory outside the heap, in huge pages, which spare random reads most TLB misses. An arena's own
 * would be touched before those can be asked for.
 */
public final class NativeMemory {
  public static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle ALIGNED_ALLOC =
      function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private NativeMemory() {}

  /** It is not cleared, takes room only once it is written, and lasts as long as the arena. */
  public static MemorySegment allocate(long bytes, Arena arena) {
    long inHugePages = bytes - bytes % HUGE_PAGE_BYTES;
    long alignment = inHugePages > 0 ? HUGE_PAGE_BYTES : 64;
    MemorySegment start =
        (MemorySegment) call(ALIGNED_ALLOC, alignment, Math.ceilDiv(bytes, alignment) * alignment);
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes outside the heap");
    }
    call(MADVISE, start, inHugePages, MADV_HUGEPAGE);
    return start.reinterpret(
        bytes,
        arena,
        memory -> {
          // The C library would keep blocks of up to 32 MiB for itself.
          call(MADVISE, memory, inHugePages, MADV_DONTNEED);
          call(FREE, memory);
        });
  }

  /** Frees the room that whole pages take. They can still be read, and written again. */
  public static void discard(MemorySegment pages) {
    call(MADVISE, pages, pages.byteSize() - pages.byteSize() % HUGE_PAGE_BYTES, MADV_DONTNEED);
  }

  private static MethodHandle function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
