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
 * @param widening by store, all that is held so far of those that the copy is being widened in
 */
record AppliedScope(
    CopyScope scope,
    long behind,
    long wholly,
    Map<Term, Long> byPredicate,
    Map<Integer, CopyScope> widening)
    implements Coverage {
  static Coverage of(CopyScope scope, Map<Integer, Lag> lags) {
    if (lags.isEmpty()) {
      return scope;
    }
    long behind = 0;
    long wholly = 0;
    Map<Term, Long> byPredicate = new HashMap<>();
    Map<Integer, CopyScope> widening = new HashMap<>();
    for (Map.Entry<Integer, Lag> each : lags.entrySet()) {
      long store = 1L << each.getKey();
      CopyScope current = each.getValue().current;
      if (current != null) {
        widening.put(each.getKey(), current);
        continue;
      }
      behind |= store;
      if (each.getValue().touchesAll) {
        wholly |= store;
      } else {
        each.getValue()
            .touched
            .forEach(predicate -> byPredicate.merge(predicate, store, (a, b) -> a | b));
      }
    }
    return new AppliedScope(scope, behind, wholly, byPredicate, widening);
  }

  @Override
  public long stores(@Nullable Term predicate) {
    long stores =
        scope.stores(predicate)
            & ~(predicate == null ? behind : wholly | byPredicate.getOrDefault(predicate, 0L));
    for (Map.Entry<Integer, CopyScope> each : widening.entrySet()) {
      stores &= each.getValue().stores(predicate) | ~(1L << each.getKey());
    }
    return stores;
  }
}
