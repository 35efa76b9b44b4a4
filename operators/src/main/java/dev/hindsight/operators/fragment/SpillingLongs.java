package dev.hindsight.operators.fragment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A growing array that moves from the heap to a nameless file when it is large. The file is written
 * on another thread, and never takes more than a quarter of the room that the disk has left.
 */
final class SpillingLongs implements AutoCloseable {
  private static final int MOST_IN_HEAP = 1 << 17;
  private static final int FILE_PIECE = 1 << 16;

  private final Path folder;
  private long[] heap = {};
  private long size;
  private @Nullable FileChannel file;
  private @Nullable Arena arena;
  private @Nullable MemorySegment mapped;

  SpillingLongs(Path folder) {
    this.folder = folder;
  }

  long size() {
    return size;
  }

  /** Adds the first values, and says whether there was room. If not, it can only be closed. */
  boolean add(long[] values, int count) {
    if (file == null && size + count <= MOST_IN_HEAP) {
      if (size + count > heap.length) {
        heap = Arrays.copyOf(heap, (int) Math.max(size + count, 2L * heap.length));
      }
      System.arraycopy(values, 0, heap, (int) size, count);
    } else if (count > 0 && !Fiber.inOneGo(MOST_IN_HEAP, () -> spill(values, count))) {
      return false;
    }
    size += count;
    return true;
  }

  /** They are written out, since a full disk would be a fault in a mapped hole. */
  boolean addZeros(long count) {
    long[] zeros = new long[(int) Math.min(count, FILE_PIECE)];
    for (long left = count; left > 0; left -= zeros.length) {
      if (!add(zeros, (int) Math.min(left, zeros.length))) {
        return false;
      }
    }
    return true;
  }

  /** The values, to read or change until the next is added. */
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this.
  MemorySegment contents() {
    if (file == null) {
      return MemorySegment.ofArray(heap).asSlice(0, size * Long.BYTES);
    }
    if (mapped == null || mapped.byteSize() < size * Long.BYTES) {
      arena = arena == null ? Arena.ofShared() : arena;
      try {
        mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, size * Long.BYTES, arena);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return mapped;
  }

  @Override
  public void close() {
    FileChannel open = file;
    Arena mapping = arena;
    file = null;
    arena = null;
    if (open != null) {
      // Freeing a large file takes a while.
      Thread.startVirtualThread(
          () -> {
            try (open;
                mapping) {
              // Closing is all.
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
    }
  }

  private boolean spill(long[] values, int count) {
    try {
      if (4 * (size + count) * Long.BYTES > folder.toFile().getUsableSpace()) {
        return false;
      }
      if (file == null) {
        Path path = folder.resolve("rows-" + UUID.randomUUID());
        file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        write(file, heap, (int) size);
        heap = new long[0];
      }
      write(file, values, count);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void write(FileChannel to, long[] values, int count) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.nativeOrder());
    bytes.asLongBuffer().put(values, 0, count);
    while (bytes.hasRemaining()) {
      to.write(bytes);
    }
  }
}
