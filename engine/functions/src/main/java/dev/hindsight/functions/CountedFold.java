package dev.hindsight.functions;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/** An aggregate of values that have been counted: each is given once, with how often it occurs. */
public final class CountedFold {
  private final Fold fold;
  private final boolean distinct;

  public CountedFold(Aggregate aggregate) {
    fold = Fold.of(aggregate);
    distinct = aggregate.distinct();
  }

  /** Null is an error, or an unbound value. */
  public void add(@Nullable Term value, int times) {
    for (int left = distinct ? 1 : times; left > 0; left--) {
      fold.add(value);
    }
  }

  /** Null for an error. */
  public @Nullable Term result() {
    return fold.result();
  }
}
