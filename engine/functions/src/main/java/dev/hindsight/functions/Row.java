package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The solution being evaluated, with one run's scratch space. A run reuses it for every row. */
final class Row {
  private static final Object KEY = new Object();
  private static final int MAX_CACHED_REGEXES = 16;
  private static final int SHORT_TEXT_BYTES = 16 << 10;

  private static final int MAX_CACHED_SCALARS = 32;

  /** In all the caches of one run, however many expressions it has. */
  private static final int MOST_CACHED_PLACES = 1 << 16;

  private static final int[] NO_SLOTS = {};

  private final Slice slice = new Slice();
  private final ArrayList<Regex> regexes = new ArrayList<>();
  private final Scope scope;
  private int[][] columns = {};
  private int index;
  private long reads;
  private @Nullable WordSearch lastSearch;
  private @Nullable Word lastWord;

  /** Null if the run keeps no values. */
  private final @Nullable TermValues values;

  // The rows that will be evaluated in turn, whose terms are announced only once one is read.
  private int[] slots = NO_SLOTS;
  private int @Nullable [] selection;
  private int position;
  private int announced;
  private int end;
  private int[][] ahead = {};

  private Formula[] fixed = {};
  private long[] fixedScalars = {};
  private final long[][] operands = {{}, {}};
  private int[] picked = {};

  private final boolean caches;
  private int cachedPlaces;
  private @Nullable Memoized lastCall;
  private @Nullable ValueCache lastCache;

  /** The scalars of the terms that the dictionary keeps none for. */
  private @Nullable ValueCache unkept;

  private Row(Scope scope) {
    this.scope = scope;
    caches = scope.cachesValues();
    values = scope.terms() instanceof TermValues.Source source ? source.values() : null;
  }

  static Row of(Scope scope, int[][] columns, int index) {
    Row row = over(scope, columns, NO_SLOTS, null, 0);
    row.index = index;
    return row;
  }

  /**
   * For the first so many rows of a selection, or with null of the columns, of which some slots may
   * be read.
   */
  static Row over(Scope scope, int[][] columns, int[] slots, int @Nullable [] selection, int end) {
    Row row = scope.local(KEY, () -> new Row(scope));
    row.columns = columns;
    row.slots = slots;
    row.selection = selection;
    row.end = end;
    row.announced = 0;
    return row;
  }

  /** Starts again, on a selection that now has so many rows. */
  void rewind(int count) {
    end = count;
    announced = 0;
  }

  /** Goes on to a later place of the selection, which has this row. */
  void moveTo(int place, int row) {
    position = place;
    index = row;
  }

  long reads() {
    return reads;
  }

  Scope scope() {
    return scope;
  }

  int id(int slot) {
    return id(columns, slot, index);
  }

  static int id(int[][] columns, int slot, int index) {
    int[] column = column(columns, slot);
    return column == null ? Terms.UNBOUND : column[index];
  }

  int @Nullable [] column(int slot) {
    return column(columns, slot);
  }

  static int @Nullable [] column(int[][] columns, int slot) {
    return slot < columns.length ? columns[slot] : null;
  }

  static int[] gather(int[] column, int[] rows, int count) {
    int[] picked = new int[count];
    for (int at = 0; at < count; at++) {
      picked[at] = column[rows[at]];
    }
    return picked;
  }

  long scalar(int id) {
    long known = values == null ? TermValues.UNREAD : values.known(id);
    if (known != TermValues.UNREAD) {
      return known;
    }
    if (values != null && (!caches || values.keeps(id))) {
      return values.learn(id, read(id));
    }
    if (!caches || id == Terms.UNBOUND) {
      return Scalar.NONE;
    }
    unkept = unkept == null ? new ValueCache(this::mayCache) : unkept;
    int place = unkept.placeOf(id);
    known = unkept.scalar(place);
    return known != TermValues.UNREAD ? known : unkept.put(place, Scalar.of(read(id)));
  }

  /** See {@link Formula#scalars}. */
  void scalars(int[] column, int @Nullable [] rows, int from, int to, long[] into) {
    picked = picked.length < to - from ? new int[to - from] : picked;
    for (int at = from; at < to; at++) {
      picked[at - from] = column[rows == null ? at : rows[at]];
    }
    if (values == null || values.known(picked, to - from, into)) {
      for (int at = from; at < to; at++) {
        moveTo(at, rows == null ? at : rows[at]);
        into[at - from] = scalar(picked[at - from]);
      }
    }
  }

  /** Room for so many scalars of the left operand or the right, until it is next asked for. */
  long[] operand(boolean left, int count) {
    int side = left ? 0 : 1;
    operands[side] = operands[side].length < count ? new long[count] : operands[side];
    return operands[side];
  }

  /** Null if the run {@linkplain Scope#cachesValues caches} nothing. */
  @Nullable ValueCache cacheOf(Memoized call) {
    if (call != lastCall && caches) {
      lastCache = scope.local(call, () -> new ValueCache(this::mayCache));
      lastCall = call;
    }
    return lastCache;
  }

  private boolean mayCache(int places) {
    boolean fits = cachedPlaces + places <= MOST_CACHED_PLACES;
    cachedPlaces += fits ? places : 0;
    return fits;
  }

  /** See {@link TermValues#signature}. */
  long signature(int id) {
    return values == null ? 0 : values.signature(id);
  }

  void learnSignature(int id, Slice term) {
    if (values != null) {
      values.learnSignature(id, term);
    }
  }

  /** It is worked out once in a run. */
  @SuppressWarnings("ReferenceEquality") // Each occurrence has its own.
  long scalar(Formula.Fixed operand) {
    for (int at = 0; at < fixed.length; at++) {
      if (fixed[at] == operand) {
        return fixedScalars[at];
      }
    }
    if ((values == null && !caches) || fixed.length == MAX_CACHED_SCALARS) {
      return Scalar.NONE;
    }
    Term term = operand.term(this);
    long scalar =
        values != null && Scalar.isText(term)
            ? values.known(scope.terms().intern(term))
            : Scalar.of(new Slice().set(term));
    int at = fixed.length;
    fixed = Arrays.copyOf(fixed, at + 1);
    fixedScalars = Arrays.copyOf(fixedScalars, at + 1);
    fixed[at] = operand;
    fixedScalars[at] = scalar == TermValues.UNREAD ? Scalar.NONE : scalar;
    return fixedScalars[at];
  }

  /** Tells the run of a text that is long enough for its copies to matter. */
  void worksOn(long textBytes) {
    if (textBytes > SHORT_TEXT_BYTES) {
      scope.worksOn(textBytes);
    }
  }

  Term term(int id) {
    return read(id).toTerm();
  }

  /** A term's bytes, until the next read. */
  Slice read(int id) {
    // A long text is as much work as many rows. That is counted once its bytes are done with.
    if (slice.length() > SHORT_TEXT_BYTES) {
      scope.checkpoint();
    }
    if (position >= announced && position + 1 < end) {
      announce();
    }
    reads++;
    scope.terms().read(id, slice);
    worksOn(slice.length());
    return slice;
  }

  private void announce() {
    announced = Math.min(end, position + Terms.READ_AHEAD);
    if (ahead.length != slots.length) {
      ahead = new int[slots.length][Terms.READ_AHEAD];
    }
    for (int i = 0; i < slots.length; i++) {
      for (int at = position; at < announced; at++) {
        ahead[i][at - position] = id(columns, slots[i], selection == null ? at : selection[at]);
      }
    }
    scope.terms().willRead(ahead, 0, announced - position);
  }

  @Nullable Word word(WordSearch search) {
    if (search != lastSearch) {
      lastWord = scope.local(search, () -> search.word(this)).orElse(null);
      lastSearch = search;
    }
    return lastWord;
  }

  Regex regex(Term pattern, Term flags) {
    for (Regex regex : regexes) {
      if (regex.isFor(pattern, flags)) {
        return regex;
      }
    }
    if (regexes.size() == MAX_CACHED_REGEXES) {
      regexes.clear();
    }
    regexes.add(new Regex(pattern, flags));
    return regexes.getLast();
  }
}
