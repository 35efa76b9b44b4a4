package dev.hindsight.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The tickets of one file's pages that are in a {@link PageCache}. It keeps a leaf only for the
 * stretches of the file that have a page there, so the heap that it takes follows the cache and not
 * the file. Any thread may read it, and the cache's lock guards its leaves.
 */
final class PageTable {
  private static final int LEAF_BITS = 8;
  private static final int LEAF_PAGES = 1 << LEAF_BITS;
  private static final long[] EMPTY_LEAF = new long[LEAF_PAGES];
  private static final VarHandle TICKETS = MethodHandles.arrayElementVarHandle(long[].class);

  final int pages;

  private final long[][] leaves;

  /** By leaf, how many of the cache's slots are reserved for its pages. */
  private final int[] reserved;

  PageTable(int pages) {
    this.pages = pages;
    leaves = new long[Math.ceilDiv(pages, LEAF_PAGES)][];
    Arrays.fill(leaves, EMPTY_LEAF);
    reserved = new int[leaves.length];
  }

  /** A leaf is dropped only once it holds no ticket, so a reader that still has it finds none. */
  long ticket(int page) {
    return (long) TICKETS.getAcquire(leaves[page >>> LEAF_BITS], page & (LEAF_PAGES - 1));
  }

  /** Makes room for a page's ticket, until it is withdrawn. */
  void reserve(int page) {
    if (reserved[page >>> LEAF_BITS]++ == 0) {
      leaves[page >>> LEAF_BITS] = new long[LEAF_PAGES];
    }
  }

  /** Sets the ticket of a page for which room is reserved. It needs no lock. */
  void enter(int page, long ticket) {
    TICKETS.setVolatile(leaves[page >>> LEAF_BITS], page & (LEAF_PAGES - 1), ticket);
  }

  void withdraw(int page) {
    enter(page, PageCache.NO_TICKET);
    if (--reserved[page >>> LEAF_BITS] == 0) {
      leaves[page >>> LEAF_BITS] = EMPTY_LEAF;
    }
  }
}
