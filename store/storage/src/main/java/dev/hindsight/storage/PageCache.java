package dev.hindsight.storage;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * Slots outside the heap for the pages of {@link PagedFile}s, reused oldest first. For any thread.
 *
 * <p>A file's {@link PageTable} holds a ticket for each page that is here: a serial number and a
 * slot. A ticket is withdrawn before its slot is written again, and never comes back. So a reader
 * needs no lock: what it read is the page if the table still holds the same ticket afterwards.
 */
final class PageCache {
  static final int PAGE_BITS = 12;
  static final int PAGE_BYTES = 1 << PAGE_BITS;
  static final long NO_TICKET = 0;

  private static final int SLOT_BITS = 27;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  /** Far more than there are threads, each of which may be filling one. */
  private static final int LEAST_SLOTS = 512;

  interface Filler {
    void fill(ByteBuffer slot);
  }

  final MemorySegment memory;

  private final int mostSlots;
  private final LongPredicate mayHold;
  private final BitSet filling = new BitSet();
  private PageTable[] tables = new PageTable[LEAST_SLOTS];
  private int[] pages = new int[LEAST_SLOTS];
  private int slots;
  private int oldest;
  private long serial;

  /**
   * @param memory from {@link NativeMemory}; it is touched only as far as it is needed
   * @param mayHold whether the cache may grow to so many bytes now
   */
  PageCache(MemorySegment memory, LongPredicate mayHold) {
    this.memory = memory;
    this.mayHold = mayHold;
    mostSlots = (int) Math.min(SLOT_MASK, memory.byteSize() >>> PAGE_BITS);
  }

  /** Where in the memory a ticket's page starts. */
  static long start(long ticket) {
    return (ticket & SLOT_MASK) << PAGE_BITS;
  }

  /** Fills a slot, and unless that throws, enters its ticket in the table and returns it. */
  long load(PageTable table, int page, Filler filler) {
    long ticket = take(table, page);
    try {
      filler.fill(memory.asSlice(start(ticket), PAGE_BYTES).asByteBuffer());
      table.enter(page, ticket);
      return ticket;
    } finally {
      synchronized (this) {
        filling.clear((int) ticket & SLOT_MASK);
      }
    }
  }

  private synchronized long take(PageTable table, int page) {
    int slot = mayGrow() ? grow() : evict();
    filling.set(slot);
    table.reserve(page);
    tables[slot] = table;
    pages[slot] = page;
    return ++serial << SLOT_BITS | slot;
  }

  private boolean mayGrow() {
    return slots < mostSlots && (slots < LEAST_SLOTS || mayHold.test(bytes() + PAGE_BYTES));
  }

  private int grow() {
    if (slots == pages.length) {
      tables = Arrays.copyOf(tables, Math.min(mostSlots, 2 * slots));
      pages = Arrays.copyOf(pages, tables.length);
    }
    return slots++;
  }

  private int evict() {
    int slot;
    do {
      slot = oldest;
      oldest = (oldest + 1) % slots;
    } while (filling.get(slot));
    withdraw(slot);
    return slot;
  }

  private void withdraw(int slot) {
    tables[slot].withdraw(pages[slot]);
  }

  /** Gives memory back, short of any slot that is being filled. */
  synchronized void shrinkTo(long bytes) {
    long before = bytes();
    while (slots > LEAST_SLOTS && bytes() > bytes && !filling.get(slots - 1)) {
      withdraw(--slots);
    }
    if (bytes() < before) {
      oldest %= slots;
      NativeMemory.discard(memory.asSlice(bytes(), before - bytes()));
    }
  }

  synchronized long bytes() {
    return (long) slots << PAGE_BITS;
  }
}
