package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The sources of a chunk's rows. A row's member is its one source, or else the place of a set: a
 * count, and sources in the order of their graphs.
 *
 * @param stores the mask of the stores that they are in
 * @param all every source, unless they are many
 * @param staged one source for each side of each load
 */
record RowSources(Codebook codes, long sets, long stores, int @Nullable [] all, int[] staged) {
  private static final int MOST_LISTED = 32;

  static RowSources read(Blob blob, Decoder header) {
    long sets = blob.address() + header.number();
    long stores = header.fixed();
    int[] all = header.ints();
    int[] staged = header.ints();
    return new RowSources(
        Codebook.read(blob, header), sets, stores, all.length > MOST_LISTED ? null : all, staged);
  }

  /** How many sources a member has. */
  int size(int member) {
    return member < Sources.MOST ? 1 : Memory.intAt(sets, member - Sources.MOST);
  }

  int source(int member, int index) {
    return member < Sources.MOST ? member : Memory.intAt(sets, member - Sources.MOST + 1 + index);
  }

  /** The index of a member's first source whose graph is not below one. */
  int firstFrom(int member, int graph, Sources sources) {
    int low = 0;
    for (int left = size(member) + 1; left > 1; left -= left >>> 1) {
      low += sources.graph(source(member, low + (left >>> 1) - 1)) < graph ? left >>> 1 : 0;
    }
    return low;
  }

  /** Gathers the members of one chunk. */
  static final class Writer {
    private static final int NOTED = 64;
    private static final int RECENT_BITS = 8;

    private final Sources sources;
    private final Map<IntBuffer, Integer> sets = new LinkedHashMap<>();
    private final Set<Integer> some = new TreeSet<>();
    private final List<Integer> staged = new ArrayList<>();

    /** Sources that have been noted, by their low bits. */
    private final int[] noted = new int[NOTED];

    private long stores;
    private int setInts;

    // Sets as they were given, and their members, by a hash.
    private final int[] @Nullable [] recentSets = new int[1 << RECENT_BITS][];
    private final int[] recentMembers = new int[1 << RECENT_BITS];

    Writer(Sources sources) {
      this.sources = sources;
      Arrays.fill(noted, Sources.NONE);
    }

    /** The member for one source, which is that source. */
    private int of(int source) {
      return noted[source & (NOTED - 1)] == source ? source : note(source);
    }

    /** The member for the first so many sources, which may repeat. */
    int of(int[] tags, int count) {
      int hash = 0;
      for (int i = 0; i < count; i++) {
        hash = (hash + tags[i] + 1) * 0x9E3779B1;
      }
      int place = hash >>> (Integer.SIZE - RECENT_BITS);
      int[] recent = recentSets[place];
      if (recent == null || !Arrays.equals(recent, 0, recent.length, tags, 0, count)) {
        int[] own = Arrays.copyOf(tags, count);
        recentSets[place] = own;
        recentMembers[place] = ofSet(own);
      }
      return recentMembers[place];
    }

    private int ofSet(int[] tags) {
      long[] byGraph = new long[tags.length];
      Arrays.setAll(byGraph, i -> Pairs.of(sources.graph(tags[i]), of(tags[i])));
      Arrays.sort(byGraph);
      IntBuffer set = IntBuffer.allocate(tags.length);
      for (int i = 0; i < tags.length; i++) {
        if (i == 0 || byGraph[i] != byGraph[i - 1]) {
          set.put(Pairs.value(byGraph[i]));
        }
      }
      int size = set.flip().limit();
      if (size == 1) {
        return tags[0];
      }
      Integer known = sets.putIfAbsent(set, Sources.MOST + setInts);
      if (known != null) {
        return known;
      }

      setInts += 1 + size;
      return Sources.MOST + setInts - 1 - size;
    }

    private int note(int source) {
      noted[source & (NOTED - 1)] = source;
      stores |= 1L << sources.store(source);
      if (some.size() <= MOST_LISTED) {
        some.add(source);
      }
      if (sources.load(source) != null
          && staged.stream().noneMatch(other -> isStagedWith(other, source))) {
        staged.add(source);
      }
      return source;
    }

    private boolean isStagedWith(int one, int other) {
      return sources.load(one) == sources.load(other)
          && sources.subtracts(one) == sources.subtracts(other);
    }

    /** Replaces members with their codes, and returns the width of those. */
    int write(int[] members, int size, CodeWindows windows, BitBuffer out, Encoder header) {
      DistinctInts distinct = new DistinctInts(members, size);
      int[] codes = distinct.numbers;
      Arrays.stream(codes, 0, distinct.count).filter(each -> each < Sources.MOST).forEach(this::of);
      header.number(out.align(Integer.BYTES)).fixed(stores);
      for (IntBuffer set : sets.keySet()) {
        out.addInt(set.limit());
        Arrays.stream(set.array(), 0, set.limit()).forEach(out::addInt);
      }
      header.ints(some.stream().mapToInt(Integer::intValue).toArray());
      header.ints(staged.stream().mapToInt(Integer::intValue).toArray());
      int width = Codebook.write(codes, distinct.count, size, false, windows, out, header);
      for (int i = width == 0 ? size : 0; i < size; i++) {
        members[i] = codes[members[i]];
      }
      return width;
    }
  }
}
