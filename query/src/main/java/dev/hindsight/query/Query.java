package dev.hindsight.query;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.engine.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * One query, ready to run on one snapshot.
 *
 * @param stores the mask of stores that it may read; {@link #ALL_STORES} for all
 * @param baseline whether to skip all history
 * @param cache whether cached results or data may be used
 * @param transaction the update whose WHERE clause this is, if any
 */
public record Query(
    Shape shape,
    Term[] parameters,
    Dataset dataset,
    Catalog catalog,
    long stores,
    Deadline deadline,
    boolean baseline,
    boolean cache,
    @Nullable Transaction transaction) {
  public static final long ALL_STORES = -1L;

  /** The same constants on another snapshot, as a trial needs. */
  public Query replay(Catalog snapshot, Deadline newDeadline) {
    return new Query(
        shape, parameters, dataset, snapshot, stores, newDeadline, baseline, false, null);
  }
}
