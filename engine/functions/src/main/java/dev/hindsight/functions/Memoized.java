package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic call of one variable, or of none, that a run works out once for each recent term.
 */
final class Memoized implements Formula {
  /** In place of a slot: the call has one value in all rows. */
  static final int NO_SLOT = -1;

  /** Stands for an error in a cache, by its identity. */
  private static final Term ERROR = Term.string("error");

  private final Formula formula;
  private final int slot;

  Memoized(Formula formula, int slot) {
    this.formula = formula;
    this.slot = slot;
  }

  @Override
  public boolean isSameInAllRows() {
    return slot == NO_SLOT;
  }

  @Override
  public @Nullable Term term(Row row) {
    ValueCache cache = row.cacheOf(this);
    return cache == null ? formula.term(row) : term(row, cache, cache.placeOf(key(row)));
  }

  @SuppressWarnings("ReferenceEquality") // A result may be spelled like the mark.
  private @Nullable Term term(Row row, ValueCache cache, int place) {
    Term term = cache.term(place);
    if (term == null) {
      term = formula.term(row);
      cache.put(place, term == null ? ERROR : term);
    }
    return term == ERROR ? null : term;
  }

  @Override
  public long scalar(Row row) {
    ValueCache cache = row.cacheOf(this);
    return cache == null ? formula.scalar(row) : scalar(row, cache);
  }

  private long scalar(Row row, ValueCache cache) {
    int place = cache.placeOf(key(row));
    long scalar = cache.scalar(place);
    if (scalar != TermValues.UNREAD) {
      return scalar;
    }
    scalar = formula.scalar(row);
    Term term =
        scalar == Scalar.NONE && place != ValueCache.NOWHERE ? term(row, cache, place) : null;
    return cache.put(place, term == null ? scalar : Scalar.of(new Slice().set(term)));
  }

  private int key(Row row) {
    return slot == NO_SLOT ? 1 : row.id(slot);
  }
}
