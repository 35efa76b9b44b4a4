package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Estimates the memory that a scope takes, from the catalog's counts. For any thread. */
public final class Sizes {
  /** For a store that has not been extracted yet. It is low, so that a first try is made. */
  private static final double USUAL_BYTES_PER_TRIPLE = 14;

  /** A smaller extract is mostly the fixed parts of its file. */
  private static final long LEAST_TELLING_BYTES = 64 << 10;

  private final Map<Integer, Double> bytesPerTriple = new ConcurrentHashMap<>();

  public long bytes(Catalog catalog, int store, Term predicate) {
    return (long) (catalog.counts(store, predicate).triples() * bytesPerTriple(store));
  }

  public long bytes(Catalog catalog, Scope scope) {
    return catalog.layout().stores().stream()
        .mapToLong(
            store -> (long) (triples(catalog, scope, store.id()) * bytesPerTriple(store.id())))
        .sum();
  }

  /** Learns from the size of a scope's part of a store. */
  void measured(Catalog catalog, Scope scope, int store, long bytes) {
    if (bytes >= LEAST_TELLING_BYTES) {
      bytesPerTriple.put(store, (double) bytes / Math.max(1, triples(catalog, scope, store)));
    }
  }

  private double bytesPerTriple(int store) {
    return bytesPerTriple.getOrDefault(store, USUAL_BYTES_PER_TRIPLE);
  }

  private static long triples(Catalog catalog, Scope scope, int store) {
    Collection<Term> predicates =
        scope.holds(store, null) ? catalog.summary().predicates() : scope.predicates().keySet();
    return predicates.stream()
        .filter(predicate -> scope.holds(store, predicate))
        .mapToLong(predicate -> catalog.counts(store, predicate).triples())
        .sum();
  }
}
