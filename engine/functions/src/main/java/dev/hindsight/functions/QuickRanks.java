package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The order of {@link TermOrder} for the usual columns, which hold one kind of term. Texts are
 * ranked by their ids, unread. Plain dates and short numbers are read, but become no objects.
 */
final class QuickRanks {
  private static final long NO_KEY = Long.MAX_VALUE;
  private static final int BETWEEN_CHECKS = 4096;

  /** Placing a text whose id is not in order takes about so many reads. */
  private static final int READS_TO_PLACE = 16;

  /** Numbers of so few digits differ as doubles too. */
  private static final int EXACT_DIGITS = 15;

  private final Terms terms;
  private final int[] ids;
  private final Runnable check;
  private final Slice slice = new Slice();

  // The range of the ids that are in order, and how many rows have others.
  private int least = Integer.MAX_VALUE;
  private int most;
  private int unsorted;

  /** One of those others. */
  private int some = Terms.UNBOUND;

  QuickRanks(Terms terms, int[] ids, Runnable check) {
    this.terms = terms;
    this.ids = ids;
    this.check = check;
    int sorted = terms.sortedIds();

    for (int id : ids) {
      if (id > 0 && id <= sorted) {
        least = Math.min(least, id);
        most = Math.max(most, id);
      } else if (id != Terms.UNBOUND) {
        some = id;
        unsorted++;
      }
    }
  }

  /**
   * Ranks in the order of the terms' bytes, of whatever kinds. Null if many would have to be read.
   */
  int @Nullable [] byBytes() {
    if (unsorted == 0) {
      return ids;
    }
    return isMostlySorted() ? withUnsorted(_ -> true) : null;
  }

  private boolean isMostlySorted() {
    return most > 0 && unsorted <= ids.length / READS_TO_PLACE;
  }

  /** Null if the column is not of such a kind. It may be the array of ids itself. */
  int @Nullable [] ranks() {
    if (most == 0 && unsorted == 0) {
      return ids;
    }
    terms.willRead(new int[][] {{least, most}}, 0, most == 0 ? 0 : 2);
    return switch (read(most == 0 ? some : least).kind()) {
      case BLANK, IRI, STRING, LANGUAGE ->
          ofTexts(Arrays.copyOfRange(slice.array(), slice.offset(), slice.textOffset()));
      case DATE -> ofValues(QuickRanks::dateKey);
      case INTEGER, DECIMAL -> ofValues(QuickRanks::numberKey);
      default -> null;
    };
  }

  private Slice read(int id) {
    terms.read(id, slice);
    return slice;
  }

  /** Terms with one head, that is, one kind and language, sort as their bytes do. */
  private int @Nullable [] ofTexts(byte[] head) {
    if (!isMostlySorted() || !has(most, head)) {
      return null;
    }
    return unsorted == 0 ? ids : withUnsorted(id -> has(id, head));
  }

  private boolean has(int id, byte[] head) {
    read(id);
    return Arrays.equals(head, 0, head.length, slice.array(), slice.offset(), slice.textOffset());
  }

  /** Each of the few other terms goes just below the first sorted id that is above it. */
  private int @Nullable [] withUnsorted(IntPredicate sortsByBytes) {
    TreeMap<Term, Integer> others = new TreeMap<>();
    for (int id : ids) {
      if (id != Terms.UNBOUND && (id < least || id > most)) {
        if (others.size() == BETWEEN_CHECKS
            || !sortsByBytes.test(id)
            || read(id).length() > BETWEEN_CHECKS) {
          return null;
        }
        others.put(slice.toTerm(), id);
      }
    }
    Map<Integer, Long> places = new HashMap<>();
    others.forEach(
        (term, id) ->
            places.put(
                id,
                ((long) firstAbove(term, least, most + 1) << Integer.SIZE)
                    - others.size()
                    + places.size()));
    long[] keys = new long[ids.length];
    Arrays.setAll(
        keys,
        row ->
            ids[row] >= least && ids[row] <= most
                ? (long) ids[row] << Integer.SIZE
                : places.getOrDefault(ids[row], 0L));
    return ranksOf(keys);
  }

  private int firstAbove(Term term, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (read(middle).toTerm().compareTo(term) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int @Nullable [] ofValues(ToLongFunction<Slice> keyOf) {
    int[][] alone = {ids};
    long[] keys = new long[ids.length];
    for (int row = 0; row < keys.length; row++) {
      terms.readAhead(alone, row, keys.length);
      if (row % BETWEEN_CHECKS == BETWEEN_CHECKS - 1) {
        check.run();
      }
      if (ids[row] == Terms.UNBOUND) {
        keys[row] = Long.MIN_VALUE;
      } else {
        keys[row] =
            row > 0 && ids[row] == ids[row - 1] ? keys[row - 1] : keyOf.applyAsLong(read(ids[row]));
      }
      if (keys[row] == NO_KEY) {
        return null;
      }
    }
    return ranksOf(keys);
  }

  /** Keys that lie close together need no sort. */
  private static int[] ranksOf(long[] keys) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (long key : keys) {
      least = Math.min(least, key);
      most = Math.max(most, key);
    }
    int[] ranks = new int[keys.length];
    if (Long.compareUnsigned(most - least, Integer.MAX_VALUE) <= 0) {
      for (int row = 0; row < keys.length; row++) {
        ranks[row] = (int) (keys[row] - least);
      }
    } else {
      long[] sorted = keys.clone();
      Arrays.sort(sorted);
      Arrays.setAll(ranks, row -> Arrays.binarySearch(sorted, keys[row]));
    }
    return ranks;
  }

  private static long dateKey(Slice term) {
    int date = Moment.plainDate(term.array(), term.offset(), term.length());
    return date < 0 ? NO_KEY : date;
  }

  /** The bits of the number as a double, turned so that they sort as it does. */
  private static long numberKey(Slice term) {
    boolean decimal = term.kind() == TermKind.DECIMAL;
    if (!decimal && term.kind() != TermKind.INTEGER) {
      return NO_KEY;
    }
    byte[] text = term.array();
    boolean negative = term.length() > 1 && text[term.offset() + 1] == '-';
    long unscaled = 0;
    long unit = 0;
    int digits = 0;
    for (int at = term.offset() + (negative ? 2 : 1); at < term.end(); at++) {
      if (text[at] >= '0' && text[at] <= '9' && digits++ < EXACT_DIGITS) {
        unscaled = 10 * unscaled + (text[at] - '0');
        unit *= 10;
      } else if (text[at] == '.' && decimal && unit == 0) {
        unit = 1;
      } else {
        return NO_KEY;
      }
    }
    long bits = Double.doubleToRawLongBits((double) unscaled / Math.max(1, unit));
    return digits == 0 ? NO_KEY : negative ? -bits : bits;
  }
}
