package dev.hindsight.gateway.forward;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Shape;
import dev.hindsight.copy.placement.Groups;
import dev.hindsight.core.Time;
import dev.hindsight.query.Query;
import dev.hindsight.views.Views;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Tells the queries that views answer from the rest, and finds their {@link Owners}. A gateway
 * learns of such a shape from its own first runs, or from a holder's verdict.
 */
final class Panels {
  private static final int MOST_SHAPES = 1024;

  private final Views views;
  private final IntSupplier gateways;
  private final Cache<String, Owners> byShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_SHAPES)
          .expireAfterAccess(Duration.ofMinutes(20))
          .build();

  Panels(Views views, IntSupplier gateways) {
    this.views = views;
    this.gateways = gateways;
  }

  private boolean areMany() {
    return gateways.getAsInt() > Owners.FEW;
  }

  /** A quick test, which nearly all other queries fail. */
  boolean mayInclude(Shape shape) {
    return areMany() && (views.hasNoticed(shape) || byShape.getIfPresent(shape.id()) != null);
  }

  /**
   * See {@link Owners#inTurn}.
   *
   * @param covered whether this gateway's own copy could answer it
   */
  List<String> ownersOf(Query query, boolean covered, Groups groups, int[] covering) {
    return covered && !views.wouldKeep(query)
        ? List.of()
        : of(query.shape()).inTurn(groups, covering, query.parameters(), Time.nanos());
  }

  void heard(Shape shape, Owners.Verdict verdict) {
    if (areMany()) {
      Owners owners =
          verdict == Owners.Verdict.FROM_VIEW ? of(shape) : byShape.getIfPresent(shape.id());
      if (owners != null) {
        owners.heard(verdict, Time.nanos());
      }
    }
  }

  private Owners of(Shape shape) {
    return byShape.get(shape.id(), id -> new Owners(id, Time.nanos()));
  }
}
