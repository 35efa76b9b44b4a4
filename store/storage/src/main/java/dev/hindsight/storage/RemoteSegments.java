package dev.hindsight.storage;

import static dev.hindsight.storage.PageCache.NO_TICKET;
import static dev.hindsight.storage.PageCache.PAGE_BITS;
import static dev.hindsight.storage.PageCache.PAGE_BYTES;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.NativeMemory;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.QuadSource;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link LentSegments} where they lie, through one cache of pages. Of a large segment, little
 * more than is read is fetched. Only {@link #save} touches the disk. For any thread.
 */
public final class RemoteSegments implements AutoCloseable {
  private static final int RUN_PAGES = LentSegments.MOST_READ_BYTES / PAGE_BYTES;
  private static final int MOST_RUNS_AHEAD = 6;

  /** Pages are given up once the room for those on their way could have been filled so often. */
  private static final int ABANDONED_AFTER_TURNOVERS = 4;

  /**
   * A segment up to this size is fetched whole as it is opened, in one round trip. Page by page it
   * would take dozens, each through two event loops that may be full of queries.
   */
  private static final long MOST_WHOLE_BYTES = 2 << 20;

  /** Segments that are fetched whole may fill one of so many parts of the cache. */
  private static final int CACHED_PER_WHOLE_BYTE = 8;

  /** Asks for some bytes of one lent segment; see {@link LentSegments#read}. */
  public interface Fetcher {
    /** It returns at once. Its result blocks until they have come, and may never be used. */
    Supplier<byte[]> fetch(boolean deletedRows, long offset, int length);
  }

  /** Asks a lender which terms are used; see {@link LentSegments#readUsedTerms}. */
  public interface UsageFetcher {
    /** It returns at once, and its result blocks. */
    Supplier<byte[]> fetch(int[] predicates, int offset);
  }

  /** Pages that are on their way, and how many runs are to be asked for once they are needed. */
  private static final class Run {
    final Pages file;
    final int firstPage;
    final int length;
    final Supplier<byte[]> bytes;
    final int runsAhead;

    /** The bytes that had been asked for ahead by then. */
    long askedAt;

    Run(Pages file, int firstPage, int count, int runsAhead) {
      long offset = (long) firstPage << PAGE_BITS;
      this.file = file;
      this.firstPage = firstPage;
      this.runsAhead = runsAhead;
      length = (int) Math.min((long) count * PAGE_BYTES, file.size - offset);
      bytes = file.fetcher.fetch(file.deletedRows, offset, length);
    }

    int endPage() {
      return firstPage + Math.ceilDiv(length, PAGE_BYTES);
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // It is closed with this object.
  private final Arena arena = Arena.ofShared();

  private final PageCache cache;
  private final long mostUnreadBytes;
  private final AtomicLong roomForWhole;
  private final AtomicLong sourceBytes = new AtomicLong();

  /** What was asked for before it was needed, oldest first. Its lock guards all runs. */
  private final SequencedSet<Run> unread = new LinkedHashSet<>();

  private long unreadBytes;
  private long askedBytes;
  private volatile boolean crowded;

  /** The cache takes memory only as it fills. */
  public RemoteSegments(long cacheBytes) {
    cache = new PageCache(NativeMemory.allocate(cacheBytes, arena), _ -> true);
    mostUnreadBytes = cacheBytes / 2;
    roomForWhole = new AtomicLong(cacheBytes / CACHED_PER_WHOLE_BYTE);
  }

  /**
   * Some predicates of a segment. It blocks. The source must not be read once this is closed.
   *
   * @param usage null if the lender cannot be asked, so that the wanted rows are read once more
   */
  public QuadSource open(
      LentSegments.Outline outline,
      Predicate<Term> wanted,
      Fetcher fetcher,
      @Nullable UsageFetcher usage) {
    SegmentBytes file = open(new Pages(outline.length(), false, fetcher));
    SegmentBody body = SegmentBody.read(file, SegmentBody.metadataOf(file));
    SegmentBytes deleted =
        outline.hasDeletedRows()
            ? open(new Pages(DeletedRows.lengthFor(body), true, fetcher))
            : null;
    int[] predicates = body.predicates(wanted);
    UsedTerms used = null;
    if (predicates.length == 0) {
      used = UsedTerms.NONE;
    } else if (predicates.length < body.forward().parts.length || !outline.cleared().isEmpty()) {
      byte[] encoded =
          usage == null || outline.length() <= MOST_WHOLE_BYTES
              ? body.termsOf(predicates, outline.cleared())
              : fetchAll(usage, predicates);
      used = new UsedTerms(encoded, body.dictionary().size(), this::allocate);
    }
    return new SegmentSource(body, predicates, used, outline.cleared(), deleted, () -> {});
  }

  /** A build opens all its segments at once, so each has only one piece under way. */
  private static byte[] fetchAll(UsageFetcher usage, int[] predicates) {
    Encoder all = new Encoder();
    int length;
    do {
      Decoder reply = new Decoder(usage.fetch(predicates, all.size()).get());
      length = reply.natural();
      Slice piece = reply.rest(new Slice());
      all.raw(piece.array(), piece.offset(), piece.length());
    } while (all.size() < length);
    return all.toBytes();
  }

  /** Writes all of a segment of a load to a file, which can be lent in turn. It blocks. */
  public static void save(LentSegments.Outline outline, Fetcher fetcher, Path target)
      throws IOException {
    int step = LentSegments.MOST_READ_BYTES;
    Queue<Supplier<byte[]>> asked = new ArrayDeque<>();
    CRC32C checksum = new CRC32C();
    try (OutputStream out = new CheckedOutputStream(Files.newOutputStream(target), checksum)) {
      for (long written = 0, next = 0; written < outline.length(); written += step) {
        for (; asked.size() <= MOST_RUNS_AHEAD && next < outline.length(); next += step) {
          asked.add(fetcher.fetch(false, next, (int) Math.min(step, outline.length() - next)));
        }
        out.write(whole(asked.remove().get(), Math.min(step, outline.length() - written)));
      }
      out.write(
          ByteBuffer.allocate(StoredFile.FOOTER_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt((int) checksum.getValue())
              .array());
    }
  }

  private static byte[] whole(byte[] bytes, long length) {
    if (bytes.length != length) {
      throw new HindsightException(ErrorCode.NOT_READY, "a segment arrived in part");
    }
    return bytes;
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
      file.willRead(0, size);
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
   * A miss that no reader has announced fetches twice as many pages as lie in the cache right
   * before it, or one. Once that is a whole run, more and more of the next are asked for too.
   */
  private final class Pages implements PagedFile.Source {
    private final long size;
    private final boolean deletedRows;
    private final Fetcher fetcher;

    /** Its unread runs, by their first pages. They do not overlap. */
    private final NavigableMap<Integer, Run> coming = new TreeMap<>();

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
      byte[] bytes = whole(run.bytes.get(), run.length);
      return cache.loadAll(tickets, run.firstPage, bytes)[page - run.firstPage];
    }

    @Override
    public void willLoad(PageTable tickets, int firstPage, int endPage) {
      synchronized (unread) {
        askFor(tickets, firstPage, endPage, 0);
      }
    }

    /** Asks for those of some pages that are neither here nor on their way. */
    private void askFor(PageTable tickets, int firstPage, int endPage, int runsAhead) {
      for (int page = firstPage; page < endPage; ) {
        Run run = runWith(page);
        if (run == null && !isHere(tickets, page)) {
          Integer next = coming.higherKey(page);
          int end = Math.min(page + RUN_PAGES, next == null ? endPage : Math.min(endPage, next));
          run = new Run(this, page, end - page, runsAhead);
          coming.put(page, run);
          unread.add(run);
          unreadBytes += run.length;
          askedBytes += run.length;
          run.askedAt = askedBytes;
        }
        page = run == null ? page + 1 : run.endPage();
      }
      while (unreadBytes > mostUnreadBytes || (unreadBytes > 0 && isAbandoned(unread.getFirst()))) {
        take(unread.getFirst());
      }
      crowded = unreadBytes > mostUnreadBytes / 2;
    }

    private boolean isAbandoned(Run run) {
      return askedBytes - run.askedAt > ABANDONED_AFTER_TURNOVERS * mostUnreadBytes;
    }

    @Override
    public boolean isCrowded() {
      return crowded;
    }

    private @Nullable Run runWith(int page) {
      Map.Entry<Integer, Run> before = coming.floorEntry(page);
      return before != null && page < before.getValue().endPage() ? before.getValue() : null;
    }

    private Run take(Run run) {
      run.file.coming.remove(run.firstPage);
      unread.remove(run);
      unreadBytes -= run.length;
      return run;
    }

    private Run runAt(PageTable tickets, int page) {
      synchronized (unread) {
        Run run = runWith(page);
        if (run == null) {
          Integer next = coming.higherKey(page);
          int count = Math.min(pagesWanted(tickets, page), next == null ? RUN_PAGES : next - page);
          run = new Run(this, page, count, count / RUN_PAGES);
        } else {
          take(run);
        }
        int end = Math.min(tickets.pages, run.endPage() + run.runsAhead * RUN_PAGES);
        askFor(tickets, run.endPage(), end, Math.min(MOST_RUNS_AHEAD, run.runsAhead + 1));
        return run;
      }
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
