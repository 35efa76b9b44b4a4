package dev.hindsight.catalog;

import dev.hindsight.core.Term;

/** A unit of ownership and failure. Its id is its bit in every mask of stores. */
public record Store(int id, String name) {
  public static final int MAX_STORES = Long.SIZE;
  public static final String GRAPH_PREFIX = "urn:store:";

  /** The graph of which this store is always the home. */
  public Term graph() {
    return Term.iri(GRAPH_PREFIX + name);
  }

  public long mask() {
    return 1L << id;
  }
}
