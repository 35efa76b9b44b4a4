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
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * Brings a segment's file into memory. Reads check nothing, and a mapping shows whatever happens to
 * its file. So a segment is a private, checked copy, while the process's copies fit in a budget.
 */
final class SegmentMemory {
  private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 2;
  static final AtomicLong COPIED_BYTES = new AtomicLong();
  private static final int CHUNK_BYTES = 1 << 20;

  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle ALIGNED_ALLOC =
      function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private SegmentMemory() {}

  /** The bytes of a file that was found to have this checksum. They last as long as the arena. */
  static MemorySegment of(Path path, FileChannel channel, int checksum, Arena arena)
      throws IOException {
    long bytes = channel.size();
    if (COPIED_BYTES.addAndGet(bytes) > BUDGET_BYTES) {
      COPIED_BYTES.addAndGet(-bytes);
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, bytes, arena);
    }
    MemorySegment copy = allocate(bytes, arena);
    CRC32C actual = new CRC32C();
    long covered = bytes - StoredFile.FOOTER_BYTES;
    for (long position = 0; position < covered; ) {
      ByteBuffer chunk =
          copy.asSlice(position, Math.min(CHUNK_BYTES, covered - position)).asByteBuffer();
      int count = channel.read(chunk, position);
      if (count < 0) {
        throw StoredFile.damaged(path, "it is cut short");
      }
      actual.update(chunk.flip());
      position += count;
    }
    if ((int) actual.getValue() != checksum) {
      throw StoredFile.damaged(path, "its checksum is wrong");
    }
    return copy.asReadOnly();
  }

  /** Not from the arena, which would touch the memory before huge pages can be asked for. */
  private static MemorySegment allocate(long bytes, Arena arena) {
    long inHugePages = bytes - bytes % StoredFile.HUGE_PAGE_BYTES;
    long alignment = inHugePages > 0 ? StoredFile.HUGE_PAGE_BYTES : 64;
    MemorySegment start =
        (MemorySegment) call(ALIGNED_ALLOC, alignment, Math.ceilDiv(bytes, alignment) * alignment);
    if (start.address() == 0) {
      throw new OutOfMemoryError("no room for a segment of " + bytes + " bytes");
    }
    call(MADVISE, start, inHugePages, MADV_HUGEPAGE);
    return start.reinterpret(
        bytes,
        arena,
        memory -> {
          call(FREE, memory);
          COPIED_BYTES.addAndGet(-bytes);
        });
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
