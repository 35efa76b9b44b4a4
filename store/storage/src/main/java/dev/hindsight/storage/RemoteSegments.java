package dev.hindsight.storage;

import static dev.hindsight.storage.PageCache.NO_TICKET;
import static dev.hindsight.storage.PageCache.PAGE_BITS;
import static dev.hindsight.storage.PageCache.PAGE_BYTES;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads {@link LentSegments} where they lie, through one cache of pages. Of a large segment, little
 * more than is read is fetched. Nothing touches the disk. For any thread.
 */
public final class RemoteSegments implements AutoCloseable {
  private static final int RUN_PAGES = LentSegments.MOST_READ_BYTES / PAGE_BYTES;
  private static final int MOST_RUNS_AHEAD = 6;

  /**
   * A segment up to this size is fetched whole as it is opened, in one round trip. Page by page it
   * would take dozens, each through two event loops that may be full of queries.
   */
  private static final long MOST_WHOLE_BYTES = 2 << 20;

  /** Such segments may fill one of so many parts of the cache. */
  private static final int CACHED_PER_WHOLE_BYTE = 8;

  /** Asks for some bytes of one lent segment; see {@link LentSegments#read}. */
  public interface Fetcher {
    /** It returns at once. Its result blocks until they have come, and may never be used. */
    Supplier<byte[]> fetch(boolean deletedRows, long offset, int length);
  }

  private record Place(Pages file, int page) {}

  /** Pages that are on their way, and how many runs are to be asked for once they are needed. */
  private record Run(int length, Supplier<byte[]> bytes, int runsAhead) {}

  @SuppressWarnings("MustBeClosedChecker") // It is closed with this object.
  private final Arena arena = Arena.ofShared();

  private final PageCache cache;
  private final long mostUnread;
  private final AtomicLong roomForWhole;
  private final AtomicLong sourceBytes = new AtomicLong();

  /** What was asked for before it was needed, oldest first. */
  private final SequencedMap<Place, Run> unread = new LinkedHashMap<>();

  /** The cache takes memory only as it fills. */
  public RemoteSegments(long cacheBytes) {
    cache = new PageCache(NativeMemory.allocate(cacheBytes, arena), _ -> true);
    mostUnread = cacheBytes / LentSegments.MOST_READ_BYTES / 2;
    roomForWhole = new AtomicLong(cacheBytes / CACHED_PER_WHOLE_BYTE);
  }

  /** Some predicates of a segment. It blocks. The source must not be read once this is closed. */
  public QuadSource open(LentSegments.Outline outline, Predicate<Term> wanted, Fetcher fetcher) {
    SegmentBytes file = open(new Pages(outline.length(), false, fetcher));
    SegmentBody body = SegmentBody.read(file, SegmentBody.metadataOf(file));
    SegmentBytes deleted =
        outline.hasDeletedRows()
            ? open(new Pages(DeletedRows.lengthFor(body), true, fetcher))
            : null;
    return new SegmentSource(body, wanted, outline.cleared(), deleted, this::allocate, () -> {});
  }

  private MemorySegment allocate(long bytes, long alignment) {
    sourceBytes.addAndGet(bytes);
    return arena.allocate(bytes, alignment);
  }

  /** What its sources take outside the heap, besides the cache, until it is closed. */
  public long sourceBytes() {
    return sourceBytes.get();
  }

  private SegmentBytes open(Pages pages) {
    PagedFile file = new PagedFile(pages, cache);
    long size = pages.size;
    if (size <= MOST_WHOLE_BYTES
        && roomForWhole.getAndUpdate(room -> room < size ? room : room - size) >= size) {
      pages.askForAll();
      for (long at = 0; at < size; at += LentSegments.MOST_READ_BYTES) {
        file.copy(at, new byte[1], 0, 1);
      }
    }
    return file;
  }

  @Override
  public void close() {
    arena.close();
  }

  /**
   * A miss fetches twice as many pages as lie in the cache right before it, or one. Once that is a
   * whole run, more and more of the next are asked for too, so that a scan waits for no round trip.
   */
  private final class Pages implements PagedFile.Source {
    private final long size;
    private final boolean deletedRows;
    private final Fetcher fetcher;

    Pages(long size, boolean deletedRows, Fetcher fetcher) {
      this.size = size;
      this.deletedRows = deletedRows;
      this.fetcher = fetcher;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public long load(PageCache cache, PageTable tickets, int page) {
      Run run = runAt(tickets, page);
      byte[] bytes = run.bytes.get();
      if (bytes.length != run.length) {
        throw new HindsightException(ErrorCode.NOT_READY, "a segment arrived in part");
      }
      return cache.loadAll(tickets, page, bytes);
    }

    void askForAll() {
      synchronized (unread) {
        for (int page = 0; (long) page * PAGE_BYTES < size; page += RUN_PAGES) {
          unread.put(new Place(this, page), ask(page, RUN_PAGES, 0));
        }
      }
    }

    private Run runAt(PageTable tickets, int page) {
      synchronized (unread) {
        Run run = unread.remove(new Place(this, page));
        if (run == null) {
          int count = pagesWanted(tickets, page);
          run = ask(page, count, count / RUN_PAGES);
        }
        int further = Math.min(MOST_RUNS_AHEAD, run.runsAhead + 1);
        int end = Math.min(tickets.pages, page + (run.runsAhead + 1) * RUN_PAGES);
        for (int next = page + RUN_PAGES; next < end && !isHere(tickets, next); next += RUN_PAGES) {
          unread.computeIfAbsent(
              new Place(this, next), place -> ask(place.page, RUN_PAGES, further));
        }
        while (unread.size() > mostUnread) {
          unread.pollFirstEntry();
        }
        return run;
      }
    }

    private Run ask(int page, int count, int runsAhead) {
      long offset = (long) page << PAGE_BITS;
      int length = (int) Math.min((long) count * PAGE_BYTES, size - offset);
      return new Run(length, fetcher.fetch(deletedRows, offset, length), runsAhead);
    }

    private static int pagesWanted(PageTable tickets, int page) {
      int behind = 0;
      while (behind < Math.min(page, RUN_PAGES / 2) && isHere(tickets, page - behind - 1)) {
        behind++;
      }
      int count = 1;
      while (count < Math.min(2 * behind, tickets.pages - page) && !isHere(tickets, page + count)) {
        count++;
      }
      return count;
    }

    private static boolean isHere(PageTable tickets, int page) {
      return tickets.ticket(page) != NO_TICKET;
    }
  }
}
