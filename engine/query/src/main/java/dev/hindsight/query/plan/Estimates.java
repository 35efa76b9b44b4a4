package dev.hindsight.query.plan;

/** What the optimizer believes. */
public interface Estimates {
  /** The baseline: the catalog's counts and nothing else. */
  Estimates CATALOG = (_, fromCatalog) -> fromCatalog;

  /**
   * The rows out for each row in. It is asked about triple patterns, filters and MINUS. The fan-out
   * of an OPTIONAL or a UNION follows from its parts.
   */
  double fanOut(Step step, double fromCatalog);

  /**
   * The rows out for each row in of a closure, an EXISTS, a subquery or a merge. The estimate
   * {@code fromParts} already has what is believed of other steps, so no correction that was
   * learned against an earlier such estimate may be applied on top.
   */
  default double fanOutOfWhole(Step step, double fromParts) {
    return fanOut(step, fromParts);
  }

  /** The matches for each key that a look-up is known to have at least. */
  default double leastMatches(Lookup lookup) {
    return 0;
  }

  /**
   * The rows that some items of a block are known to give at least, in whatever order they run.
   *
   * @param placed the fingerprint of their positions, as in {@link Step#before}
   */
  default double leastRows(int block, long placed) {
    return 0;
  }

  /** These estimates, having seen that a look-up leads to a hub. */
  default Estimates withHub(Lookup hub, double matchesPerKey) {
    return new AmendedEstimates(this) {
      @Override
      public double leastMatches(Lookup lookup) {
        return lookup.equals(hub) ? matchesPerKey : super.leastMatches(lookup);
      }
    };
  }

  /** The stars that can travel whole to several stores. */
  default Colocation colocation() {
    return Colocation.NONE;
  }

  /** Whether keys go only to stores that hold them, as key filters see to under learning. */
  default boolean filtersKeys() {
    return this != CATALOG;
  }
}
