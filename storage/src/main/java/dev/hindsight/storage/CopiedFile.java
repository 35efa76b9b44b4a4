package dev.hindsight.storage;

import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A private copy of a whole file, which later damage to the file cannot reach. */
record CopiedFile(MemorySegment memory, Arena arena, AtomicLong charge) implements SegmentBytes {
  private static final int CHUNK_BYTES = 1 << 20;

  /**
   * Copies so many bytes, which have been reserved, of a file that was found to have this checksum.
   */
  @SuppressWarnings("MustBeClosedChecker") // Closing the copy closes its arena.
  static CopiedFile read(Path path, FileChannel channel, int checksum, long bytes)
      throws IOException {
    Arena arena = Arena.ofShared();
    CopiedFile copy =
        new CopiedFile(NativeMemory.allocate(bytes, arena), arena, new AtomicLong(bytes));
    try {
      copy.fill(path, channel, checksum);
      return copy;
    } catch (IOException | RuntimeException failure) {
      copy.close();
      throw failure;
    }
  }

  private void fill(Path path, FileChannel channel, int checksum) throws IOException {
    CRC32C actual = new CRC32C();
    for (long at = 0; at < size(); at += CHUNK_BYTES) {
      ByteBuffer chunk = memory.asSlice(at, Math.min(CHUNK_BYTES, size() - at)).asByteBuffer();
      actual.update(StoredFile.read(path, channel, at, chunk));
    }
    StoredFile.requireChecksum(path, actual, checksum);
  }

  @Override
  public long size() {
    return memory.byteSize();
  }

  @Override
  public long getLong(long at) {
    return memory.get(StoredFile.LONG, at);
  }

  @Override
  public void copy(long at, byte[] into, int offset, int length) {
    MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, at, into, offset, length);
  }

  @Override
  public @Nullable HindsightException damage() {
    return null;
  }

  @Override
  public void retire() {
    SegmentMemory.COPIED_BYTES.addAndGet(-charge.getAndSet(0));
  }

  @Override
  public void close() {
    arena.close();
    retire();
  }
}
