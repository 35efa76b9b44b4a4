package dev.hindsight.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares out a process's memory for segments, which is as much again as its heap limit. A segment
 * is copied whole while the copies fit in half of that. The others share a cache of pages in the
 * rest. Nothing is mapped, because a mapping shows whatever happens to its file.
 */
final class SegmentMemory {
  static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory();
  static final AtomicLong COPIED_BYTES = new AtomicLong();

  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle ALIGNED_ALLOC =
      function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private static final PageCache PAGES =
      new PageCache(
          allocate(BUDGET_BYTES).reinterpret(BUDGET_BYTES),
          bytes -> bytes + COPIED_BYTES.get() <= BUDGET_BYTES);

  private SegmentMemory() {}

  /** Makes durable, and opens, a file that was found to have this checksum. */
  static SegmentBytes open(Path path, int checksum) throws IOException {
    FileChannel channel = FileChannel.open(path);
    SegmentBytes opened = null;
    try {
      channel.force(true);
      long bytes = channel.size() - StoredFile.FOOTER_BYTES;
      opened =
          reserve(bytes)
              ? copy(path, channel, checksum, bytes)
              : new PagedFile(path, channel, checksum, PAGES);
      return opened;
    } finally {
      if (!(opened instanceof PagedFile)) {
        channel.close();
      }
    }
  }

  private static synchronized boolean reserve(long bytes) {
    boolean fits =
        COPIED_BYTES.get() + bytes <= Math.min(BUDGET_BYTES / 2, BUDGET_BYTES - PAGES.bytes());
    COPIED_BYTES.addAndGet(fits ? bytes : 0);
    return fits;
  }

  @SuppressWarnings("MustBeClosedChecker") // Closing the copy closes its arena.
  private static CopiedFile copy(Path path, FileChannel channel, int checksum, long bytes)
      throws IOException {
    Arena arena = Arena.ofShared();
    CopiedFile copy =
        new CopiedFile(
            allocate(bytes)
                .reinterpret(
                    bytes,
                    arena,
                    memory -> {
                      call(FREE, memory);
                      COPIED_BYTES.addAndGet(-bytes);
                    }),
            arena);
    try {
      copy.fill(path, channel, checksum);
      return copy;
    } catch (IOException | RuntimeException failure) {
      copy.close();
      throw failure;
    }
  }

  /** Not from an arena, which would touch the memory at once, before huge pages are asked for. */
  private static MemorySegment allocate(long bytes) {
    long inHugePages = bytes - bytes % HUGE_PAGE_BYTES;
    long alignment = inHugePages > 0 ? HUGE_PAGE_BYTES : 64;
    MemorySegment start =
        (MemorySegment) call(ALIGNED_ALLOC, alignment, Math.ceilDiv(bytes, alignment) * alignment);
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for " + bytes + " bytes of segments");
    }
    call(MADVISE, start, inHugePages, MADV_HUGEPAGE);
    return start;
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
