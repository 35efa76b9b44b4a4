package dev.hindsight.operators.fragment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hindsight.wire.Fiber;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A growing array that moves from the heap to a nameless file when it is large. The file never
 * takes more than a quarter of the room that the disk has left.
 *
 * <p>A stalled disk must hold up only the owner. So the file is used on threads that do nothing
 * else, and is never mapped: a thread in a page fault keeps the whole process from collecting
 * garbage.
 */
final class SpillingLongs implements AutoCloseable {
  private static final int MOST_IN_HEAP = 1 << 17;
  private static final int FILE_PIECE = 1 << 16;
  private static final int WINDOW_LONGS = 64;
  private static final long NOWHERE = -1;

  private static final Executor DISK =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("scratch-", 0).factory());

  private final Path folder;
  private long[] heap = {};
  private long size;
  private @Nullable FileChannel file;

  /** The part of the file that was last used. */
  private ByteBuffer window = ByteBuffer.allocate(0);

  private long windowStart = NOWHERE;
  private boolean windowChanged;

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
    } else if (count > 0 && !onDisk(() -> spill(values, count))) {
      return false;
    }
    size += count;
    return true;
  }

  /** They are written out, so that a full disk shows now. */
  boolean addZeros(long count) {
    long[] zeros = new long[(int) Math.min(count, FILE_PIECE)];
    for (long left = count; left > 0; left -= zeros.length) {
      if (!add(zeros, (int) Math.min(left, zeros.length))) {
        return false;
      }
    }
    return true;
  }

  /** Does work that gets and sets values, of this array and of any that is no larger. */
  <T> T use(Supplier<T> work) {
    return file == null ? Fiber.offload(size, work) : onDisk(work);
  }

  private static <T> T onDisk(Supplier<T> work) {
    return Fiber.await(CompletableFuture.supplyAsync(work, DISK));
  }

  long get(long index) {
    if (file == null) {
      return heap[(int) index];
    }
    int place = moveTo(file, index);
    return window.getLong(place);
  }

  void set(long index, long value) {
    if (file == null) {
      heap[(int) index] = value;
    } else {
      int place = moveTo(file, index);
      window.putLong(place, value);
      windowChanged = true;
    }
  }

  /** Brings a value into the window, and returns its place there. */
  private int moveTo(FileChannel open, long index) {
    long start = index - index % WINDOW_LONGS;
    try {
      if (start != windowStart) {
        closeWindow(open);
        window.clear().limit((int) Math.min(WINDOW_LONGS, size - start) * Long.BYTES);
        while (window.hasRemaining()) {
          if (open.read(window, start * Long.BYTES + window.position()) < 0) {
            throw new EOFException("a temporary file ends early");
          }
        }
        windowStart = start;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return (int) (index - start) * Long.BYTES;
  }

  private void closeWindow(FileChannel open) throws IOException {
    if (windowChanged) {
      write(open, window.rewind(), windowStart);
    }
    windowChanged = false;
    windowStart = NOWHERE;
  }

  @Override
  public void close() {
    FileChannel open = file;
    file = null;
    if (open != null) {
      // Freeing a large file takes a while.
      DISK.execute(
          () -> {
            try {
              open.close();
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
        write(file, bytesOf(heap, (int) size), 0);
        heap = new long[0];
        window = ByteBuffer.allocate(WINDOW_LONGS * Long.BYTES);
      }
      closeWindow(file);
      write(file, bytesOf(values, count), size);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ByteBuffer bytesOf(long[] values, int count) {
    ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES);
    bytes.asLongBuffer().put(values, 0, count);
    return bytes;
  }

  private static void write(FileChannel to, ByteBuffer bytes, long index) throws IOException {
    while (bytes.hasRemaining()) {
      to.write(bytes, index * Long.BYTES + bytes.position());
    }
  }
}
