package dev.hindsight.compact.table;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers where rows come from. A plain source is a graph in a store. A staged one is a plain one
 * within a {@link Load}, which adds its rows or subtracts them; folding replaces it with the plain
 * one. It also knows when each was cleared. Readers take no lock.
 */
public final class Sources {
  public static final int NONE = -1;

  static final int MOST = 1 << 30;

  private static final int STORES = Long.SIZE;
  private static final int SUBTRACTS = STORES;

  /** Cleared rows are worth folding away once they are one in so many of their store's. */
  private static final int ROWS_PER_CLEARED = 32;

  private static final int BYTES_EACH = 32;
  private static final long[] NEVER = {};

  /** By source. A kind is the store, and {@link #SUBTRACTS}. */
  private record Columns(int[] graphs, int[] plains, byte[] kinds, @Nullable Load[] loads) {
    Columns grown(int size) {
      return new Columns(
          Arrays.copyOf(graphs, size),
          Arrays.copyOf(plains, size),
          Arrays.copyOf(kinds, size),
          Arrays.copyOf(loads, size));
    }
  }

  private volatile Columns columns =
      new Columns(new int[16], new int[16], new byte[16], new Load[16]);

  /** Ascending versions, by plain source, and by the complement of a store. */
  private final Map<Integer, long[]> clears = new ConcurrentHashMap<>();

  /** By store. It is replaced, and never changed. */
  private volatile long[] lastClears = new long[STORES];

  private volatile long lastClear;
  private final Set<Integer> largeGraphs = ConcurrentHashMap.newKeySet();

  // Under the lock.
  private volatile int count;
  private volatile int stagedCount;
  private int[] plainsByHash = new int[32];
  private int[] rows = new int[16];
  private final long[] storeRows = new long[STORES];
  private final long[] clearedRows = new long[STORES];
  private final long[] purgeVersions = new long[STORES];

  public int graph(int source) {
    return columns.graphs[source];
  }

  int plain(int source) {
    return columns.plains[source];
  }

  int store(int source) {
    return columns.kinds[source] & (STORES - 1);
  }

  boolean isIn(int source, long stores) {
    return (stores >>> store(source) & 1) != 0;
  }

  boolean subtracts(int source) {
    return (columns.kinds[source] & SUBTRACTS) != 0;
  }

  @Nullable Load load(int source) {
    return columns.loads[source];
  }

  /** Whether a graph's subjects are listed in the table of graphs. Large graphs' are not. */
  public boolean isIndexed(int graph) {
    return !largeGraphs.contains(graph);
  }

  /** The plain source, or {@link #NONE}. */
  public synchronized int find(int graph, int store) {
    return plainsByHash[placeOf(graph, store)] - 1;
  }

  /** The plain source, which is new if there was none. It counts so many more rows in it. */
  public synchronized int plainFor(int graph, int store, long moreRows, boolean large) {
    int source = find(graph, store);
    if (source == NONE) {
      if (large) {
        largeGraphs.add(graph);
      }
      source = add(graph, count, store, null);
    }
    rows[source] = (int) Math.min(Integer.MAX_VALUE, rows[source] + moreRows);
    storeRows[store] += moreRows;
    return source;
  }

  public synchronized int staged(int plain, Load load, boolean subtracts) {
    return add(graph(plain), plain, store(plain) | (subtracts ? SUBTRACTS : 0), load);
  }

  private synchronized int add(int graph, int plain, int kind, @Nullable Load load) {
    int source = count;
    if (source == MOST / 2) {
      throw new HindsightException(ErrorCode.MEMORY_LIMIT, "a copy has no more numbers for graphs");
    }
    if (source == rows.length) {
      columns = columns.grown(2 * source);
      rows = Arrays.copyOf(rows, 2 * source);
      plainsByHash = new int[4 * source];
      IntStream.range(0, source).forEach(this::index);
    }
    Columns all = columns;
    all.graphs[source] = graph;
    all.plains[source] = plain;
    all.kinds[source] = (byte) kind;
    all.loads[source] = load;
    index(source);
    count = source + 1;
    stagedCount = stagedCount + (plain == source ? 0 : 1);
    return source;
  }

  private void index(int source) {
    if (plain(source) == source) {
      plainsByHash[placeOf(graph(source), store(source))] = source + 1;
    }
  }

  private int placeOf(int graph, int store) {
    int mask = plainsByHash.length - 1;
    int place =
        (int) ((((long) graph * STORES + store) * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE) & mask;
    for (int source; (source = plainsByHash[place] - 1) != NONE; place = (place + 1) & mask) {
      if (graph(source) == graph && store(source) == store) {
        break;
      }
    }
    return place;
  }

  /** Clears a graph in a store. No reader is at a version before the oldest. */
  public synchronized void clear(int plain, long version, long oldest) {
    int store = store(plain);
    note(plain, store, version, oldest);
    clearedRows[store] += rows[plain];
    rows[plain] = 0;
    if (clearedRows[store] * ROWS_PER_CLEARED > storeRows[store]) {
      purge(store, version);
    }
  }

  public synchronized void clearStore(int store, long version, long oldest) {
    note(~store, store, version, oldest);
    purge(store, version);
  }

  private void purge(int store, long version) {
    purgeVersions[store] = version;
    storeRows[store] = Math.max(0, storeRows[store] - clearedRows[store]);
    clearedRows[store] = 0;
  }

  private void note(int key, int store, long version, long oldest) {
    long[] before = clears.getOrDefault(key, NEVER);
    int needless = Math.max(0, Pairs.lowerBound(before, before.length, oldest + 1) - 1);
    long[] after = Arrays.copyOfRange(before, needless, before.length + 1);
    after[after.length - 1] = version;
    clears.put(key, after);
    noteLast(store, version);
  }

  private synchronized void noteLast(int store, long version) {
    long[] next = lastClears.clone();
    next[store] = Math.max(next[store], version);
    lastClears = next;
    lastClear = Math.max(lastClear, version);
  }

  /** The version of the newest clear of all, or 0. */
  long lastClear() {
    return lastClear;
  }

  /** The same for each store and its graphs, as it is now. */
  long[] lastClears() {
    return lastClears;
  }

  /** The same for one source, up to a version. */
  long lastClear(int source, long version) {
    return Math.max(lastOf(plain(source), version), lastOf(~store(source), version));
  }

  private long lastOf(int key, long version) {
    long[] versions = clears.getOrDefault(key, NEVER);
    int end = Pairs.lowerBound(versions, versions.length, version + 1);
    return end == 0 ? 0 : versions[end - 1];
  }

  /**
   * The version at which so much of a store had been cleared that all its chunks should be folded.
   */
  synchronized long purgeVersion(int store) {
    return purgeVersions[store];
  }

  public long heapBytes() {
    return (long) BYTES_EACH * count + 3L * BYTES_EACH * clears.size();
  }

  /** The part of that for loads, whose numbers are never given out again. */
  public long stagedBytes() {
    return (long) BYTES_EACH * stagedCount;
  }

  /** Its state at a version. A load that did not count by then never will. */
  public synchronized Encoder encode(long version) {
    Encoder out = new Encoder().number(count);
    for (int source = 0; source < count; source++) {
      Load load = load(source);
      out.number(graph(source))
          .number(source - plain(source))
          .number(columns.kinds[source])
          .number(rows[source]);
      out.number(load == null || load.version > version ? 0 : load.version);
    }
    out.ints(largeGraphs.stream().mapToInt(Integer::intValue).toArray());
    return out.list(clears.keySet(), (_, key) -> out.signed(key).number(lastOf(key, version)));
  }

  public static Sources decode(Decoder in) {
    Sources sources = new Sources();
    Map<Long, Load> loads = new HashMap<>();
    for (int source = 0, all = in.natural(); source < all; source++) {
      int graph = in.natural();
      int plain = source - in.natural();
      int kind = in.natural();
      int rows = in.natural();
      long version = in.number();
      Load load = plain == source ? null : loads.computeIfAbsent(version, _ -> new Load());
      if (load != null) {
        load.version = version == 0 ? Load.DISCARDED : version;
      }
      sources.add(graph, plain, kind, load);
      sources.rows[source] = rows;
      sources.storeRows[sources.store(source)] += rows;
    }
    Arrays.stream(in.ints()).forEach(sources.largeGraphs::add);
    for (int left = in.count(); left > 0; left--) {
      int key = (int) in.signed();
      long version = in.number();
      int store = key < 0 ? ~key : sources.store(key);
      sources.clears.put(key, new long[] {version});
      sources.noteLast(store, version);
      sources.purgeVersions[store] = sources.lastClears[store];
    }
    return sources;
  }
}
