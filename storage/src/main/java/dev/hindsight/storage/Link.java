package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Translates between a layer's ordinals and the ids of a {@link Numbering}. The link of a growing
 * delta is extended by one thread; readers may see some of the newer terms, which none of their
 * rows use.
 */
final class Link {
  private static final int SLOTS_PER_FILTER_WORD = 8;

  /** The number of terms in all lower layers. */
  final int base;

  private final int capacity;

  /** By ordinal. Empty when the base is 0, because ids are then ordinals. */
  private final int[] ids;

  /** The ordinals of terms that lower layers have too, hashed by id. */
  private final int[] shared;

  /** A bit for each such id, modulo the length. It is small enough to stay in the cache. */
  private final long[] filter;

  private int linked;

  private Link(int base, int capacity, int[] ids, int termCount) {
    this.base = base;
    this.capacity = capacity;
    this.ids = ids;
    int most = base == 0 ? 0 : capacity - termCount;
    for (int ordinal = 1; base != 0 && ordinal <= termCount; ordinal++) {
      most += ids[ordinal] <= base ? 1 : 0;
    }
    shared = new int[2 * Integer.highestOneBit(most + most / 2 + 1)];
    filter = new long[Math.max(1, shared.length / SLOTS_PER_FILTER_WORD)];
    index(termCount);
  }

  /**
   * @param capacity the most terms that the layer will ever have
   */
  static Link of(Numbering below, Layer layer, int capacity) {
    int base = below.idCount();
    int[] ids = new int[base == 0 ? 0 : capacity + 1];
    if (base != 0) {
      resolve(below, layer, 0, ids);
    }
    return new Link(base, capacity, ids, layer.termCount());
  }

  /** Merges the dictionaries. Linking one by one would look each term up in all earlier ones. */
  static List<Link> ofRun(Numbering below, List<Segment> segments) {
    int[][] ids = new int[segments.size()][];
    int[] bases = new int[segments.size() + 1];
    bases[0] = below.idCount();
    for (int i = 0; i < ids.length; i++) {
      ids[i] = new int[segments.get(i).termCount() + 1];
      bases[i + 1] = Math.addExact(bases[i], segments.get(i).termCount());
    }
    Slice scratch = new Slice();
    int id = 0;
    for (TermUnion union = new TermUnion(segments); union.advance(); ) {
      if (union.isNew) {
        int known = below.find(union.term.array(), 0, union.term.length(), scratch);
        id = known != 0 ? known : bases[union.segment] + union.ordinal;
      }
      ids[union.segment][union.ordinal] = id;
    }
    return IntStream.range(0, ids.length)
        .mapToObj(i -> new Link(bases[i], ids[i].length - 1, ids[i], ids[i].length - 1))
        .toList();
  }

  /** Takes in the terms that a delta has gained. */
  void extend(Numbering below, Layer layer) {
    if (base != 0) {
      resolve(below, layer, linked, ids);
      index(layer.termCount());
    }
  }

  int id(int ordinal) {
    return base == 0 ? ordinal : ids[ordinal];
  }

  /** The ordinal of a term. If the layer lacks it, 0, or for a delta one that no row uses. */
  int ordinal(int id) {
    if (id > base) {
      return id - base <= capacity ? id - base : 0;
    }
    if (!mayHave(id)) {
      return 0;
    }
    for (int bucket = firstBucket(id); ; bucket = (bucket + 1) & (shared.length - 1)) {
      int ordinal = shared[bucket];
      if (ordinal == 0 || ids[ordinal] == id) {
        return ordinal;
      }
    }
  }

  /** False only if the layer lacks the term. */
  boolean mayHave(int id) {
    return id > base || (filter[filterWord(id)] & (1L << id)) != 0;
  }

  /** Turns part of a column of ordinals into ids. */
  void translate(int @Nullable [] column, int from, int to) {
    if (column != null && base != 0) {
      for (int i = from; i < to; i++) {
        column[i] = ids[column[i]];
      }
    }
  }

  private static void resolve(Numbering below, Layer layer, int done, int[] ids) {
    Slice term = new Slice();
    Slice scratch = new Slice();
    for (int ordinal = done + 1; ordinal <= layer.termCount(); ordinal++) {
      layer.read(ordinal, term);
      int id = below.find(term.array(), term.offset(), term.length(), scratch);
      ids[ordinal] = id == 0 ? Math.addExact(below.idCount(), ordinal) : id;
    }
  }

  private void index(int termCount) {
    for (; base != 0 && linked < termCount; linked++) {
      int id = ids[linked + 1];
      if (id <= base) {
        int bucket = firstBucket(id);
        while (shared[bucket] != 0) {
          bucket = (bucket + 1) & (shared.length - 1);
        }
        shared[bucket] = linked + 1;
        filter[filterWord(id)] |= 1L << id;
      }
    }
  }

  private int filterWord(int id) {
    return (id / Long.SIZE) & (filter.length - 1);
  }

  private int firstBucket(int id) {
    return (int) ((id * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE) & (shared.length - 1);
  }
}
