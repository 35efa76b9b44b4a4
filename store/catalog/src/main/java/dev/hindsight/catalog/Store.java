package dev.hindsight.catalog;

import dev.hindsight.core.Term;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.IntStream;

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

  /** The ids in a mask, ascending. */
  public static IntStream idsIn(long mask) {
    return BitSet.valueOf(new long[] {mask}).stream();
  }

  public static long maskOf(Collection<Integer> ids) {
    return ids.stream().mapToLong(id -> 1L << id).reduce(0, (a, b) -> a | b);
  }
}
