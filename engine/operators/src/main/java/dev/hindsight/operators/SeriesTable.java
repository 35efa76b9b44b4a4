package dev.hindsight.operators;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Gives ids to a run's terms that are in a {@link Series}. It holds only each series' first term,
 * and an id is computed from a code. Once it is full it takes no further series, so a term never
 * has an id both here and in another table.
 */
final class SeriesTable {
  static final int MOST_SERIES = 1 << 15;

  /** The id of code 0. No {@link TermTable} has so many terms that their negated ids reach it. */
  private static final int BASE_ID = -(3 << 29);

  private static final int PAST_LAST_ID = BASE_ID + ((MOST_SERIES + 1) << Series.NUMBER_BITS);

  private final TermTable firsts = TermTable.SPARES.borrow();
  private final byte[] first = new byte[Series.MOST_BYTES];
  private final Slice stored = new Slice();

  /** By index, the series that have been sought in the run's view, and those that it lacks. */
  private final BitSet checked = new BitSet();

  private final BitSet lacking = new BitSet();

  /** By index, or 0 if it has not been asked for. */
  private int[] namespaces = {};

  static boolean owns(int id) {
    return id < PAST_LAST_ID;
  }

  static int codeOf(int id) {
    return id - BASE_ID;
  }

  /** A term's id, or {@link Terms#UNBOUND} if it gets none here. */
  int intern(byte[] array, int offset, int length) {
    int digits = Series.digits(array, offset, length);
    if (digits == 0) {
      return Terms.UNBOUND;
    }
    System.arraycopy(array, offset, first, 0, length);
    Series.spell(first, length, digits, 0);
    int index =
        firsts.size() < MOST_SERIES
            ? firsts.intern(first, 0, length)
            : firsts.find(first, 0, length);
    return index == Terms.UNBOUND
        ? Terms.UNBOUND
        : BASE_ID + (index << Series.NUMBER_BITS) + Series.number(array, offset + length, digits);
  }

  /** The id of a series' first term, if a view lacks all of its members. Otherwise unbound. */
  int internAll(Slice term, ShardView view) {
    int id = intern(term.array(), term.offset(), term.length());
    int index = codeOf(id) >>> Series.NUMBER_BITS;
    if (id != Terms.UNBOUND && !checked.get(index)) {
      checked.set(index);
      int digits = Series.digits(term.array(), term.offset(), term.length());
      lacking.set(
          index,
          view.lacksNumbered(stored.set(term.array(), term.offset(), term.length() - digits)));
    }
    return id != Terms.UNBOUND && lacking.get(index) ? id : Terms.UNBOUND;
  }

  void read(int id, Slice into) {
    int code = codeOf(id);
    firsts.read(code >>> Series.NUMBER_BITS, stored);
    int length = stored.length();
    byte[] term = into.reserve(length);
    System.arraycopy(stored.array(), stored.offset(), term, 0, length);
    Series.spell(term, length, Series.digits(term, 0, length), code & Series.NUMBER_MASK);
  }

  /** All members of a series are in one namespace. */
  int namespace(int id) {
    int index = codeOf(id) >>> Series.NUMBER_BITS;
    if (index >= namespaces.length) {
      namespaces = Arrays.copyOf(namespaces, 2 * index);
    }
    if (namespaces[index] == 0) {
      firsts.read(index, stored);
      namespaces[index] = stored.namespace();
    }
    return namespaces[index];
  }

  long bytesUsed() {
    return firsts.bytesUsed() + (long) Integer.BYTES * namespaces.length;
  }

  /** Forgets all series. Their ids will be given out again. */
  void clear() {
    firsts.truncate(0);
    checked.clear();
    namespaces = new int[0];
  }

  void release() {
    TermTable.SPARES.giveBack(firsts);
  }
}
