package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Scalar}s of one dictionary's sorted ids, for all runs that read it. A text's follows
 * from the range that its id lies in. Any other is kept once some run has parsed it. Threads share
 * it with no lock, since they would all write the same, and what is lost is parsed again.
 */
public final class TermValues {
  /** Terms whose values are kept. Expressions on any others use the general functions alone. */
  public interface Source extends Terms {
    TermValues values();
  }

  /** From {@link #known}: the term must be read. */
  static final long UNREAD = -1;

  private static final int PAGE_BITS = 8;
  private static final int PAGE_IDS = 1 << PAGE_BITS;
  private static final int PAGE_BYTES = Long.BYTES * PAGE_IDS + 16;
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private final int count;
  private final int firstIri;
  private final int firstString;
  private final int firstTagged;
  private final int firstValue;
  private final LongPredicate mayGrow;

  /** Each scalar is kept inverted, so that an empty place reads as {@link #UNREAD}. */
  private final long[] @Nullable [] pages;

  /** The test is asked for each further piece of memory, in bytes. */
  public TermValues(Terms terms, LongPredicate mayGrow) {
    this.mayGrow = mayGrow;
    count = terms.sortedIds();
    firstValue = firstOf(terms, TermKind.TYPED, count + 1);
    firstTagged = firstOf(terms, TermKind.LANGUAGE, firstValue);
    firstString = firstOf(terms, TermKind.STRING, firstTagged);
    firstIri = firstOf(terms, TermKind.IRI, firstString);
    int wanted = Math.ceilDiv(count + 1 - firstValue, PAGE_IDS);
    pages = new long[mayGrow.test((long) Integer.BYTES * wanted) ? wanted : 0][];
  }

  private static int firstOf(Terms terms, TermKind kind, int end) {
    Slice term = new Slice();
    int low = 1;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      terms.read(middle, term);
      if (term.kind().tag() < kind.tag()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The scalar of any id, or {@link #UNREAD}. */
  long known(int id) {
    if (id >= firstValue && id <= count) {
      int page = (id - firstValue) >>> PAGE_BITS;
      long[] scalars = page < pages.length ? pages[page] : null;
      return scalars == null
          ? UNREAD
          : ~(long) LONGS.getOpaque(scalars, (id - firstValue) & PAGE_IDS - 1);
    }
    if (id < 0 || id > count) {
      return UNREAD;
    }
    return id < firstIri
        ? Scalar.NONE
        : Scalar.of(
            id < firstString ? Scalar.IRI : id < firstTagged ? Scalar.STRING : Scalar.TAGGED,
            id,
            0);
  }

  /** The scalar of a term that had to be read. */
  long learn(int id, Slice term) {
    long scalar = Scalar.of(term);
    int page = (id - firstValue) >>> PAGE_BITS;
    if (id >= firstValue && id <= count && page < pages.length) {
      long[] scalars = pages[page];
      if (scalars == null && mayGrow.test(PAGE_BYTES)) {
        scalars = new long[PAGE_IDS];
        pages[page] = scalars;
      }
      if (scalars != null) {
        LONGS.setOpaque(scalars, (id - firstValue) & PAGE_IDS - 1, ~scalar);
      }
    }
    return scalar;
  }
}
