package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.storage.Tables.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Translates between a layer's ordinals and the ids of a {@link TermNumbering}. The link of a
 * growing delta is extended by one thread; readers may see some of the newer terms, which none of
 * their rows use. Whoever makes a link is its one holder, and its tables last until the last lets
 * go.
 */
final class LayerLink {
  private static final int SLOTS_PER_FILTER_WORD = 4;

  /** Past this, galloping to each term reads more than a look-up's cache misses cost. */
  private static final int FOLLOWED_PER_LOOK_UP = 16;

  /** The same where a look-up mostly misses the cache of pages too, twice. */
  private static final int FOLLOWED_PER_PAGED_LOOK_UP = 512;

  /** The number of terms in all earlier layers. */
  final int base;

  private final int capacity;
  private final Tables tables = new Tables();
  private final AtomicInteger holders = new AtomicInteger(1);

  /** By ordinal. Empty when the base is 0, because ids are then ordinals. */
  private final Ints ids;

  /** The ordinals of terms that earlier layers have too, hashed by id. */
  private Ints shared;

  /** A bit for each such id, modulo the length. It is small enough to stay in the cache. */
  private Ints filter;

  private @Nullable KeyMarks marks;
  private int marked;

  private int linked;

  private LayerLink(int base, int capacity) {
    this.base = base;
    this.capacity = capacity;
    ids = tables.ints(base == 0 ? 0 : capacity + 1);
    shared = tables.ints(1);
    filter = shared;
  }

  /**
   * @param capacity the most terms that the layer will ever have
   */
  static LayerLink of(TermNumbering below, Layer layer, int capacity) {
    LayerLink link = new LayerLink(below.idCount(), capacity);
    try {
      if (link.base != 0) {
        link.resolve(below, layer);
        link.beginIndex(layer);
      }
      return link;
    } catch (RuntimeException | Error failure) {
      link.release();
      throw failure;
    }
  }

  /** Gives the id that each term of a new segment has in some numbering of its sources. */
  interface Sources {
    void forEachTerm(Heir heir);
  }

  /** Hears of a term at least once. */
  interface Heir {
    void inherit(int ordinal, int formerId);
  }

  /**
   * Links a segment that was written from other layers, without reading a term.
   *
   * @param below the layers below it, whose ids are the first of the sources' numbering
   */
  static LayerLink inherited(TermNumbering below, Segment segment, Sources sources) {
    int base = below.idCount();
    LayerLink link = new LayerLink(base, segment.termCount());
    try {
      if (base != 0) {
        sources.forEachTerm(
            (ordinal, id) -> link.ids.set(ordinal, id <= base ? id : Math.addExact(base, ordinal)));
        link.beginIndex(segment);
      }
      return link;
    } catch (RuntimeException | Error failure) {
      link.release();
      throw failure;
    }
  }

  /**
   * Links segments that follow some layer, by merging dictionaries. One by one, each term would be
   * looked up in all earlier ones.
   */
  static List<LayerLink> ofRun(TermNumbering below, List<Segment> segments) {
    List<LayerLink> links = new ArrayList<>();
    try {
      int base = below.idCount();
      for (Segment segment : segments) {
        links.add(new LayerLink(base, segment.termCount()));
        base = Math.addExact(base, segment.termCount());
      }
      resolve(below, segments, links);
      for (int i = 0; i < links.size(); i++) {
        links.get(i).beginIndex(segments.get(i));
      }
      return links;
    } catch (RuntimeException | Error failure) {
      links.forEach(LayerLink::release);
      throw failure;
    }
  }

  private static void resolve(TermNumbering below, List<Segment> segments, List<LayerLink> links) {
    long terms = segments.stream().mapToLong(Segment::termCount).sum();
    List<ToIntFunction<Slice>> finders =
        below.list().stream().map(layer -> finder(layer, terms)).toList();
    LayerLink[] earlier = below.list().stream().map(below::linkOf).toArray(LayerLink[]::new);
    int id = 0;
    for (TermUnion union = new TermUnion(segments); union.advance(); ) {
      LayerLink link = links.get(union.segment);
      if (union.isNew) {
        id = link.base + union.ordinal;
        for (int i = 0; i < earlier.length && id > link.base; i++) {
          int ordinal = finders.get(i).applyAsInt(union.term);
          id = ordinal == 0 ? id : earlier[i].id(ordinal);
        }
      }
      link.ids.set(union.ordinal, id);
    }
  }

  /** Gives a layer's ordinals, or 0, for so many terms that come in order. */
  private static ToIntFunction<Slice> finder(Layer layer, long terms) {
    if (layer instanceof Segment segment
        && segment.termCount()
            <= terms * (segment.isPaged() ? FOLLOWED_PER_PAGED_LOOK_UP : FOLLOWED_PER_LOOK_UP)) {
      return segment.dictionary.follower()::find;
    }
    Slice scratch = new Slice();
    return term -> layer.find(term.hash(), term.array(), term.offset(), term.length(), scratch);
  }

  void retain() {
    holders.incrementAndGet();
  }

  void release() {
    if (holders.decrementAndGet() == 0) {
      tables.close();
    }
  }

  /** Takes in the terms that a delta has gained. */
  void extend(TermNumbering below, Layer layer) {
    if (base != 0) {
      resolve(below, layer);
      index(layer);
    }
  }

  int id(int ordinal) {
    return base == 0 ? ordinal : ids.get(ordinal);
  }

  /** The ordinal of a term. If the layer lacks it, 0, or for a delta one that no row uses. */
  int ordinal(int id) {
    if (id > base) {
      return id - base <= capacity ? id - base : 0;
    }
    if (!mayHave(id)) {
      return 0;
    }
    for (int bucket = firstBucket(id); ; bucket = nextBucket(bucket)) {
      int ordinal = shared.get(bucket);
      if (ordinal == 0 || ids.get(ordinal) == id) {
        return ordinal;
      }
    }
  }

  /** False only if the layer lacks the term. */
  boolean mayHave(int id) {
    return id > base || (filter.get(filterWord(id)) & (1 << id)) != 0;
  }

  /**
   * Sets a bit in the mask of each key, unless the layer has no row in its list.
   *
   * @param hashes those of the lists, by {@link KeyMarks#hash}
   */
  void markLists(int[] keys, long[] hashes, int count, int[] masks, int bit) {
    if (marks != null) {
      marks.mark(hashes, count, masks, bit);
      return;
    }
    for (int i = 0; i < count; i++) {
      masks[i] |= mayHave(keys[i]) ? 1 << bit : 0;
    }
  }

  /** False only if the layer has no row in a list. */
  boolean mayHaveList(int key, long hash) {
    return marks != null ? marks.test(hash) != 0 : mayHave(key);
  }

  /** Turns part of a column of ordinals into ids. */
  void translate(int @Nullable [] column, int from, int to) {
    if (column != null && base != 0) {
      for (int i = from; i < to; i++) {
        column[i] = ids.get(column[i]);
      }
    }
  }

  private void resolve(TermNumbering below, Layer layer) {
    Slice term = new Slice();
    Slice scratch = new Slice();
    for (int ordinal = linked + 1; ordinal <= layer.termCount(); ordinal++) {
      layer.read(ordinal, term);
      int id = below.find(term.array(), term.offset(), term.length(), scratch);
      ids.set(ordinal, id == 0 ? Math.addExact(base, ordinal) : id);
    }
  }

  private void beginIndex(Layer layer) {
    int termCount = layer.termCount();
    int most = capacity - termCount;
    for (int ordinal = 1; ordinal <= termCount; ordinal++) {
      most += ids.get(ordinal) <= base ? 1 : 0;
    }
    shared = tables.ints(Math.addExact(most, most / 2 + 1));
    filter = tables.ints(2 * Integer.highestOneBit(1 + shared.length / SLOTS_PER_FILTER_WORD));
    marks = layer.listsToMark() == 0 ? null : new KeyMarks(layer.listsToMark());

    index(layer);
  }

  private void index(Layer layer) {
    KeyMarks own = marks;
    if (own != null) {
      marked =
          layer.nameLists(
              marked,
              (predicate, backward, key) ->
                  own.add(KeyMarks.hash(id(predicate), backward, id(key))));
    }
    for (; linked < layer.termCount(); linked++) {
      int id = ids.get(linked + 1);
      if (id <= base) {
        int bucket = firstBucket(id);
        while (shared.get(bucket) != 0) {
          bucket = nextBucket(bucket);
        }
        shared.set(bucket, linked + 1);
        filter.set(filterWord(id), filter.get(filterWord(id)) | 1 << id);
      }
    }
  }

  private int filterWord(int id) {
    return (id / Integer.SIZE) & (filter.length - 1);
  }

  private int firstBucket(int id) {
    return (int)
        ((((id * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE) * shared.length) >>> Integer.SIZE);
  }

  private int nextBucket(int bucket) {
    return bucket + 1 == shared.length ? 0 : bucket + 1;
  }
}
