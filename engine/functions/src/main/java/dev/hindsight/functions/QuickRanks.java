package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The order of {@link TermOrder} for the usual columns, which hold one kind of term. Texts are
 * ranked by their ids, unread. Others are ranked by their {@link Scalar}s.
 */
final class QuickRanks {

  private static final int BETWEEN_CHECKS = 4096;

  /** Placing a text whose id is not in order takes about so many reads. */
  private static final int READS_TO_PLACE = 16;

  private final Terms terms;
  private final int[] ids;
  private final @Nullable TermValues values;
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
    values = terms instanceof TermValues.Source source ? source.values() : null;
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
    long lowest = most == 0 ? TermValues.UNREAD : known(least);
    int type = Scalar.type(lowest);
    if (unsorted == 0
        && (type == Scalar.IRI || type == Scalar.STRING)
        && type == Scalar.type(known(most))) {
      return ids;
    }
    if (lowest != TermValues.UNREAD && lowest != Scalar.NONE && type < Scalar.STRING) {
      return ofValues();
    }
    terms.willRead(new int[][] {{least, most}}, 0, most == 0 ? 0 : 2);
    return switch (read(most == 0 ? some : least).kind()) {
      case BLANK, IRI, STRING, LANGUAGE ->
          ofTexts(Arrays.copyOfRange(slice.array(), slice.offset(), slice.textOffset()));
      default -> ofValues();
    };
  }

  private long known(int id) {
    return values == null ? TermValues.UNREAD : values.known(id);
  }

  private long learn(int id) {
    return values == null ? Scalar.of(read(id)) : values.learn(id, read(id));
  }

  /** See {@link TermOrder#compareAlike}. */
  boolean compareAlike() {
    int types = 0;
    for (int id : ids) {
      long known = known(id);
      long scalar = known == TermValues.UNREAD ? learn(id) : known;
      if (scalar == Scalar.NONE || Scalar.type(scalar) >= Scalar.STRING) {
        return false;
      }
      types |= 1 << (Scalar.isExact(scalar) ? Scalar.INTEGER : Scalar.type(scalar));
    }
    return Integer.bitCount(types) == 1;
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

  private int @Nullable [] ofValues() {
    long[] keys = new long[ids.length];
    int family = 0;
    int scale = 0;
    for (int row = 0, announced = 0; row < keys.length; row++) {
      if (row % BETWEEN_CHECKS == BETWEEN_CHECKS - 1) {
        check.run();
      }
      if (ids[row] == Terms.UNBOUND) {
        continue;
      }
      long scalar = row > 0 && ids[row] == ids[row - 1] ? keys[row - 1] : known(ids[row]);
      if (scalar == TermValues.UNREAD) {
        if (row >= announced) {
          announced = Math.min(keys.length, row + Terms.READ_AHEAD);
          terms.willRead(new int[][] {ids}, row, announced);
        }
        scalar = learn(ids[row]);
      }
      if (scalar == Scalar.NONE || (family != 0 && family != Scalar.family(scalar))) {
        return null;
      }
      keys[row] = scalar;
      family = Scalar.family(scalar);
      scale = Math.max(scale, Scalar.scale(scalar));
    }
    return family >= Scalar.STRING ? null : ranksOf(toKeys(keys, scale));
  }

  /** Turns scalars into numbers that sort as they do: close together, if they fit one scale. */
  private static long[] toKeys(long[] scalars, int scale) {
    long least = Long.MAX_VALUE;
    boolean fit = true;
    for (long scalar : scalars) {
      long key = Scalar.shifted(Scalar.unscaled(scalar), scale - Scalar.scale(scalar));
      fit &= key != Long.MAX_VALUE;
      least = scalar == Scalar.NONE ? least : Math.min(least, key);
    }
    for (int row = 0; row < scalars.length; row++) {
      long scalar = scalars[row];
      if (scalar == Scalar.NONE) {
        scalars[row] = fit ? least - 1 : Long.MIN_VALUE;
      } else if (fit) {
        scalars[row] = Scalar.shifted(Scalar.unscaled(scalar), scale - Scalar.scale(scalar));
      } else {
        scalars[row] =
            Long.signum(Scalar.unscaled(scalar))
                * Double.doubleToRawLongBits(Math.abs(Scalar.real(scalar)));
      }
    }
    return scalars;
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
}
