package dev.hindsight.storage;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RandomFile;
import dev.hindsight.core.Slice;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of a whole file, which later damage to the file cannot reach.
 *
 * <p>Reads go by address, and check only their bounds: a segment's holders keep it from being
 * closed under them. Reading through the arena's own segment would check its type, its liveness and
 * its bounds for each number.
 */
final class CopiedFile implements SegmentBytes {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final int MOST_COPIED_BY_WORDS = 128;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final MemorySegment memory;
  private final Arena arena;
  private final AtomicLong charge;
  private final long address;

  /** 0 once it is closed, so that a later read fails. */
  private long readable;

  private CopiedFile(MemorySegment memory, Arena arena, AtomicLong charge) {
    this.memory = memory;
    this.arena = arena;
    this.charge = charge;
    address = memory.address();
    readable = memory.byteSize();
  }

  /** Says whether so many more bytes may be copied. */
  interface Room {
    boolean has(long bytes) throws IOException;
  }

  /**
   * Copies a file that was found to have this checksum, or gives null if room runs out. That is
   * asked again and again, since other processes may be taking the same room.
   *
   * @param reserved the bytes of the budget that it takes over
   */
  @SuppressWarnings("MustBeClosedChecker") // Closing the copy closes its arena.
  static @Nullable CopiedFile read(
      Path path, RandomFile source, int checksum, long reserved, Room room) throws IOException {
    long bytes = source.size() - StoredFile.FOOTER_BYTES;
    if (!room.has(bytes)) {
      return null;
    }
    Arena arena = Arena.ofShared();
    CopiedFile copy =
        new CopiedFile(SegmentMemory.allocate(bytes, arena), arena, new AtomicLong(reserved));
    boolean filled = false;
    try {
      filled = copy.fill(path, source, checksum, room);
      return filled ? copy : null;
    } finally {
      if (!filled) {
        copy.close();
      }
    }
  }

  private boolean fill(Path path, RandomFile source, int checksum, Room room) throws IOException {
    CRC32C actual = new CRC32C();
    for (long at = 0; at < size(); at += CHUNK_BYTES) {
      if (!room.has(size() - at)) {
        return false;
      }
      ByteBuffer chunk = memory.asSlice(at, Math.min(CHUNK_BYTES, size() - at)).asByteBuffer();
      actual.update(StoredFile.read(path, source, at, chunk));
    }
    StoredFile.requireChecksum(path, actual, checksum);
    return true;
  }

  @Override
  public long size() {
    return memory.byteSize();
  }

  @Override
  public long getLong(long at) {
    return ALL_MEMORY.get(
        StoredFile.LONG, address + Objects.checkIndex(at, readable - Long.BYTES + 1));
  }

  @Override
  public void copy(long at, byte[] into, int offset, int length) {
    MemorySegment.copy(
        ALL_MEMORY,
        ValueLayout.JAVA_BYTE,
        address + Objects.checkFromIndexSize(at, length, readable),
        into,
        offset,
        length);
  }

  @Override
  public void copyWords(long at, byte[] into, int offset, int length) {
    if (length > MOST_COPIED_BY_WORDS || at + length + Slice.SLACK > readable) {
      copy(at, into, offset, length);
      return;
    }
    long from = address + Objects.checkIndex(at, readable);
    int done = 0;
    do {
      WORDS.set(into, offset + done, ALL_MEMORY.get(StoredFile.LONG, from + done));
      WORDS.set(
          into,
          offset + done + Long.BYTES,
          ALL_MEMORY.get(StoredFile.LONG, from + done + Long.BYTES));
      done += Slice.SLACK;
    } while (done < length);
  }

  @Override
  public @Nullable HindsightException damage() {
    return null;
  }

  @Override
  public void retire() {
    SegmentMemory.unreserve(charge.getAndSet(0));
  }

  @Override
  public void close() {
    readable = 0;
    arena.close();
    retire();
  }
}
