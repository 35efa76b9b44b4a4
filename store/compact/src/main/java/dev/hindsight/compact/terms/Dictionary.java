package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.ImageReader;
import dev.hindsight.compact.memory.ImageWriter;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermSpelling;
import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** All terms of a copy. Any thread may use it. */
public final class Dictionary {
  /** The id of the first of the {@link AddedTerms}. */
  static final int FIRST_ADDED = Integer.MAX_VALUE - (1 << AddedTerms.NUMBER_BITS) + 1;

  /** A load of fewer terms has them added one by one. */
  private static final int LEAST_TERMS_PER_RUN = 256;

  /** Each run makes the search for a term that it lacks longer, so with this many that doubles. */
  private static final int RUNS_PER_DOUBLING = 32;

  private static final int SHORT_TERM_BITS = 11;

  /**
   * Terms of the base that fit an int, such as the counts that queries compute, each above its id.
   * A lost update does no harm.
   */
  private final long[] shortTerms = new long[1 << SHORT_TERM_BITS];

  private final AddedTerms added;
  private volatile LaterRuns later;
  private final SortedRun base;
  private final ShardView.SortedTerms sorted;

  // Under the lock.
  private final RecentTerms recent = new RecentTerms();
  private final KnownGaps gaps;
  private final Slice scratch = new Slice();

  Dictionary(SortedRun base, Allocator allocator) {
    this.base = base;
    later = new LaterRuns(base.count + 1);
    sorted = new ShardView.SortedTerms(base.count);
    added = new AddedTerms(allocator);
    gaps = new KnownGaps(base);
  }

  /** The terms as they are now. */
  public Snapshot snapshot() {
    // A run may repeat a term that was added before it came, and then that one's id counts.
    LaterRuns known = later;
    return new Snapshot(known, added.count());
  }

  /** Whether an id stands for a term. */
  public boolean has(int id) {
    return id >= FIRST_ADDED
        ? id - FIRST_ADDED < added.count() && added.isUsed(id - FIRST_ADDED)
        : id > 0 && id < later.nextId();
  }

  /** A term's id, or 0 if it has none. */
  public int find(Term term) {
    return idOf(term, false);
  }

  /** A term's id, which is new if it had none. */
  public int intern(Term term) {
    return idOf(term, true);
  }

  private synchronized int idOf(Term term, boolean adds) {
    long hash = term.hash();
    int id = recent.find(term.bytes(), hash);
    if (id != 0) {
      return id;
    }
    id = search(term.bytes());
    id = id == 0 && adds ? FIRST_ADDED + added.add(term) : id;
    if (id != 0) {
      recent.remember(term.bytes(), hash, id);
    }
    return id;
  }

  /** For a write, which mostly names terms that are new, or that an earlier write has added. */
  private int search(byte[] term) {
    int number = added.find(term, 0, term.length, added.count(), scratch);
    if (number >= 0) {
      return FIRST_ADDED + number;
    }
    if (!gaps.contains(term)) {
      int id = findInBase(term, 0, term.length, scratch);
      if (id != 0) {
        return id;
      }
      gaps.missed(term, scratch);
    }
    return later.find(term, 0, term.length, scratch);
  }

  private int findInBase(byte[] array, int offset, int length, Slice spare) {
    // With a last byte that is not 0, the key gives the length too.
    if (length == 0 || length > Integer.BYTES || array[offset + length - 1] == 0) {
      return 1 + base.find(array, offset, length, spare);
    }
    int key = 0;
    for (int at = 0; at < length; at++) {
      key |= Byte.toUnsignedInt(array[offset + at]) << (Byte.SIZE * at);
    }
    int place = (key * 0x9E3779B1) >>> (Integer.SIZE - SHORT_TERM_BITS);
    long entry = shortTerms[place];
    if ((int) (entry >>> Integer.SIZE) != key) {
      entry = (long) key << Integer.SIZE | (1 + base.find(array, offset, length, spare));
      shortTerms[place] = entry;
    }
    return (int) entry;
  }

  boolean takesRunFrom(long terms) {
    return terms >= (long) LEAST_TERMS_PER_RUN << (later.runs.length / RUNS_PER_DOUBLING);
  }

  /** Those that were learned last. */
  Symbols symbols() {
    SortedRun[] runs = later.runs;
    return (runs.length == 0 ? base : runs[runs.length - 1]).symbols;
  }

  /** Adds a run of terms that a snapshot lacks, and returns its first id. One thread at a time. */
  int addRun(SortedRun run) {
    int first = later.nextId();
    if (run.count > 0) {
      LaterRuns more = later.plus(run, LaterRuns.filterOf(run));
      // A write that found the term missing has added it by the time this has the lock.
      synchronized (this) {
        later = more;
      }
    }
    return first;
  }

  static void requireIds(long terms) {
    if (terms >= FIRST_ADDED) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT, "a copy holds under %,d terms".formatted(FIRST_ADDED));
    }
  }

  /** Of a run that is in: the ids of the terms that were also added since a snapshot, by number. */
  Map<Integer, Integer> addedToo(SortedRun run, Snapshot since) {
    Map<Integer, Integer> ids = new HashMap<>();
    Slice term = new Slice();
    Slice other = new Slice();
    for (int number = since.addedCount, end = added.count(); number < end; number++) {
      if (added.isUsed(number)) {
        added.read(number, term);
        int index = run.find(term.array(), term.offset(), term.length(), other);
        if (index >= 0) {
          ids.put(index, FIRST_ADDED + number);
        }
      }
    }
    return ids;
  }

  /** Compresses terms that were added. It takes a while; one thread at a time. */
  public void pack() {
    added.pack();
  }

  /** What it takes beside its blobs. */
  public long heapBytes() {
    return added.heapBytes() + later.heapBytes;
  }

  /** What the terms of the build take. */
  public long firstBytes() {
    return base.bytes();
  }

  /** What the terms that came after the build take. */
  public long laterBytes() {
    return added.bytes() + later.blobBytes + later.heapBytes;
  }

  public static Dictionary open(ImageReader in, Allocator allocator) {
    SortedRun run = SortedRun.open(in, null);
    Dictionary dictionary = new Dictionary(run, allocator);
    for (int left = in.record().natural(); left > 0; left--) {
      run = SortedRun.open(in, run);
      dictionary.addRun(run);
    }
    dictionary.added.open(in);
    return dictionary;
  }

  /** The terms at one moment. Whether it finds a term never changes. */
  public final class Snapshot {
    private final LaterRuns known;
    private final int addedCount;

    private Snapshot(LaterRuns known, int addedCount) {
      this.known = known;
      this.addedCount = addedCount;
    }

    public ShardView.SortedTerms sorted() {
      return sorted;
    }

    /** A term's id, or 0. The spare slice is overwritten. */
    public int find(byte[] array, int offset, int length, Slice spare) {
      // Most terms that queries name are in the base, and none of those is ever added.
      int id = findInBase(array, offset, length, spare);
      if (id != 0) {
        return id;
      }

      int number = added.find(array, offset, length, addedCount, spare);
      if (number >= 0) {
        return FIRST_ADDED + number;
      }
      return known.find(array, offset, length, spare);
    }

    /**
     * Whether it is known to have no term that is some bytes, followed only by digits. The spare
     * slice is overwritten.
     */
    public boolean lacksNumbered(Slice stem, Slice spare) {
      return !added.stems.mayHold(stem)
          && !base.hasPrefix(stem, spare)
          && Arrays.stream(known.runs).noneMatch(run -> run.hasPrefix(stem, spare));
    }

    public void read(int id, Slice into) {
      if (id <= base.count) {
        base.read(id - 1, into);
      } else if (id >= FIRST_ADDED) {
        added.read(id - FIRST_ADDED, into);
      } else {
        known.read(id, into);
      }
    }

    /** See {@link dev.hindsight.core.Terms#spell}. */
    public int spell(int id, TermSpelling spelling, byte[] into, int at) {
      if (id <= base.count) {
        return base.spell(id - 1, spelling, into, at);
      }
      return id < FIRST_ADDED ? known.spell(id, spelling, into, at) : -1;
    }

    /** Reads what reading some terms will, so that the misses overlap, and returns a sum of it. */
    public long warm(int[] ids, int count) {
      int inBase = 0;
      for (int i = 0; i < count; i++) {
        ids[inBase] = ids[i] - 1;
        inBase += Integer.compareUnsigned(ids[inBase], base.count) < 0 ? 1 : 0;
      }
      return base.warm(ids, inBase);
    }

    public void save(ImageWriter out) {
      base.save(out, null);
      out.record(new Encoder().number(known.runs.length));
      SortedRun previous = base;
      for (SortedRun run : known.runs) {
        run.save(out, previous);
        previous = run;
      }
      added.save(out, addedCount);
    }
  }
}
