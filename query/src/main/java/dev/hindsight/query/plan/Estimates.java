package dev.hindsight.query.plan;

/** What the planner believes. */
public interface Estimates {
  /** The baseline: the catalog's counts and nothing else. */
  Estimates CATALOG = (_, fromCatalog) -> fromCatalog;

  /**
   * The rows out for each row in. It is asked about triple patterns, closures, filters, negations
   * and subqueries. The fan-out of an OPTIONAL or a UNION follows from its parts.
   */
  double fanOut(Step step, double fromCatalog);

  /** Whether keys go only to stores that hold them, as key filters see to under learning. */
  default boolean filtersKeys() {
    return this != CATALOG;
  }
}
