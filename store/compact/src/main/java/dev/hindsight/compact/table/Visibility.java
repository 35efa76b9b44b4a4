package dev.hindsight.compact.table;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says which sources of a row count, at one version and in some stores. For one thread. */
public final class Visibility {
  private final Sources sources;
  private final long version;
  private final long now;
  private final long stores;

  // As they were at its start. The parts of a scan must agree on which chunks are seen whole.
  private final long lastClear;
  private final long[] lastClears;

  /** The plain sources of the last {@link #resolve}. Some may repeat. */
  int[] found = new int[4];

  private int foundCount;

  /** By plain source, when the pair at hand was last deleted. Null if it never was. */
  private @Nullable Map<Integer, Long> deleted;

  /**
   * @param version one that has been applied
   */
  public Visibility(Sources sources, long version, long stores) {
    this(sources, version, stores, sources.lastClear(), sources.lastClears());
  }

  private Visibility(
      Sources sources, long version, long stores, long lastClear, long[] lastClears) {
    this.sources = sources;
    this.version = version;
    this.stores = stores;
    now = ChangeOrder.after(version);
    this.lastClear = lastClear;
    this.lastClears = lastClears;
  }

  public Visibility fork() {
    return new Visibility(sources, version, stores, lastClear, lastClears);
  }

  /** The time up to which changes count. */
  long now() {
    return now;
  }

  public long version() {
    return version;
  }

  public Sources sources() {
    return sources;
  }

  public long stores() {
    return stores;
  }

  public boolean seesStoresOf(Table table) {
    return (table.stores & ~stores) == 0;
  }

  /** Whether every row of a chunk counts, but for its changes. */
  boolean seesAll(Chunk chunk) {
    return (chunk.stores & ~stores) == 0
        && ((!chunk.hasStaged && chunk.floor >= lastClear) || seesEachSource(chunk));
  }

  private boolean seesEachSource(Chunk chunk) {
    for (int source : chunk.rowSources.staged()) {
      if (sources.subtracts(source) || timeOf(chunk, source) > now) {
        return false;
      }
    }
    boolean cleared = false;
    for (long rest = chunk.rowSources.stores(); rest != 0; rest &= rest - 1) {
      cleared |= lastClears[Long.numberOfTrailingZeros(rest)] > chunk.floor;
    }
    int[] all = chunk.rowSources.all();
    for (int i = 0; cleared && all != null && i < all.length; i++) {
      if (!counts(all[i], timeOf(chunk, all[i]))) {
        return false;
      }
    }
    return !cleared || all != null;
  }

  /** Whether every row of a chunk counts within some graphs, or all, but for its changes. */
  boolean seesAll(Chunk chunk, int @Nullable [] graphs) {
    int[] all = chunk.rowSources.all();
    return seesAll(chunk)
        && (graphs == null || (all != null && countIn(all, graphs) == all.length));
  }

  /** True only if no row of a chunk counts, but for its changes. */
  boolean seesNone(Chunk chunk, int @Nullable [] graphs) {
    int[] all = graphs == null ? null : chunk.rowSources.all();
    return (chunk.stores & stores) == 0
        || (graphs != null && all != null && countIn(all, graphs) == 0);
  }

  private int countIn(int[] some, int[] graphs) {
    int count = 0;
    for (int source : some) {
      count += isIn(source, graphs) ? 1 : 0;
    }
    return count;
  }

  private boolean isIn(int source, int @Nullable [] graphs) {
    return graphs == null || Arrays.binarySearch(graphs, sources.graph(source)) >= 0;
  }

  /**
   * Finds the sources that hold one pair, and counts them. The last thing to happen in each
   * decides.
   *
   * @param memberCode that of its row, if the chunk has one
   * @param entries from one index to another, all that there are of the pair
   * @param graphs ascending, or null for all
   * @param most it stops at so many
   */
  int resolve(
      Chunk chunk,
      int memberCode,
      Entries entries,
      int from,
      int to,
      int @Nullable [] graphs,
      int most) {
    RowSources rowSources = chunk.rowSources;
    int member = memberCode == Chunk.NO_MEMBER ? 0 : rowSources.codes().number(memberCode);
    int size = memberCode == Chunk.NO_MEMBER ? 0 : rowSources.size(member);
    foundCount = 0;
    deleted = null;
    for (int at = from; at < to; at++) {
      if (ChangeOrder.isDelete(entries.times[at])) {
        noteDelete(entries.sources[at], entries.times[at]);
      }
    }
    for (int i = hasSubtractions(rowSources) ? 0 : size; i < size; i++) {
      int source = rowSources.source(member, i);
      if (sources.subtracts(source)) {
        noteDelete(source, timeOf(chunk, source));
      }
    }
    if (graphs != null && graphs.length < size) {
      for (int graph : graphs) {
        for (int i = rowSources.firstFrom(member, graph, sources);
            i < size && sources.graph(rowSources.source(member, i)) == graph;
            i++) {
          offer(rowSources.source(member, i), timeOf(chunk, rowSources.source(member, i)), null);
        }
      }
    } else {
      for (int i = 0; i < size && foundCount < most; i++) {
        offer(rowSources.source(member, i), timeOf(chunk, rowSources.source(member, i)), graphs);
      }
    }
    for (int at = from; at < to && foundCount < most; at++) {
      offer(entries.sources[at], entries.times[at], graphs);
    }
    return foundCount;
  }

  private boolean hasSubtractions(RowSources rowSources) {
    for (int source : rowSources.staged()) {
      if (sources.subtracts(source)) {
        return true;
      }
    }
    return false;
  }

  private void noteDelete(int source, long time) {
    if (time <= now) {
      deleted = deleted == null ? new HashMap<>() : deleted;
      deleted.merge(sources.plain(source), time, Math::max);
    }
  }

  private void offer(int source, long time, int @Nullable [] graphs) {
    if (!ChangeOrder.isDelete(time)
        && counts(source, time)
        && isIn(source, graphs)
        && (deleted == null || deleted.getOrDefault(sources.plain(source), 0L) < time)) {
      found = foundCount < found.length ? found : Arrays.copyOf(found, 2 * foundCount);
      found[foundCount++] = sources.plain(source);
    }
  }

  /** Whether what came at a time has come, may be read, and has not been cleared. */
  private boolean counts(int source, long time) {
    int store = sources.store(source);
    return time <= now
        && (stores >>> store & 1) != 0
        && (ChangeOrder.ofClear(lastClears[store]) < time
            || ChangeOrder.ofClear(sources.lastClear(source, version)) < time);
  }

  /** When a source's rows in a chunk came; after all others, if they have not. */
  private long timeOf(Chunk chunk, int source) {
    Load load = sources.load(source);
    if (load == null) {
      return ChangeOrder.after(chunk.floor);
    }
    long committed = load.version;
    return committed > version
        ? Long.MAX_VALUE
        : ChangeOrder.ofChange(committed, !sources.subtracts(source));
  }

  /** Whether a source is of a load that has not come by its version, but may. */
  boolean awaits(int source) {
    Load load = sources.load(source);
    long committed = load == null ? 0 : load.version;
    return committed > version && committed != Load.DISCARDED;
  }
}
