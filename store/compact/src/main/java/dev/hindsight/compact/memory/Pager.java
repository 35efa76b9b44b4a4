package dev.hindsight.compact.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.hindsight.core.Background;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Slabs that are mapped from a file, of which only so much stays in memory. A clock's hand drops
 * the pages that are not mapped, and unmaps the others, so a page stays if it is read once a turn.
 */
final class Pager implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;
  private static final long STEP_BYTES = 256 << 10;
  private static final long PAUSE_MILLIS = 50;
  private static final int MADV_RANDOM = 1;
  private static final int DONTNEED = 4;
  private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);
  private static final MethodHandle MADVISE = function("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MINCORE = function("mincore", ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle FADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private final FileChannel channel;
  private final int descriptor;
  private final LongSupplier mostResidentBytes;
  private final List<MemorySegment> slabs = new ArrayList<>();
  private final List<MemorySegment> steps = new ArrayList<>();
  private final ScheduledExecutorService clock =
      Executors.newSingleThreadScheduledExecutor(Background.threads("pager"));
  private int hand;

  Pager(Path folder, LongSupplier mostResidentBytes) {
    this.mostResidentBytes = mostResidentBytes;
    try (Arena arena = Arena.ofConfined()) {
      Path file = Files.createTempFile(folder, "copy", ".pages");
      channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
      descriptor = call(OPEN, arena.allocateFrom(file.toString()), 0);
      Files.delete(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    clock.scheduleWithFixedDelay(this::evict, PAUSE_MILLIS, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }

  synchronized MemorySegment allocate(long bytes, Arena arena) {
    try {
      long size = Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
      MemorySegment slab =
          channel.map(FileChannel.MapMode.READ_WRITE, steps.size() * STEP_BYTES, size, arena);
      call(MADVISE, slab, size, MADV_RANDOM);
      slabs.add(slab);
      for (long at = 0; at < size; at += STEP_BYTES) {
        steps.add(slab.asSlice(at, STEP_BYTES));
      }
      return slab;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private synchronized void evict() {
    long over = slabs.stream().mapToLong(Pager::resident).sum() - mostResidentBytes.getAsLong();
    for (int left = steps.size(); over > 0 && left > 0; left--) {
      hand = (hand + 1) % steps.size();
      over -= resident(steps.get(hand));
      call(FADVISE, descriptor, hand * STEP_BYTES, STEP_BYTES, DONTNEED);
      call(MADVISE, steps.get(hand), STEP_BYTES, DONTNEED);
      over += resident(steps.get(hand));
    }
  }

  private static long resident(MemorySegment memory) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(memory.byteSize() / PAGE_BYTES);
      call(MINCORE, memory, memory.byteSize(), flags);
      long pages = 0;
      for (byte flag : flags.toArray(JAVA_BYTE)) {
        pages += flag & 1;
      }
      return pages * PAGE_BYTES;
    }
  }

  /** Before the slabs' arenas are closed. */
  @Override
  public synchronized void close() {
    clock.shutdown();
    slabs.clear();
    steps.clear();
    call(CLOSE, descriptor);
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
