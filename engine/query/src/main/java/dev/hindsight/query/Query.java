package dev.hindsight.query;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Footprint;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.QueryBlocks;
import org.jspecify.annotations.Nullable;

/**
 * One query, ready to run on one snapshot.
 *
 * @param stores the mask of stores that it may read; {@link #ALL_STORES} for all
 * @param baseline whether to skip all history
 * @param cache whether cached results or data may be used
 * @param transaction the update whose WHERE clause this is, if any
 * @param footprint where to note what the answer depends on, if that is wanted
 * @param copy what it may read in place of the stores
 * @param congestion where it waits before it asks a store that is overloaded
 * @param usesCredentials whether SERVICE may send the credential of a source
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
    @Nullable Transaction transaction,
    @Nullable Footprint footprint,
    ServingCopy copy,
    Congestion congestion,
    boolean usesCredentials) {
  public static final long ALL_STORES = -1L;
  public static final String HIDDEN_PLAN = "hidden";

  public Query(
      Shape shape,
      Term[] parameters,
      Dataset dataset,
      Catalog catalog,
      long stores,
      Deadline deadline,
      boolean baseline,
      boolean cache,
      @Nullable Transaction transaction) {
    this(
        shape,
        parameters,
        dataset,
        catalog,
        stores,
        deadline,
        baseline,
        cache,
        transaction,
        null,
        ServingCopy.NONE,
        Congestion.IGNORED);
  }

  /** One that uses no credential. */
  public Query(
      Shape shape,
      Term[] parameters,
      Dataset dataset,
      Catalog catalog,
      long stores,
      Deadline deadline,
      boolean baseline,
      boolean cache,
      @Nullable Transaction transaction,
      @Nullable Footprint footprint,
      ServingCopy copy,
      Congestion congestion) {
    this(
        shape,
        parameters,
        dataset,
        catalog,
        stores,
        deadline,
        baseline,
        cache,
        transaction,
        footprint,
        copy,
        congestion,
        false);
  }

  /** This query, reading another copy. */
  public Query on(ServingCopy other) {
    return with(stores, footprint, other, congestion);
  }

  /** This query, waiting elsewhere. */
  public Query heldBy(Congestion other) {
    return with(stores, footprint, copy, other);
  }

  /** This query on those of its stores that are in a mask. */
  public Query within(long mask) {
    return with(stores & mask, footprint, copy, congestion);
  }

  /** A plan's id, for its user. Which plan runs follows from the counts of all stores. */
  public String shown(String plan) {
    return stores == ALL_STORES ? plan : HIDDEN_PLAN;
  }

  /** Whether its copy covers all that it reads. */
  public boolean isLocal(QueryBlocks blocks) {
    return blocks.isLocal(catalog, stores, copy.at(catalog).coverage());
  }

  /** Whether its copy may cover any of the patterns. */
  public boolean mayReadCopy(QueryBlocks blocks) {
    Coverage coverage = copy.at(catalog).coverage();
    return coverage != Coverage.NONE
        && !blocks.everyPredicate(it -> (coverage.stores(it) & catalog.summary().stores(it)) == 0);
  }

  /** This query with an empty footprint. */
  public Query watched() {
    return with(stores, new Footprint(), copy, congestion);
  }

  private Query with(long mask, @Nullable Footprint notes, ServingCopy source, Congestion waits) {
    return new Query(
        shape,
        parameters,
        dataset,
        catalog,
        mask,
        deadline,
        baseline,
        cache,
        transaction,
        notes,
        source,
        waits,
        usesCredentials);
  }

  /** This query as with {@code planner=baseline}, for no request. */
  public Query asBaseline(Deadline newDeadline) {
    return new Query(shape, parameters, dataset, catalog, stores, newDeadline, true, false, null)
        .on(copy);
  }

  /** This query's constants on another snapshot, as a trial needs. */
  public Query replay(Catalog snapshot, Deadline newDeadline) {
    return new Query(
            shape, parameters, dataset, snapshot, stores, newDeadline, baseline, false, null)
        .on(copy);
  }
}
