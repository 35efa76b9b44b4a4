package dev.hindsight.storage;

import static dev.hindsight.storage.PageCache.NO_TICKET;
import static dev.hindsight.storage.PageCache.PAGE_BITS;
import static dev.hindsight.storage.PageCache.PAGE_BYTES;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.lang.foreign.Arena;
import java.util.function.Predicate;

/**
 * Reads {@link LentSegments} where they lie, through one cache of pages. Only what is read is
 * fetched, and nothing touches the disk. For any thread.
 */
public final class RemoteSegments implements AutoCloseable {
  /** Gives some bytes of one lent segment; see {@link LentSegments#read}. It blocks. */
  public interface Fetcher {
    byte[] fetch(boolean deletedRows, long offset, int length);
  }

  @SuppressWarnings("MustBeClosedChecker") // It is closed with this object.
  private final Arena arena = Arena.ofShared();

  private final PageCache cache;

  /** The cache takes memory only as it fills. */
  public RemoteSegments(long cacheBytes) {
    cache = new PageCache(NativeMemory.allocate(cacheBytes, arena), _ -> true);
  }

  /** Some predicates of a segment. It blocks. The source must not be read once this is closed. */
  public QuadSource open(LentSegments.Outline outline, Predicate<Term> wanted, Fetcher fetcher) {
    SegmentBytes file = new PagedFile(new Pages(outline.length(), false, fetcher), cache);
    SegmentBody body = SegmentBody.read(file, SegmentBody.metadataOf(file));
    SegmentBytes deleted =
        outline.hasDeletedRows()
            ? new PagedFile(new Pages(DeletedRows.lengthFor(body), true, fetcher), cache)
            : null;
    return new SegmentSource(body, wanted, outline.cleared(), deleted, () -> {});
  }

  @Override
  public void close() {
    arena.close();
  }

  /** A miss fetches twice as many pages as lie in the cache right before it, or one. */
  private record Pages(long size, boolean deletedRows, Fetcher fetcher)
      implements PagedFile.Source {
    private static final int MOST_PAGES = LentSegments.MOST_READ_BYTES / PAGE_BYTES;

    @Override
    public long load(PageCache cache, long[] tickets, int page) {
      int behind = 0;
      while (behind < Math.min(page, MOST_PAGES / 2) && isHere(tickets, page - behind - 1)) {
        behind++;
      }
      int count = 1;
      while (count < Math.min(2 * behind, tickets.length - page)
          && !isHere(tickets, page + count)) {
        count++;
      }
      long offset = (long) page << PAGE_BITS;
      int length = (int) Math.min((long) count * PAGE_BYTES, size - offset);
      byte[] run = fetcher.fetch(deletedRows, offset, length);
      if (run.length != length) {
        throw new HindsightException(ErrorCode.NOT_READY, "a segment arrived in part");
      }
      long ticket = NO_TICKET;
      for (int each = count - 1; each >= 0; each--) {
        int from = each * PAGE_BYTES;
        ticket =
            cache.load(
                tickets,
                page + each,
                slot -> slot.put(run, from, Math.min(PAGE_BYTES, length - from)));
      }
      return ticket;
    }

    private static boolean isHere(long[] tickets, int page) {
      return PageCache.ticket(tickets, page) != NO_TICKET;
    }
  }
}
