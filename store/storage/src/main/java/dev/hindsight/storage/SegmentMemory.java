package dev.hindsight.storage;

import dev.hindsight.core.NativeMemory;
import dev.hindsight.core.RandomFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares out a process's memory for segments. Its budget is half as much as the heap limit, which
 * leaves a node a quarter of its machine for merges. A segment is copied whole while the copies fit
 * in three quarters of that, or while the machine has memory to spare. The others share a cache of
 * pages in the rest of the budget. Nothing is mapped, because a mapping shows whatever happens to
 * its file.
 *
 * <p>Copies that merges have replaced, copies in spare memory and {@link Tables} are outside the
 * budget, but are held all the same. Where all that is held would pass one and a half budgets, a
 * large segment is copied only into spare memory, and the cache shrinks to a quarter of the budget.
 */
final class SegmentMemory {
  /**
   * A system property that sets the budget, which is then never exceeded for spare memory. It is
   * unset because reading from pages is slower. Set it where other programs need the machine's
   * memory. See journal/checked-reads.md.
   */
  static final String BUDGET_MIB = "hindsight.segmentMemoryMib";

  private static final long SMALL_SEGMENT_BYTES = 4 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final AtomicLong COPIED_BYTES = new AtomicLong();
  private static final AtomicLong HELD_BYTES = new AtomicLong();
  private static final AtomicLong TABLE_BYTES = new AtomicLong();
  private static final PageCache PAGES =
      new PageCache(
          NativeMemory.allocate(Math.max(HEAP_BYTES, budget()), Arena.global()),
          bytes -> bytes <= roomForPages());

  private static final PageCache PASSING_PAGES =
      new PageCache(NativeMemory.allocate(16 << 20, Arena.global()), _ -> true);

  private static volatile boolean spareIsPromised;
  private static volatile boolean cold;

  private SegmentMemory() {}

  /** From now on the machine's spare memory is left to a serving copy that may come. */
  static void leaveSpareMemory() {
    spareIsPromised = true;
  }

  /** From now on copies and pages each take a quarter of the budget, unless that was set. */
  static void stayCold() {
    leaveSpareMemory();
    cold = Long.getLong(BUDGET_MIB) == null;
  }

  static long budget() {
    return Long.getLong(BUDGET_MIB, (HEAP_BYTES / 2) >> 20) << 20;
  }

  /**
   * Makes durable, and opens, a file that was found to have this checksum.
   *
   * @param lasting whether it is worth spare memory, which cannot be taken back
   */
  static SegmentBytes open(Path path, int checksum, boolean lasting) throws IOException {
    RandomFile source = RandomFile.toRead(path);
    SegmentBytes opened = null;
    try {
      source.sync();
      long bytes = source.size() - StoredFile.FOOTER_BYTES;
      if (reserve(bytes)) {
        opened = CopiedFile.read(path, source, checksum, bytes, _ -> true);
      } else if (lasting && mayUseSpareMemory()) {
        opened = CopiedFile.read(path, source, checksum, 0, SpareMemory::has);
      }
      opened =
          opened != null ? opened : new PagedFile(new CheckedPages(path, source, checksum), PAGES);
      return opened;
    } finally {
      if (!(opened instanceof PagedFile)) {
        source.close();
      }
    }
  }

  /** Opens a file that no query reads, and so takes none of the budget for copies. */
  static SegmentBytes openPaged(Path path, int checksum) throws IOException {
    return openPaged(path, checksum, PAGES);
  }

  /**
   * Opens a file that no query reads through a small cache of its own, since a gateway has no
   * budget for pages.
   */
  static SegmentBytes openToPassOn(Path path, int checksum) throws IOException {
    return openPaged(path, checksum, PASSING_PAGES);
  }

  private static SegmentBytes openPaged(Path path, int checksum, PageCache cache)
      throws IOException {
    RandomFile source = RandomFile.toRead(path);
    try {
      return new PagedFile(new CheckedPages(path, source, checksum), cache);
    } catch (IOException | RuntimeException failure) {
      source.close();
      throw failure;
    }
  }

  private static synchronized boolean reserve(long bytes) {
    if (COPIED_BYTES.get() + bytes > budget() / 4 * (cold ? 1 : 3)
        || (bytes > SMALL_SEGMENT_BYTES && bytes > headroom())) {
      return false;
    }
    COPIED_BYTES.addAndGet(bytes);
    return true;
  }

  /** Memory for a copy or a table, which counts as held until the arena is closed. */
  static MemorySegment allocate(long bytes, Arena arena) {
    MemorySegment memory = NativeMemory.allocate(bytes, arena);
    HELD_BYTES.addAndGet(bytes);
    PAGES.shrinkTo(roomForPages());
    return memory.reinterpret(arena, _ -> HELD_BYTES.addAndGet(-bytes));
  }

  static MemorySegment allocateTable(long bytes, Arena arena) {
    MemorySegment memory = allocate(bytes, arena);
    TABLE_BYTES.addAndGet(bytes);
    return memory.reinterpret(arena, _ -> TABLE_BYTES.addAndGet(-bytes));
  }

  /** Whether tables take over half as much as the budget, on a machine with no memory to spare. */
  static boolean hasTooManyTables() throws IOException {
    return TABLE_BYTES.get() > budget() / 2 && !(mayUseSpareMemory() && SpareMemory.has(0));
  }

  private static boolean mayUseSpareMemory() {
    return !spareIsPromised && Long.getLong(BUDGET_MIB) == null;
  }

  private static long headroom() {
    return budget() / 2 * 3 - HELD_BYTES.get();
  }

  private static long roomForPages() {
    return cold
        ? budget() / 4
        : Math.min(budget() - COPIED_BYTES.get(), Math.max(budget() / 4, headroom()));
  }

  static void unreserve(long bytes) {
    COPIED_BYTES.addAndGet(-bytes);
  }
}
