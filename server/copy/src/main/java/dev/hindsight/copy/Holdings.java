package dev.hindsight.copy;

import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Coverage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A scope, less what waits to be applied.
 *
 * @param behind the mask of stores that lag in any predicate
 * @param wholly those of them that lag in every predicate
 * @param byPredicate the others, for each predicate that they lag in
 */
record Holdings(CopyScope scope, long behind, long wholly, Map<Term, Long> byPredicate)
    implements Coverage {
  static Coverage of(CopyScope scope, Map<Integer, Lag> lags) {
    if (lags.isEmpty()) {
      return scope;
    }
    long behind = 0;
    long wholly = 0;
    Map<Term, Long> byPredicate = new HashMap<>();
    for (Map.Entry<Integer, Lag> each : lags.entrySet()) {
      long store = 1L << each.getKey();
      behind |= store;
      if (each.getValue().touchesAll) {
        wholly |= store;
      } else {
        each.getValue()
            .touched
            .forEach(predicate -> byPredicate.merge(predicate, store, (a, b) -> a | b));
      }
    }
    return new Holdings(scope, behind, wholly, byPredicate);
  }

  @Override
  public long stores(@Nullable Term predicate) {
    return scope.stores(predicate)
        & ~(predicate == null ? behind : wholly | byPredicate.getOrDefault(predicate, 0L));
  }
}
