package dev.hindsight.storage;

import static dev.hindsight.storage.PageCache.NO_TICKET;
import static dev.hindsight.storage.PageCache.PAGE_BITS;
import static dev.hindsight.storage.PageCache.PAGE_BYTES;

import dev.hindsight.core.HindsightException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file that is read through a {@link PageCache}. For any thread. */
final class PagedFile implements SegmentBytes {
  private static final int PAGE_MASK = PAGE_BYTES - 1;

  /** A constant, so that the compiler drops its checks. Tickets only ever lead into the cache. */
  private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** Where the pages come from. */
  interface Source {
    long size();

    /** Brings a page into the cache, and gives its ticket. */
    long load(PageCache cache, PageTable tickets, int page);

    /** Hears that the pages from one on and below another will soon be needed. */
    default void willLoad(PageTable tickets, int firstPage, int endPage) {}

    default boolean isCrowded() {
      return false;
    }

    default @Nullable HindsightException damage() {
      return null;
    }

    default void close() {}
  }

  private final Source source;
  private final PageCache cache;
  private final long address;
  private final long size;
  private final PageTable tickets;

  PagedFile(Source source, PageCache cache) {
    this.source = source;
    this.cache = cache;
    address = cache.memory.address();
    size = source.size();
    tickets = new PageTable(Math.toIntExact(Math.ceilDiv(size, PAGE_BYTES)));
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public long getLong(long at) {
    int page = (int) (at >>> PAGE_BITS);
    int offset = (int) at & PAGE_MASK;
    long ticket = tickets.ticket(page);
    if (ticket != NO_TICKET && offset <= PAGE_BYTES - Long.BYTES) {
      long value = ALL_MEMORY.get(StoredFile.LONG, address + PageCache.start(ticket) + offset);
      if (stillHolds(page, ticket)) {
        return value;
      }
    }
    return getLongSlowly(at);
  }

  private long getLongSlowly(long at) {
    byte[] bytes = new byte[Long.BYTES];
    copy(at, bytes, 0, Long.BYTES);
    return MemorySegment.ofArray(bytes).get(StoredFile.LONG, 0);
  }

  @Override
  public void copy(long at, byte[] into, int offset, int length) {
    Objects.checkFromIndexSize(at, length, size);
    for (int done = 0; done < length; ) {
      int page = (int) ((at + done) >>> PAGE_BITS);
      int start = (int) (at + done) & PAGE_MASK;
      int count = Math.min(length - done, PAGE_BYTES - start);
      long ticket = tickets.ticket(page);
      if (ticket == NO_TICKET) {
        ticket = source.load(cache, tickets, page);
      }
      long from = address + PageCache.start(ticket) + start;
      MemorySegment.copy(ALL_MEMORY, ValueLayout.JAVA_BYTE, from, into, offset + done, count);
      done += stillHolds(page, ticket) ? count : 0;
    }
  }

  @Override
  public void willRead(long from, long to) {
    if (from < to) {
      int endPage = (int) Math.ceilDiv(Math.min(to, size), PAGE_BYTES);
      source.willLoad(tickets, (int) (from >>> PAGE_BITS), endPage);
    }
  }

  @Override
  public boolean isCrowded() {
    return source.isCrowded();
  }

  private boolean stillHolds(int page, long ticket) {
    VarHandle.acquireFence();
    return tickets.ticket(page) == ticket;
  }

  @Override
  public @Nullable HindsightException damage() {
    return source.damage();
  }

  @Override
  public void close() {
    source.close();
  }
}
