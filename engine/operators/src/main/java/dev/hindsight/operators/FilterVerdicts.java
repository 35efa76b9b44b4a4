package dev.hindsight.operators;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link KeyFilter} says of a dictionary's sorted ids, at two bits an id. A filter that
 * comes with many requests then tests an id in the processor's cache, and needs no hash.
 *
 * <p>Threads read and write the pages with no lock. An id's bits are only ever unset or right, and
 * what is lost is worked out again.
 */
final class FilterVerdicts {
  static final int UNKNOWN = 0;
  static final int OUTSIDE = 1;
  static final int INSIDE = OUTSIDE << 1;

  private static final int PAGE_BITS = 12;
  private static final int PAGE_BYTES = (1 << PAGE_BITS) / 4;

  /** The verdicts of the latest few filters on one dictionary. For any thread. */
  static final class Recent {
    private static final int MOST = 4;

    private final int sortedIds;
    private final LongPredicate mayGrow;
    private final @Nullable FilterVerdicts[] kept = new FilterVerdicts[MOST];
    private int next;

    /** The test is asked for each further piece of memory, in bytes. */
    Recent(int sortedIds, LongPredicate mayGrow) {
      this.sortedIds = sortedIds;
      this.mayGrow = mayGrow;
    }

    /** The verdicts of the filter with these bytes. They keep nothing if there is no room. */
    synchronized FilterVerdicts of(byte[] form) {
      for (FilterVerdicts verdicts : kept) {
        if (verdicts != null && Arrays.equals(verdicts.form, form)) {
          return verdicts;
        }
      }
      FilterVerdicts old = kept[next];
      long bytes = 2L * form.length + sortedIds / 3;
      long booked = old == null ? 0 : old.booked;
      if (bytes > booked && !mayGrow.test(bytes - booked)) {
        return unkept(form);
      }
      FilterVerdicts fresh = new FilterVerdicts(form, sortedIds, Math.max(bytes, booked));
      kept[next] = fresh;
      next = (next + 1) % MOST;
      return fresh;
    }
  }

  final KeyFilter filter;
  private final byte[] form;
  private final int sortedIds;
  private final long booked;
  private final byte[] @Nullable [] pages;

  private FilterVerdicts(byte[] form, int sortedIds, long booked) {
    this.form = form;
    this.sortedIds = sortedIds;
    this.booked = booked;
    filter = KeyFilter.fromBytes(form);
    pages = new byte[sortedIds == 0 ? 0 : (sortedIds >>> PAGE_BITS) + 1][];
  }

  /** Ones that note nothing. */
  static FilterVerdicts unkept(byte[] form) {
    return new FilterVerdicts(form, 0, 0);
  }

  /** Writes the verdicts on so many ids from one on, and says whether all are known. */
  boolean read(int[] ids, int from, int count, byte[] into) {
    byte[] @Nullable [] all = pages;
    int unknown = 0;
    for (int at = 0; at < count; at++) {
      int id = ids[from + at];
      byte[] page = id >>> PAGE_BITS < all.length ? all[id >>> PAGE_BITS] : null;
      int verdict = page == null ? UNKNOWN : (page[(id >>> 2) % PAGE_BYTES] >>> shift(id)) & 3;
      into[at] = (byte) verdict;
      unknown |= verdict - 1;
    }
    return unknown >= 0;
  }

  /** Notes the verdict on any id, if it is a sorted one. */
  void note(int id, int verdict) {
    if (id > 0 && id <= sortedIds) {
      byte[] page = pages[id >>> PAGE_BITS];
      if (page == null) {
        page = new byte[PAGE_BYTES];
        pages[id >>> PAGE_BITS] = page;
      }
      int at = (id >>> 2) % PAGE_BYTES;
      page[at] = (byte) (page[at] | (verdict << shift(id)));
    }
  }

  private static int shift(int id) {
    return 2 * (id & 3);
  }
}
