package dev.hindsight.compact.table;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a range of keys, or one pair, as a reader sees them. In each chunk the rows
 * that no change names come first, in order. It may be positioned many times. For one thread.
 */
public final class TableScan {
  /** In place of a value, any. */
  public static final int ANY = 0;

  private static final int BATCH = 256;

  /** An estimate looks at no more chunks one by one, though a large table has thousands. */
  private static final int MOST_CHUNKS_COUNTED = 8;

  private final Visibility visibility;
  private final Runnable pause;
  private final Entries named = new Entries(0);
  private final Entries ofPair = new Entries(0);

  // What was sought.
  private Table table;
  private long low;
  private long high;
  private boolean quads;
  private int @Nullable [] graphs;

  /** Set after a seek, it lets lists be passed over. */
  ShardView.@Nullable ObjectTest keyTest;

  /** Of each chunk's rows it reads one share out of so many. */
  private int share;

  private int shares;

  // The chunk at hand.
  private int index;
  private int lastIndex;
  private boolean entered;
  private Chunk chunk;
  private final ChunkRows rows;
  private boolean hasRows;
  private boolean seesAll;
  private int nextDropped;
  private int nextResolved;

  /** Of the first 64 members' codes: those that have been resolved, and those that are seen. */
  private long knownMembers;

  private long seenMembers;

  // Rows that have passed.
  private int[] keys = {};
  private int[] values = {};
  private int[] memberCodes = {};
  private int rowAt;
  private int rowEnd;

  // One pair, and the graphs that it is yet to be given with.
  private long pair;
  private int[] pairGraphs = new int[1];
  private int graphAt;
  private int graphEnd;
  private int graphsMember;
  private int unpaused;

  /** The pause runs after every few hundred rows that it examines one by one. */
  public TableScan(Table any, Visibility visibility, Runnable pause) {
    this.visibility = visibility;
    this.pause = pause;
    table = any;
    chunk = any.chunks[0];
    rows = new ChunkRows(chunk);
    lastIndex = -1;
  }

  /**
   * Starts on the keys from one through another.
   *
   * @param value only for a single key
   * @param withGraphs whether a pair comes once for each graph that holds it
   * @param inGraphs ascending, or null for all
   */
  public void seek(
      Table sought,
      int lowKey,
      int highKey,
      int value,
      boolean withGraphs,
      int @Nullable [] inGraphs) {
    table = sought;
    low = Pairs.of(lowKey, value);
    high = Pairs.of(highKey, value == ANY ? Integer.MAX_VALUE : value);
    quads = withGraphs;
    graphs = inGraphs;
    index = table.indexOf(low);
    lastIndex =
        index + 1 < table.fences.length && table.fences[index + 1] <= high
            ? table.indexOf(high)
            : index;
    entered = false;
    keyTest = null;
    share = 0;
    shares = 1;
    rowAt = rowEnd = graphAt = graphEnd = 0;
  }

  /** Writes rows from one index and below another, and returns the index after the last. */
  public int read(
      int @Nullable [] keysInto,
      int @Nullable [] valuesInto,
      int @Nullable [] graphsInto,
      int from,
      int to) {
    int at = from;
    while (at < to) {
      if (graphAt < graphEnd) {
        set(keysInto, at, Pairs.key(pair));
        set(valuesInto, at, Pairs.value(pair));
        set(graphsInto, at++, pairGraphs[graphAt++]);
      } else if (rowAt < rowEnd && quads) {
        takeRow();
      } else if (rowAt < rowEnd) {
        int count = Math.min(to - at, rowEnd - rowAt);
        copy(keys, keysInto, at, count);
        copy(values, valuesInto, at, count);
        rowAt += count;
        at += count;
      } else if (entered && hasRows && valuesInto != null && isUnfiltered()) {
        at = rows.read(keysInto, valuesInto, null, at, to);
        hasRows = at == to;
      } else if (!advance(to - at)) {
        break;
      }
    }
    return at;
  }

  private boolean isUnfiltered() {
    return seesAll && !quads && named.size == 0;
  }

  private static void set(int @Nullable [] column, int at, int value) {
    if (column != null) {
      column[at] = value;
    }
  }

  private void copy(int[] own, int @Nullable [] into, int at, int count) {
    if (into != null) {
      System.arraycopy(own, rowAt, into, at, count);
    }
  }

  /** Takes one step toward so many more rows, or returns false if there are none. */
  private boolean advance(int wanted) {
    if (!entered) {
      if (index > lastIndex) {
        return false;
      }
      enter();
    } else if (hasRows) {
      fill(seesAll ? Math.min(BATCH, wanted) : Math.min(BATCH, Math.max(wanted, 2 * keys.length)));
    } else if (nextResolved < named.size) {
      resolveNamed();
    } else {
      entered = false;
      index++;
    }
    return true;
  }

  private void enter() {
    pace(1);
    chunk = table.chunks[index];
    entered = true;
    seesAll = visibility.seesAll(chunk, graphs);
    named.size = nextDropped = nextResolved = 0;
    knownMembers = 0;
    graphsMember = Chunk.NO_MEMBER;
    if (mayBeChanged(chunk)) {
      chunk.loud.collect(low, high, named);
    }
    if (quads || !seesAll) {
      chunk.silent.collect(low, high, named);
    }
    // Later changes keep coming, and every share must take the same rows for changed.
    named.keepThrough(visibility.now());
    hasRows = low != high && !visibility.seesNone(chunk, graphs);
    // The changed rows belong to the first share.
    nextResolved = share == 0 ? 0 : named.size;
    if (hasRows) {
      rows.seek(chunk, Pairs.key(low), Pairs.key(high));
      rows.narrow(share, shares, keyTest);
    } else if (low == high && named.size == 0) {
      take(
          low,
          visibility.resolve(
              chunk, chunk.find(low), named, 0, 0, graphs, quads ? Integer.MAX_VALUE : 1));
    }
  }

  private boolean mayBeChanged(Chunk in) {
    return Pairs.key(low) != Pairs.key(high) || in.mayBeChanged(Pairs.key(low));
  }

  /** Reads some rows, and keeps those that are seen and that no change names. */
  private void fill(int most) {
    if (keys.length < most) {
      keys = new int[most];
      values = new int[most];
      memberCodes = new int[most];
    }
    boolean tests = !seesAll && !quads;
    int count = rows.read(keys, values, tests || quads ? memberCodes : null, 0, most);
    hasRows = count == most;
    rowAt = 0;
    rowEnd = 0;
    long dropped = droppedFrom(0);
    if (!tests && (count == 0 || dropped > Pairs.of(keys[count - 1], values[count - 1]))) {
      rowEnd = count;
    } else {
      for (int row = 0; row < count; row++) {
        long own = Pairs.of(keys[row], values[row]);
        dropped = dropped < own ? droppedFrom(own) : dropped;
        keys[rowEnd] = keys[row];
        values[rowEnd] = values[row];
        memberCodes[rowEnd] = memberCodes[row];
        rowEnd += dropped != own && (!tests || isSeen(memberCodes[row])) ? 1 : 0;
      }
    }
    pace(count);
  }

  /** The first pair from one on that a change names. */
  private long droppedFrom(long least) {
    while (nextDropped < named.size && named.pairs[nextDropped] < least) {
      nextDropped++;
    }
    return nextDropped < named.size ? named.pairs[nextDropped] : Long.MAX_VALUE;
  }

  private boolean isSeen(int memberCode) {
    long bit = memberCode < Long.SIZE ? 1L << memberCode : 0;
    if ((knownMembers & bit) != 0) {
      return (seenMembers & bit) != 0;
    }
    boolean seen = visibility.resolve(chunk, memberCode, named, 0, 0, graphs, 1) > 0;
    knownMembers |= bit;
    seenMembers = seen ? seenMembers | bit : seenMembers & ~bit;
    return seen;
  }

  private void takeRow() {
    int memberCode = memberCodes[rowAt];
    long own = Pairs.of(keys[rowAt], values[rowAt++]);
    if (memberCode == graphsMember) {
      pair = own;
      graphAt = 0;
    } else {
      take(own, visibility.resolve(chunk, memberCode, named, 0, 0, graphs, Integer.MAX_VALUE));
      graphsMember = memberCode;
    }
  }

  /**
   * Decides about the next pair that changes name, and returns whether the chunk has a row for it.
   */
  private boolean resolveNamed() {
    int from = nextResolved;
    long own = named.pairs[from];
    nextResolved = named.endOf(own, from);
    pace(nextResolved - from);
    int memberCode = chunk.find(own);
    if (seesAll && !quads && memberCode != Chunk.NO_MEMBER) {
      ofPair.size = 0;
      ofPair.merge(named, from, nextResolved);
      chunk.silent.collect(own, own, ofPair);
      take(own, visibility.resolve(chunk, memberCode, ofPair, 0, ofPair.size, graphs, 1));
    } else {
      take(
          own,
          visibility.resolve(
              chunk, memberCode, named, from, nextResolved, graphs, quads ? Integer.MAX_VALUE : 1));
    }
    return memberCode != Chunk.NO_MEMBER;
  }

  /** Makes a pair the one at hand, with the graphs of the sources that were just found. */
  private void take(long own, int found) {
    pair = own;
    graphAt = 0;
    graphEnd = Math.min(1, found);
    if (!quads || found == 0) {
      return;
    }
    pairGraphs = pairGraphs.length < found ? new int[found] : pairGraphs;
    for (int i = 0; i < found; i++) {
      pairGraphs[i] = visibility.sources().graph(visibility.found[i]);
    }
    Arrays.sort(pairGraphs, 0, found);
    for (int i = 1; i < found; i++) {
      pairGraphs[graphEnd] = pairGraphs[i];
      graphEnd += pairGraphs[i] != pairGraphs[graphEnd - 1] ? 1 : 0;
    }
  }

  private void pace(int steps) {
    unpaused += steps;
    if (unpaused >= BATCH) {
      unpaused = 0;
      pause.run();
    }
  }

  /** Right after a seek: for each part, {@code chunk << 32 | share << 16 | shares}. */
  long[] split(int rowsEach) {
    LongStream.Builder parts = LongStream.builder();
    for (int at = index; at <= lastIndex && low != high; at++) {
      rows.seek(table.chunks[at], Pairs.key(low), Pairs.key(high));
      long count =
          Math.clamp(Math.ceilDiv(rows.skip(Long.MAX_VALUE), rowsEach), 1, Short.MAX_VALUE);
      for (long each = 0; each < count; each++) {
        parts.add((long) at << Integer.SIZE | each << Short.SIZE | count);
      }
    }
    return parts.build().toArray();
  }

  void restrict(long part) {
    index = lastIndex = (int) (part >>> Integer.SIZE);
    share = (int) part >>> Short.SIZE;
    shares = (short) part;
  }

  /** The chunk that a scan of all keys was restricted to, if all of it is to be read. */
  ShardView.@Nullable Block block() {
    Chunk whole = table.chunks[index];
    return shares == 1 && visibility.seesAll(whole, graphs) ? new ChunkBlock(whole, this) : null;
  }

  /** See {@link ShardView.Block#changes}. */
  int[] changedKeys() {
    enter();
    IntStream.Builder changes = IntStream.builder();
    while (nextResolved < named.size) {
      boolean had = resolveNamed();
      if (had != (graphEnd > 0)) {
        changes.add(had ? -Pairs.key(pair) : Pairs.key(pair));
      }
    }
    return changes.build().toArray();
  }

  /**
   * In place of {@link #read}: some more keys with counts of their rows, or 0 of them at the end.
   */
  int readKeys(int[] keysInto, int[] counts) {
    int at = 0;
    while (at < keysInto.length) {
      int waiting = rowEnd - rowAt + graphEnd - graphAt;
      if (waiting > 0) {
        int end = read(keysInto, null, null, at, Math.min(at + waiting, keysInto.length));
        Arrays.fill(counts, at, end, 1);
        at = end;
      } else if (entered && hasRows && seesAll) {
        int end = rows.readKeys(keysInto, counts, at);
        hasRows = end == keysInto.length;
        at = named.size == 0 ? end : withoutNamed(keysInto, counts, at, end);
      } else if (!advance(BATCH)) {
        break;
      }
    }
    return at;
  }

  /**
   * Takes the rows that changes name out of some keys' counts, and keeps the keys that have more.
   */
  private int withoutNamed(int[] someKeys, int[] counts, int from, int to) {
    int kept = from;
    for (int i = from; i < to; i++) {
      int left = counts[i];
      for (long own = droppedFrom(Pairs.of(someKeys[i], 0));
          own < Pairs.of(someKeys[i], Integer.MAX_VALUE);
          own = droppedFrom(own + 1)) {
        left -= chunk.find(own) == Chunk.NO_MEMBER ? 0 : 1;
      }
      someKeys[kept] = someKeys[i];
      counts[kept] = left;
      kept += left > 0 ? 1 : 0;
    }
    return kept;
  }

  /** Right after a seek: about how many rows there are, and for triples no fewer. */
  public long estimate() {
    long count = 0;
    int mostEach = !quads ? 1 : graphs == null ? Integer.MAX_VALUE : graphs.length;
    for (int at = index; at <= lastIndex; at++) {
      if (at > index
          && lastIndex - at > MOST_CHUNKS_COUNTED
          && !quads
          && graphs == null
          && visibility.seesStoresOf(table)) {
        count += table.mostRows(at, lastIndex);
        at = lastIndex;
      }
      Chunk each = table.chunks[at];
      if (low == high) {
        int memberCode = each.find(low);
        count +=
            memberCode == Chunk.NO_MEMBER
                ? 0
                : quads
                    ? Math.min(
                        mostEach, each.rowSources.size(each.rowSources.codes().number(memberCode)))
                    : 1;
      } else if (!visibility.seesNone(each, graphs)) {
        rows.seek(each, Pairs.key(low), Pairs.key(high));
        count += rows.skip(Long.MAX_VALUE) * Math.min(mostEach, each.sourcesPerRow);
      }
      count += mayBeChanged(each) ? each.loud.count(low, high) : 0;
      count += quads || visibility.seesNone(each, graphs) ? each.silent.count(low, high) : 0;
    }
    return count;
  }

  /** Passes over about so many rows, and counts them. What follows is no longer exact. */
  public long skip(long most) {
    long left = most;
    while (left > 0) {
      long passed = Math.min(left, graphEnd - graphAt);
      graphAt += (int) passed;
      int buffered = (int) Math.min(left - passed, rowEnd - rowAt);
      rowAt += buffered;
      left -= passed + buffered;
      if (left > 0 && entered && hasRows) {
        left -= rows.jump(left);
        hasRows = left == 0;
      } else if (left > 0 && !advance(1)) {
        break;
      }
    }
    return most - left;
  }

  /** Passes over all further rows, and counts them. A chunk that is seen whole is not read. */
  public long skipAll() {
    long count = 0;
    while (true) {
      while (rowAt < rowEnd && quads) {
        count += graphEnd - graphAt;
        takeRow();
      }
      count += graphEnd - graphAt + rowEnd - rowAt;
      graphAt = graphEnd;
      rowAt = rowEnd;
      if (!entered && index <= lastIndex) {
        enter();
        count += hasRows && seesAll && !quads ? countChunk() : 0;
      } else if (!advance(BATCH)) {
        return count;
      }
    }
  }

  private long countChunk() {
    long count = rows.skip(Long.MAX_VALUE);
    hasRows = false;
    while (nextResolved < named.size) {
      count -= resolveNamed() ? 1 : 0;
      count += graphEnd;
      graphAt = graphEnd;
    }
    return count;
  }
}
