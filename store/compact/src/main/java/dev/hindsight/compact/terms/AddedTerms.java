package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.ImageReader;
import dev.hindsight.compact.memory.ImageWriter;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The terms that came one by one, numbered from 0 in that order, with a hash index. They lie in
 * pages, and a full page is later sorted and compressed. One thread at a time adds; readers take no
 * lock, and name the count that they know of.
 */
final class AddedTerms {
  static final int NUMBER_BITS = 28;

  private static final int PAGE_BITS = 14;
  private static final int PAGE = 1 << PAGE_BITS;

  /** Long terms end a page early, and the rest of its numbers go unused. */
  private static final int MOST_PAGE_BYTES = 4 << 20;

  private static final int PAGES_PER_TRAINING = 32;
  private static final int SAMPLED_PER_PAGE = 4096;
  private static final int HEAP_BYTES_PER_TERM = 24;

  /** The index is in so many parts, so that no write waits long for one to grow. */
  private static final int PART_BITS = 10;

  private static final int MARK_BITS = Integer.SIZE - NUMBER_BITS;
  private static final int[] EMPTY = new int[1];

  private sealed interface Page {}

  /**
   * Terms end to end from the second byte on, so that the collector moves two objects for them all.
   * Each place starts where the one before it ends, and one that is not used ends at 0.
   */
  private record Plain(byte[] bytes, int[] starts) implements Page {
    static Plain blank() {
      int[] starts = new int[PAGE + 1];
      starts[0] = 1;
      return new Plain(new byte[0], starts);
    }

    Plain withRoomFor(int end) {
      int doubled = Math.min(2 * bytes.length, MOST_PAGE_BYTES);
      return new Plain(Arrays.copyOf(bytes, Math.max(end, doubled)), starts);
    }

    boolean has(int place) {
      return starts[place + 1] != 0;
    }

    Slice read(int place, Slice into) {
      return into.set(bytes, starts[place], starts[place + 1] - starts[place]);
    }

    int compare(int one, int other) {
      return Arrays.compareUnsigned(
          bytes, starts[one], starts[one + 1], bytes, starts[other], starts[other + 1]);
    }
  }

  /** By a term's place, its number in the run. */
  private record Packed(SortedRun run, char[] ranks) implements Page {}

  final StemFilter stems = new StemFilter();
  private final Allocator allocator;

  /** Slots are {@code number + 1 << 4 | four bits of the hash}, with linear probing. */
  private final AtomicReferenceArray<int[]> parts = new AtomicReferenceArray<>(1 << PART_BITS);

  private final int[] partSizes = new int[1 << PART_BITS];

  /** By slot, the bits of the hash that place it, so that a part grows without reading terms. */
  private final char[][] homes = new char[1 << PART_BITS][];

  private final AtomicLong heapBytes = new AtomicLong();
  private volatile Page[] pages = {};
  private volatile int count;
  private int pageBytes;

  // For the thread that packs.
  private int packedPages;
  private final AtomicLong packedBytes = new AtomicLong();
  private Symbols.@Nullable Matcher matcher;

  AddedTerms(Allocator allocator) {
    this.allocator = allocator;
    for (int part = 0; part < parts.length(); part++) {
      parts.set(part, EMPTY);
    }
  }

  /** Every term's number is below it. */
  int count() {
    return count;
  }

  long heapBytes() {
    return heapBytes.get();
  }

  long bytes() {
    return heapBytes() + packedBytes.get();
  }

  void read(int number, Slice into) {
    int place = number & (PAGE - 1);
    switch (pages[number >>> PAGE_BITS]) {
      case Plain plain -> plain.read(place, into);
      case Packed(SortedRun run, char[] ranks) -> run.read(ranks[place], into);
    }
  }

  /** Whether a number below the count has a term. */
  boolean isUsed(int number) {
    int place = number & (PAGE - 1);
    return switch (pages[number >>> PAGE_BITS]) {
      case Plain plain -> plain.has(place);
      case Packed(_, char[] ranks) -> place < ranks.length;
    };
  }

  /** A term's number if that is below the known count, and otherwise -1. */
  int find(byte[] array, int offset, int length, int known, Slice scratch) {
    if (known == 0) {
      return -1;
    }
    long hash = Term.hash(array, offset, length);
    int[] slots = parts.get(partOf(hash));
    for (int at = firstSlot((char) hash, slotOf(0, hash), slots), slot;
        (slot = slots[at]) != 0;
        at = nextSlot(at, slots)) {
      int number = (slot >>> MARK_BITS) - 1;
      if (slot == slotOf(number, hash) && number < known) {
        read(number, scratch);
        if (Arrays.equals(
            scratch.array(), scratch.offset(), scratch.end(), array, offset, offset + length)) {
          return number;
        }
      }
    }
    return -1;
  }

  /** Takes a term that it lacks, and returns its number. */
  int add(Term term) {
    int number = pageBytes > MOST_PAGE_BYTES ? Math.ceilDiv(count, PAGE) * PAGE : count;
    if (number >= (1 << NUMBER_BITS) - PAGE) {
      throw new HindsightException(ErrorCode.MEMORY_LIMIT, "a copy has no more ids for new terms");
    }
    if (number % PAGE == 0) {
      setPage(number / PAGE, Plain.blank());
      pageBytes = 0;
    }
    append(number, term.bytes());
    pageBytes += term.bytes().length;
    heapBytes.addAndGet(HEAP_BYTES_PER_TERM + term.bytes().length);
    index(number, term.hash());
    stems.add(new Slice().set(term));
    count = number + 1;
    return number;
  }

  private void append(int number, byte[] term) {
    Plain page = (Plain) pages[number / PAGE];
    int start = page.starts[number % PAGE];
    if (start + term.length > page.bytes.length) {
      page = page.withRoomFor(start + term.length);
      setPage(number / PAGE, page);
    }
    System.arraycopy(term, 0, page.bytes, start, term.length);
    page.starts[number % PAGE + 1] = start + term.length;
  }

  private synchronized void setPage(int number, Page page) {
    Page[] next = Arrays.copyOf(pages, Math.max(pages.length, number + 1));
    next[number] = page;
    pages = next;
  }

  private void index(int number, long hash) {
    int part = partOf(hash);
    int[] slots = parts.get(part);
    if (4 * ++partSizes[part] > 3 * slots.length) {
      int[] more = new int[4 + 2 * slots.length];
      char[] moreHomes = new char[more.length];
      for (int at = 0; at < slots.length; at++) {
        if (slots[at] != 0) {
          enter(slots[at], homes[part][at], more, moreHomes);
        }
      }
      heapBytes.addAndGet((long) (Integer.BYTES + Character.BYTES) * (more.length - slots.length));
      slots = more;
      homes[part] = moreHomes;
      parts.set(part, more);
    }
    enter(slotOf(number, hash), (char) hash, slots, homes[part]);
  }

  private static void enter(int slot, char home, int[] slots, char[] homes) {
    int at = firstSlot(home, slot, slots);
    while (slots[at] != 0) {
      at = nextSlot(at, slots);
    }
    homes[at] = home;
    slots[at] = slot;
  }

  private static int partOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & ((1 << PART_BITS) - 1);
  }

  private static int slotOf(int number, long hash) {
    return (number + 1) << MARK_BITS | (int) (hash >>> (Long.SIZE - MARK_BITS));
  }

  /** Only the largest parts need the four bits of the hash that a slot has itself. */
  private static int firstSlot(char home, int slot, int[] slots) {
    long bits = (long) home << MARK_BITS | (slot & ((1 << MARK_BITS) - 1));
    return (int) ((bits * slots.length) >>> (Character.SIZE + MARK_BITS));
  }

  private static int nextSlot(int at, int[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  /** Compresses the pages that have filled. For one thread at a time, beside the one that adds. */
  void pack() {
    for (; packedPages < (count - 1) / PAGE; packedPages++) {
      if (pages[packedPages] instanceof Plain plain) {
        setPage(packedPages, pack(plain));
      }
    }
  }

  private Packed pack(Plain plain) {
    int[] order =
        IntStream.range(0, PAGE)
            .filter(plain::has)
            .boxed()
            .sorted(plain::compare)
            .mapToInt(Integer::intValue)
            .toArray();
    QuadSource.TermReader sorted = (ordinal, into) -> plain.read(order[ordinal - 1], into);
    if (matcher == null || packedPages % PAGES_PER_TRAINING == 0) {
      matcher = Symbols.train(TermSample.of(sorted, order.length, SAMPLED_PER_PAGE)).matcher();
    }
    List<Blob> blobs = new ArrayList<>();
    SortedRun.Writer writer = new SortedRun.Writer(matcher, allocator, blobs, false);
    char[] ranks = new char[order.length];
    Slice term = new Slice();
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = (char) rank;
      sorted.read(rank + 1, term);
      writer.add(term);
      heapBytes.addAndGet(-HEAP_BYTES_PER_TERM - term.length());
    }
    writer.flush();
    return packed(new SortedRun(blobs, matcher.symbols()), ranks);
  }

  private Packed packed(SortedRun run, char[] ranks) {
    heapBytes.addAndGet((long) Character.BYTES * ranks.length);
    packedBytes.addAndGet(run.bytes());
    return new Packed(run, ranks);
  }

  /** Saves the terms below a count that it has had. */
  void save(ImageWriter out, int known) {
    out.record(new Encoder().number(Math.ceilDiv(known, PAGE)));
    SortedRun previous = null;
    for (int page = 0; page < Math.ceilDiv(known, PAGE); page++) {
      switch (pages[page]) {
        case Plain plain -> {
          int size = Math.min(PAGE, known - page * PAGE);
          List<byte[]> used =
              IntStream.range(0, size)
                  .filter(plain::has)
                  .mapToObj(place -> plain.read(place, new Slice()).toTerm().bytes())
                  .toList();
          out.record(new Encoder().bool(false).list(used, Encoder::bytes));
        }
        case Packed(SortedRun run, char[] ranks) -> {
          out.record(new Encoder().bool(true).ints(new String(ranks).chars().toArray()));
          run.save(out, previous);
          previous = run;
        }
      }
    }
  }

  /** Fills one that is new. */
  void open(ImageReader in) {
    SortedRun previous = null;
    Slice term = new Slice();
    for (int page = 0, all = in.record().natural(); page < all; page++) {
      Decoder record = in.record();
      count = page * PAGE;
      pageBytes = 0;
      if (!record.bool()) {
        record.list(Decoder::bytes).forEach(bytes -> add(Term.wrap(bytes)));
        continue;
      }
      int[] ranks = record.ints();
      char[] narrow = new char[ranks.length];
      previous = SortedRun.open(in, previous);
      setPage(page, packed(previous, narrow));
      for (int place = 0; place < ranks.length; place++) {
        narrow[place] = (char) ranks[place];
        read(page * PAGE + place, term);
        index(page * PAGE + place, term.hash());
        stems.add(term);
      }
      count = page * PAGE + ranks.length;
      // A packed page takes no more.
      pageBytes = Integer.MAX_VALUE;
    }
  }
}
