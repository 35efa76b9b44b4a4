package dev.hindsight.views;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.query.Query;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ViewGuardTest {
  private static final long VIEW_NANOS = TimeUnit.MINUTES.toNanos(1);

  @Test
  void aDearConstantKeepsItsViewThoughHistoryPredictsTheSameOfACheapOne(@TempDir Path folder) {
    try (ViewedFederation federation = new ViewedFederation(folder, ViewedFederation.EAGER)) {
      String text = "SELECT (COUNT(*) AS ?n) { ?r :drug :%s }";
      Query cheap =
          federation.query(text.formatted("rare"), federation.stores.catalog(), Query.ALL_STORES);
      Query dear =
          federation.query(text.formatted("hub"), federation.stores.catalog(), Query.ALL_STORES);
      ViewGuard guard = new ViewGuard(_ -> 1000);
      while (guard.wantsAnswer()) {
        guard.answered(cheap, VIEW_NANOS);
        guard.advance((_, _) -> {});
      }
      guard.ranWithoutViews(cheap, VIEW_NANOS / 2);
      guard.ranWithoutViews(dear, 10 * VIEW_NANOS);
      assertTrue(guard.leavesOut(cheap));
      assertFalse(guard.leavesOut(dear));
    }
  }
}
