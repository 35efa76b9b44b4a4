package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** The solution being evaluated, with one run's scratch space. A run reuses it for every row. */
final class Row {
  private static final Object KEY = new Object();
  private static final int MAX_CACHED_REGEXES = 16;
  private static final int SHORT_TEXT_BYTES = 16 << 10;

  private final Slice slice = new Slice();
  private final ArrayList<Regex> regexes = new ArrayList<>();
  private final Scope scope;
  private int[][] columns = {};
  private int index;
  private @Nullable WordSearch lastSearch;
  private @Nullable Word lastWord;

  private Row(Scope scope) {
    this.scope = scope;
  }

  static Row of(Scope scope, int[][] columns, int index) {
    Row row = scope.local(KEY, () -> new Row(scope));
    row.columns = columns;
    row.index = index;
    return row;
  }

  Scope scope() {
    return scope;
  }

  int id(int slot) {
    return id(columns, slot, index);
  }

  static int id(int[][] columns, int slot, int index) {
    int[] column = slot < columns.length ? columns[slot] : null;
    return column == null ? Terms.UNBOUND : column[index];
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
    scope.terms().read(id, slice);
    worksOn(slice.length());
    return slice;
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
