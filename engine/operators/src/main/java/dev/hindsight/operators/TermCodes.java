package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * For one dictionary's sorted ids, their {@linkplain Series codes} and hashes, and the id of each
 * code. With them a term is sent, received or tested against a filter without its text being read.
 * Each is noted when a run has first needed it, and only terms of the dictionary ever are.
 *
 * <p>Threads read and write the pages with no lock, since they would all write the same, and what
 * is lost is worked out again.
 */
final class TermCodes {
  static final TermCodes NONE = new TermCodes(0, _ -> false);
  static final int MOST_SERIES = 1 << 20;

  /** Series have room for so many terms in all, and this many for each of the dictionary's. */
  private static final int FREE_PLACES = 1 << 18;

  private static final int PLACES_PER_TERM = 4;
  private static final int PAGE_BITS = 8;
  private static final int PAGE_IDS = 1 << PAGE_BITS;
  private static final int ARRAY_BYTES = 16;
  private static final int SERIES_BYTES = 128;
  private static final int[] NO_IDS = {};

  /** Among the {@link #ids} of a series, a member that the dictionary is known to lack. */
  static final int LACKING = -1;

  /** The ids are by the members' numbers, with 0 for one that has not been noted. */
  private record Known(int index, int hash, byte[] first, int[] ids) {}

  private final int count;
  private final LongPredicate mayGrow;
  private final int[] @Nullable [] codes;

  /** Half of each hash lies in one int and half in the next, so that neither can be torn. */
  private final int[] @Nullable [] hashes;

  /** An open hash table, at most half full. Each request asks it for most of its keys. */
  private volatile @Nullable Known[] byFirst = new Known[16];

  private volatile @Nullable Known[] byIndex = new Known[16];
  private volatile int seriesCount;
  private volatile long places;

  /** The test is asked for each further piece of memory, in bytes. */
  TermCodes(int sortedIds, LongPredicate mayGrow) {
    this.mayGrow = mayGrow;
    int pages = (sortedIds >>> PAGE_BITS) + 1;
    count = sortedIds > 0 && mayGrow.test(2L * Long.BYTES * pages) ? sortedIds : 0;
    codes = new int[count == 0 ? 0 : pages][];
    hashes = new int[codes.length][];
  }

  /** The code of any id, or 0 if none has been noted. */
  int code(int id) {
    int[] page = id >>> PAGE_BITS < codes.length ? codes[id >>> PAGE_BITS] : null;
    return page == null ? 0 : page[id & (PAGE_IDS - 1)];
  }

  /** The ids of the series with a first term, as far as they are known. It may be empty. */
  int[] ids(Slice first) {
    Known series = seriesCount == 0 ? null : find(first);
    return series == null ? NO_IDS : series.ids;
  }

  private @Nullable Known find(Slice first) {
    int hash = (int) first.hash();
    @Nullable Known[] table = byFirst;
    for (int at = hash; ; at++) {
      Known series = table[at & (table.length - 1)];
      if (series == null
          || (series.hash == hash
              && Arrays.equals(
                  series.first,
                  0,
                  series.first.length,
                  first.array(),
                  first.offset(),
                  first.end()))) {
        return series;
      }
    }
  }

  private static void place(Known series, @Nullable Known[] table) {
    int at = series.hash;
    while (table[at & (table.length - 1)] != null) {
      at++;
    }
    table[at & (table.length - 1)] = series;
  }

  /** The first term of a series, or null if this thread has yet to see it. */
  byte @Nullable [] first(int index) {
    @Nullable Known[] all = byIndex;
    Known series = index < all.length ? all[index] : null;
    return series == null ? null : series.first;
  }

  /** Notes the term of any id, and gives its code, or 0 if it is not kept. */
  int note(int id, Slice term) {
    int digits = Series.digits(term.array(), term.offset(), term.length());
    int[] page = digits == 0 ? null : pageOf(codes, id, PAGE_IDS);
    if (page == null) {
      return 0;
    }
    byte[] first = Arrays.copyOfRange(term.array(), term.offset(), term.end());
    Series.spell(first, first.length, digits, 0);
    Slice name = new Slice().set(first, 0, first.length);
    Known series = find(name);
    series = series != null || isFull() ? series : add(name, digits);
    if (series == null) {
      return 0;
    }
    int number = Series.number(term.array(), term.end(), digits);
    int code = series.index << Series.NUMBER_BITS | number;
    series.ids[number] = id;
    page[id & (PAGE_IDS - 1)] = code;
    return code;
  }

  private boolean isFull() {
    return places > FREE_PLACES + (long) PLACES_PER_TERM * count || seriesCount == MOST_SERIES - 1;
  }

  private synchronized @Nullable Known add(Slice first, int digits) {
    Known series = find(first);
    int size = Series.size(digits);
    if (series != null
        || isFull()
        || !mayGrow.test(SERIES_BYTES + first.length() + (long) Integer.BYTES * size)) {
      return series;
    }
    series = new Known(seriesCount + 1, (int) first.hash(), first.array(), new int[size]);
    @Nullable Known[] all = byIndex;
    all = series.index < all.length ? all : Arrays.copyOf(all, 2 * all.length);
    all[series.index] = series;
    byIndex = all;
    places = places + size + SERIES_BYTES / Integer.BYTES;
    seriesCount = series.index;
    if (2 * series.index <= byFirst.length) {
      place(series, byFirst);
    } else {
      @Nullable Known[] larger = new Known[2 * byFirst.length];
      for (int index = 1; index <= series.index; index++) {
        place(requireNonNull(all[index]), larger);
      }
      byFirst = larger;
    }
    return series;
  }

  /** The {@link Term#hash} of any id, or 0 if none has been noted. */
  long hash(int id) {
    int[] page = id >>> PAGE_BITS < hashes.length ? hashes[id >>> PAGE_BITS] : null;
    int at = 2 * (id & (PAGE_IDS - 1));
    int high = page == null ? 0 : page[at];
    int low = page == null ? 0 : page[at + 1];
    return high == 0 || low == 0 ? 0 : (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  void noteHash(int id, long hash) {
    int[] page = pageOf(hashes, id, 2 * PAGE_IDS);
    if (page != null) {
      int at = 2 * (id & (PAGE_IDS - 1));
      page[at] = (int) (hash >>> Integer.SIZE);
      page[at + 1] = (int) hash;
    }
  }

  /** Null if the id is not a sorted one, or there is no room. */
  private int @Nullable [] pageOf(int[] @Nullable [] pages, int id, int length) {
    if (id <= 0 || id > count) {
      return null;
    }
    int[] page = pages[id >>> PAGE_BITS];
    if (page == null && mayGrow.test(ARRAY_BYTES + (long) Integer.BYTES * length)) {
      page = new int[length];
      pages[id >>> PAGE_BITS] = page;
    }
    return page;
  }
}
