package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.ledger.LedgerClient;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that were passed on may be older than the last change that their borrower has heard of. */
class BorrowedPositionTest {
  private static final Catalog LENT =
      Catalog.of(
          Layout.EMPTY
              .with(new LayoutChange.AddStore("a", List.of(List.of("node"))))
              .with(new LayoutChange.AddStore("b", List.of(List.of("node")))));

  @TempDir Path folder;

  private boolean endsIfBorrowedAt(Catalog now) {
    LedgerClient ledger =
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, _, _) -> CompletableFuture.completedFuture(now));
    CopyScope scope = CopyScope.whole(3);

    Copy copy = new Copy(scope, folder, now, () -> {});
    new CopyBuilder(copy, null, ledger, new HeldCopies(1), Runnable::run)
        .resumeFrom(Position.of(LENT));
    return copy.hasEnded();
  }

  @Test
  void theyAreTakenAfterOrdinaryCommits() {
    assertFalse(endsIfBorrowedAt(LENT.skippedTo(9, Map.of(0, 5L, 1, 9L))));
  }

  @Test
  void notAfterAStoreWasDropped() {
    assertTrue(endsIfBorrowedAt(LENT.apply(new LayoutChange.DropStore("b"))));
  }

  @Test
  void norAfterAForcedStart() {
    Timeline forced = new Timeline(new Ancestry(7, 1_000_000_000, List.of(0L)), List.of());
    assertTrue(endsIfBorrowedAt(LENT.with(forced).skippedTo(1_000_000_000, Map.of(0, 0L, 1, 0L))));
  }
}
