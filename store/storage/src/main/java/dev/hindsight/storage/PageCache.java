package dev.hindsight.storage;

import dev.hindsight.core.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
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

  /** A cache that takes runs of pages has thousands of slots, so this leaves many to evict. */
  private static final int PAGES_AT_ONCE = 16;

  interface Filler {
    void fill(ByteBuffer slot);
  }

  final MemorySegment memory;

  private final int mostSlots;
  private final LongPredicate mayHold;

  /** A bit for each slot. It is cleared without the lock, so nobody waits while it holds slots. */
  private final AtomicLongArray filling;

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
    filling = new AtomicLongArray(mostSlots / Long.SIZE + 1);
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
      endFilling(ticket);
    }
  }

  private boolean isFilling(int slot) {
    return (filling.get(slot / Long.SIZE) >>> slot & 1) != 0;
  }

  private void endFilling(long ticket) {
    int slot = (int) ticket & SLOT_MASK;
    filling.addAndGet(slot / Long.SIZE, -(1L << slot));
  }

  /**
   * Does as {@link #load} for the pages that some bytes fill, and returns their tickets. Many
   * threads may be at it, so it takes the lock for many pages at once.
   */
  long[] loadAll(PageTable table, int firstPage, byte[] bytes) {
    long[] tickets = new long[Math.ceilDiv(bytes.length, PAGE_BYTES)];
    for (int end = tickets.length; end > 0; end -= PAGES_AT_ONCE) {
      int first = Math.max(0, end - PAGES_AT_ONCE);
      takeAll(table, firstPage, tickets, first, end);
      for (int at = end - 1; at >= first; at--) {
        int from = at * PAGE_BYTES;
        int count = Math.min(PAGE_BYTES, bytes.length - from);
        MemorySegment.copy(bytes, from, memory, ValueLayout.JAVA_BYTE, start(tickets[at]), count);
        table.enter(firstPage + at, tickets[at]);
        endFilling(tickets[at]);
      }
    }
    return tickets;
  }

  private synchronized void takeAll(PageTable table, int firstPage, long[] into, int from, int to) {
    for (int at = to - 1; at >= from; at--) {
      into[at] = take(table, firstPage + at);
    }
  }

  private synchronized long take(PageTable table, int page) {
    int slot = mayGrow() ? grow() : evict();
    filling.addAndGet(slot / Long.SIZE, 1L << slot);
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
    } while (isFilling(slot));
    withdraw(slot);
    return slot;
  }

  private void withdraw(int slot) {
    tables[slot].withdraw(pages[slot]);
  }

  /** Gives memory back, short of any slot that is being filled. */
  synchronized void shrinkTo(long bytes) {
    long before = bytes();
    while (slots > LEAST_SLOTS && bytes() > bytes && !isFilling(slots - 1)) {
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
