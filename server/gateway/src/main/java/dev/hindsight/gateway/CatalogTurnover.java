package dev.hindsight.gateway;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Summary;
import dev.hindsight.ledger.CommitListener;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that old catalogs take. A remembered shape keeps those that it was planned with,
 * which costs little until their predicates are forgotten. Once those add up to a limit, all shapes
 * are dropped, to be planned again when they are next asked.
 */
final class CatalogTurnover implements CommitListener {
  /** What a predicate takes on the heap besides its name, with its share of the maps. */
  private static final long PREDICATE_BYTES = 1000;

  private final long limitBytes;
  private final Executor workers;
  private final Runnable dropShapes;
  private volatile @Nullable Summary heard;
  private long staleBytes;

  CatalogTurnover(long limitBytes, Executor workers, Runnable dropShapes) {
    this.limitBytes = limitBytes;
    this.workers = workers;
    this.dropShapes = dropShapes;
  }

  @Override
  public void changed(Change change, Catalog after) {
    jumped(after);
  }

  @Override
  public void jumped(Catalog to) {
    Summary before = heard;
    heard = to.summary();
    if (before != null && !before.hasSameOrigin(to.summary())) {
      workers.execute(() -> count(before, to.summary()));
    }
  }

  private synchronized void count(Summary before, Summary after) {
    staleBytes +=
        before
            .unsharedWith(after)
            .mapToLong(name -> PREDICATE_BYTES + 2 * Catalog.bytes(name))
            .sum();
    if (staleBytes > limitBytes) {
      staleBytes = 0;
      dropShapes.run();
    }
  }
}
