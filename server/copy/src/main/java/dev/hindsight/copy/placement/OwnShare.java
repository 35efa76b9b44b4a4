package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.core.ScaledTime;
import java.time.Duration;
import java.util.function.Predicate;

/** What a gateway copies, by its own queries, while not all fits and no planner places copies. */
final class OwnShare {
  /** A planner that runs has asked for the traffic several times by then. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  private static final Duration HELD = Duration.ofMinutes(5);
  private static final int MOST_SHAPES = 500;

  private final Demands demands;
  private final long limitBytes;
  private CopyScope scope = CopyScope.NOTHING;
  private long chosenNanos;

  OwnShare(Demands demands, long limitBytes) {
    this.demands = demands;
    this.limitBytes = limitBytes;
  }

  synchronized CopyScope scope(Catalog catalog, Sizes sizes, Predicate<CopyScope> allowed) {
    if (demands.nanosUndrained() < ScaledTime.realNanos(SILENCE)) {
      return CopyScope.NOTHING;
    }
    if (scope.equals(CopyScope.NOTHING)
        || ScaledTime.nanos() - chosenNanos > HELD.toNanos()
        || sizes.bytes(catalog, scope) > limitBytes) {
      scope = CopyScope.NOTHING;
      for (CopyScope needs : demands.busiest(MOST_SHAPES)) {
        CopyScope wider = scope.union(needs);
        if (allowed.test(wider) && sizes.bytes(catalog, wider) <= Headroom.FILLED * limitBytes) {
          scope = wider;
        }
      }
      chosenNanos = ScaledTime.nanos();
    }
    return scope;
  }
}
