package dev.hindsight.functions;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Scalar}s of one dictionary's sorted ids, for all runs that read it. A text's follows
 * from the range that its id lies in. Any other is kept once some run has parsed it, and so is the
 * {@linkplain Word#signature signature} of a string that was searched. Threads share it with no
 * lock, since they would all write the same, and what is lost is parsed again.
 */
public final class TermValues {
  /** Terms whose values are kept. Any others are parsed again in each run. */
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

  /**
   * From the first string on: the signature of a text, or a scalar inverted. 0 is an empty place.
   */
  private final long[] @Nullable [] pages;

  /** The test is asked for each further piece of memory, in bytes. */
  public TermValues(Terms terms, LongPredicate mayGrow) {
    this.mayGrow = mayGrow;
    count = terms.sortedIds();
    firstValue = firstOf(terms, TermKind.TYPED, count + 1);
    firstTagged = firstOf(terms, TermKind.LANGUAGE, firstValue);
    firstString = firstOf(terms, TermKind.STRING, firstTagged);
    firstIri = firstOf(terms, TermKind.IRI, firstString);
    int wanted = Math.ceilDiv(count + 1 - firstString, PAGE_IDS);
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
      return ~get(id);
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

  /**
   * Writes the scalars of the first so many ids, which mostly lie side by side. It says if any is
   * {@link #UNREAD}.
   */
  boolean known(int[] ids, int size, long[] into) {
    boolean lacksSome = false;
    for (int at = 0; at < size; ) {
      int page = (ids[at] - firstString) >>> PAGE_BITS;
      int first = firstString + (page << PAGE_BITS);
      long[] words = first >= firstValue && page < pages.length ? pages[page] : null;
      into[at] = known(ids[at]);
      lacksSome |= into[at++] == UNREAD;
      for (; words != null && at < size && (ids[at] - first) >>> PAGE_BITS == 0; at++) {
        into[at] = ~(long) LONGS.getOpaque(words, ids[at] - first);
        lacksSome |= into[at] == UNREAD;
      }
    }
    return lacksSome;
  }

  /** Whether an id's scalar is kept once it has been learned. It makes room if it may. */
  boolean keeps(int id) {
    return id >= firstValue && id <= count && hasPage(id);
  }

  /** The scalar of a term that had to be read. */
  long learn(int id, Slice term) {
    long scalar = Scalar.of(term);
    if (id >= firstValue && id <= count) {
      put(id, ~scalar);
    }
    return scalar;
  }

  /** The signature of a string, or 0 if it is not known. */
  long signature(int id) {
    return id >= firstString && id < firstValue ? get(id) : 0;
  }

  void learnSignature(int id, Slice text) {
    if (id >= firstString && id < firstValue && get(id) == 0 && hasPage(id)) {
      put(id, Word.signature(text.array(), text.textOffset(), text.end()));
    }
  }

  private long get(int id) {
    int page = (id - firstString) >>> PAGE_BITS;
    long[] words = page < pages.length ? pages[page] : null;
    return words == null ? 0 : (long) LONGS.getOpaque(words, (id - firstString) & (PAGE_IDS - 1));
  }

  private void put(int id, long word) {
    if (hasPage(id)) {
      LONGS.setOpaque(
          requireNonNull(pages[(id - firstString) >>> PAGE_BITS]),
          (id - firstString) & (PAGE_IDS - 1),
          word);
    }
  }

  /** It makes the page if it may. */
  private boolean hasPage(int id) {
    int page = (id - firstString) >>> PAGE_BITS;
    if (page < pages.length && pages[page] == null && mayGrow.test(PAGE_BYTES)) {
      pages[page] = new long[PAGE_IDS];
    }
    return page < pages.length && pages[page] != null;
  }
}
